package dev.ebb.backup;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Decoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.worker.output.OutputPartition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Moves output records to their keys' new partitions, and finds each consumer group's offsets
 * there. The records are numbered from above all old offsets, so that a reader cannot take an old
 * offset for a new one.
 *
 * <p>The groups' offsets divide an old partition into ranges, and the ranges that most groups have
 * read go first. Those with the same readers are merged by age, since retention deletes from a
 * partition's start. That keeps each old partition's order. A group resumes at the first record
 * that it has not read, so it skips none. It reads a record again only where it was ahead of
 * another group in one old partition, and behind that group in another.
 */
final class OffsetTranslator {
  /** Consecutive records of one old partition, which exactly {@code readers} have read. */
  private record Range(
      DrainedTask task,
      OutputPartition partition,
      long startOffset,
      long endOffset,
      Set<String> readers) {}

  /** The merged ranges that have the same {@code readers}. */
  private record Section(Set<String> readers, List<Long> recordCountsByShard) {}

  private final Map<String, List<CommittedOffset>> oldOffsetsByGroup;
  private final Topology oldTopology;
  private final Topology newTopology;
  private final long baseOffset;
  private final Map<String, List<CommittedOffset>> newOffsetsByGroup = new TreeMap<>();
  private final Map<String, Long> repeatedRecordCounts = new TreeMap<>();

  OffsetTranslator(
      Map<String, List<CommittedOffset>> oldOffsetsByGroup,
      Topology oldTopology,
      Topology newTopology,
      long baseOffset) {
    this.baseOffset = baseOffset;
    this.oldOffsetsByGroup = oldOffsetsByGroup;
    this.oldTopology = oldTopology;
    this.newTopology = newTopology;
  }

  long getBaseOffset() {
    return baseOffset;
  }

  Map<String, List<CommittedOffset>> getOffsetsByGroup() {
    return newOffsetsByGroup;
  }

  Map<String, Long> getRepeatedRecordCounts() {
    return repeatedRecordCounts;
  }

  /**
   * Adds the records that the {@code tasks} of one chain have in {@code topic} to {@code spill}.
   */
  void moveRecords(String topic, List<DrainedTask> tasks, SpillFiles spill) throws IOException {
    int chain = tasks.getFirst().id().chain();
    int shardCount = newTopology.getShardCount(chain);
    Map<String, Map<Integer, Long>> offsetsByGroup = indexOffsets(topic);
    Map<Set<String>, List<Range>> rangesByReaders =
        tasks.stream()
            .flatMap(task -> listRanges(topic, task, offsetsByGroup).stream())
            .sorted(Comparator.comparingInt(range -> -range.readers.size()))
            .collect(
                Collectors.groupingBy(Range::readers, LinkedHashMap::new, Collectors.toList()));
    var sections = new ArrayList<Section>();
    for (var ranges : rangesByReaders.entrySet()) {
      sections.add(
          new Section(ranges.getKey(), mergeRanges(topic, ranges.getValue(), shardCount, spill)));
    }
    for (String group : offsetsByGroup.keySet()) {
      long[] offsets =
          IntStream.range(0, shardCount)
              .mapToLong(shard -> translateOffset(group, sections, shard))
              .toArray();
      String metadata = findMetadata(group, topic);
      for (int shard = 0; shard < shardCount; shard++) {
        int partition =
            RestoredCatalog.getPartition(
                topic, new TaskId(chain, shard), newTopology.layout().listShardCounts());

        newOffsetsByGroup
            .computeIfAbsent(group, _ -> new ArrayList<>())
            .add(new CommittedOffset(topic, partition, offsets[shard], metadata));
      }
    }
  }

  /** Adds the records of {@code ranges} to {@code spill}, and returns their counts by new shard. */
  private List<Long> mergeRanges(String topic, List<Range> ranges, int shardCount, SpillFiles spill)
      throws IOException {
    long[] recordCounts = new long[shardCount];
    try (var merger = new RecordMerger(spill.getDirectory())) {
      for (Range range : ranges) {
        merger.addSequence(consumer -> exportRange(topic, range, shardCount, consumer));
      }
      merger.takeRecords(
          moved -> {
            spill.addItem(moved.newShard(), new SpillFiles.OutputRecord(topic, moved.record()));
            recordCounts[moved.newShard()]++;
          });
    }
    return Arrays.stream(recordCounts).boxed().toList();
  }

  private void exportRange(
      String topic, Range range, int shardCount, Consumer<RecordMerger.MovedRecord> consumer) {
    range.partition.exportRecords(
        range.startOffset,
        range.endOffset,
        record -> {
          int shard =
              topic.equals(Pipeline.DEAD_LETTER_TOPIC)
                  ? selectDeadLetterShard(record, range.task.id(), shardCount)
                  : record.selectShard(shardCount);
          consumer.accept(new RecordMerger.MovedRecord(shard, record));
        });
    range.task.store().releaseIndexes();
  }

  /** A dead letter is replayed by the task that holds it, which must own its record's key. */
  private int selectDeadLetterShard(
      OutputPartition.StoredRecord record, TaskId task, int shardCount) {
    KeyType<Object> keyType = oldTopology.getChain(task).findKeyType();
    return RedriveHeader.find(Message.CODEC.decode(new Decoder(record.content())))
        .flatMap(header -> header.findShard(keyType, shardCount))
        .orElseGet(() -> record.selectShard(shardCount));
  }

  /** Returns the offset of {@code group} in the partition of the new {@code shard}. */
  private long translateOffset(String group, List<Section> sections, int shard) {
    long readCount = 0;
    boolean hasUnreadRecords = false;
    for (Section section : sections) {
      long recordCount = section.recordCountsByShard.get(shard);
      if (!section.readers.contains(group)) {
        hasUnreadRecords |= recordCount > 0;
      } else if (!hasUnreadRecords) {
        readCount += recordCount;
      } else if (recordCount > 0) {
        repeatedRecordCounts.merge(group, recordCount, Long::sum);
      }
    }
    return readCount == 0 ? 0 : baseOffset + readCount;
  }

  /** Metadata stays valid if it describes the whole topic, and the group repeats no record. */
  private String findMetadata(String group, String topic) {
    List<String> values =
        oldOffsetsByGroup.getOrDefault(group, List.of()).stream()
            .filter(committed -> committed.topic().equals(topic))
            .map(CommittedOffset::metadata)
            .distinct()
            .toList();
    return values.size() == 1 && !repeatedRecordCounts.containsKey(group) ? values.getFirst() : "";
  }

  /** Returns the offsets by partition of each group that has any in {@code topic}. */
  private Map<String, Map<Integer, Long>> indexOffsets(String topic) {
    var offsetsByGroup = new TreeMap<String, Map<Integer, Long>>();
    oldOffsetsByGroup.forEach(
        (group, offsets) -> {
          for (CommittedOffset committed : offsets) {
            if (committed.topic().equals(topic)) {
              offsetsByGroup
                  .computeIfAbsent(group, _ -> new HashMap<>())
                  .put(committed.partition(), committed.offset());
            }
          }
        });
    return offsetsByGroup;
  }

  private List<Range> listRanges(
      String topic, DrainedTask task, Map<String, Map<Integer, Long>> offsetsByGroup) {
    OutputPartition output = task.task().getOutputPartitions().get(topic);
    if (output == null) {
      return List.of();
    }
    int partition =
        RestoredCatalog.getPartition(topic, task.id(), oldTopology.layout().listShardCounts());
    var groupsByOffset = new TreeMap<Long, List<String>>();
    offsetsByGroup.forEach(
        (group, offsets) ->
            groupsByOffset
                .computeIfAbsent(offsets.getOrDefault(partition, 0L), _ -> new ArrayList<>())
                .add(group));
    groupsByOffset.putIfAbsent(Long.MAX_VALUE, List.of());
    var ranges = new ArrayList<Range>();
    var readers = new HashSet<>(offsetsByGroup.keySet());
    long startOffset = 0;
    for (var end : groupsByOffset.entrySet()) {
      ranges.add(new Range(task, output, startOffset, end.getKey(), Set.copyOf(readers)));
      end.getValue().forEach(readers::remove);
      startOffset = end.getKey();
    }
    return ranges;
  }
}
