package dev.ebb.admin.topics;

import dev.ebb.admin.http.Json;
import dev.ebb.api.Pipeline;
import dev.ebb.cluster.control.ErrorTypes;
import dev.ebb.gateway.rpc.RpcMessage;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.gateway.rpc.TopicReader;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.redrive.DeadLetterState;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a pending example for each stage and error type in the dead-letter topic. A request reads
 * at most two pages: one after those of the earlier requests, and the latest records of each
 * partition.
 */
public final class DeadLetterExamples {
  public static final String PATH = "/dead-letter-examples";

  private static final int MAX_GROUP_COUNT = 1000;
  private static final int MAX_TEXT_LENGTH = 1000;
  private static final int LATEST_RECORD_COUNT = 4;
  private static final int MAX_ID_COUNT = 1000;

  /** The examples so far. If {@code atEnd}, a group without one has no pending dead letter. */
  public record Page(List<Example> examples, boolean atEnd) {}

  /**
   * One dead letter, in excerpts.
   *
   * @param error its type, as in the status
   * @param frame the innermost one outside the JDK, or an empty string
   */
  public record Example(
      String stage,
      String error,
      String id,
      long timeMs,
      String message,
      String frame,
      String key,
      String record) {}

  private record Group(String stage, String error) {}

  private record Entry(Example example, int partition, RedriveHeader.Id id) {}

  private final TopicClient client;
  private final Map<Group, Entry> examples = new LinkedHashMap<>();

  /** By partition. The dead letters before these are resolved, which is final. */
  private final Map<Integer, Long> firstPendingOffsets = new HashMap<>();

  private final List<Long> offsets = new ArrayList<>();
  private String clusterId = "";

  DeadLetterExamples(TopicClient client) {
    this.client = client;
  }

  synchronized Page findExamples() {
    RpcMessage.Topic topic = client.getTopic(Pipeline.DEAD_LETTER_TOPIC);
    int partitionCount = topic.partitions().size();
    if (!clusterId.equals(client.getLayout().clusterId()) || offsets.size() != partitionCount) {
      clusterId = client.getLayout().clusterId();
      examples.clear();
      firstPendingOffsets.clear();
      offsets.clear();
      offsets.addAll(Collections.nCopies(partitionCount, TopicReader.EARLIEST_OFFSET));
    }
    removeResolvedExamples();
    TopicReader.Page page = readExamples(topic, offsets);
    Collections.copy(offsets, page.nextOffsets());
    if (!page.isAtEnd()) {
      var latest =
          new TopicReader(
              client, topic, Collections.nCopies(partitionCount, TopicReader.LATEST_OFFSET));
      List<Long> endOffsets = latest.readPage().nextOffsets();
      readExamples(
          topic,
          IntStream.range(0, partitionCount)
              .mapToObj(
                  index ->
                      Math.max(offsets.get(index), endOffsets.get(index) - LATEST_RECORD_COUNT))
              .toList());
    }
    return new Page(examples.values().stream().map(Entry::example).toList(), page.isAtEnd());
  }

  /** The group of a resolved example may have other dead letters, so those are read again. */
  private void removeResolvedExamples() {
    Set<Entry> pending = Set.copyOf(selectPending(examples.values(), Entry::partition, Entry::id));
    if (examples.values().retainAll(pending)) {
      firstPendingOffsets.forEach(
          (partition, offset) -> offsets.set(partition, Math.min(offsets.get(partition), offset)));
      firstPendingOffsets.clear();
    }
  }

  /** Keeps the order of each partition's {@code items}. */
  private <T> List<T> selectPending(
      Collection<T> items, Function<T, Integer> getPartition, Function<T, RedriveHeader.Id> getId) {
    var pending = new ArrayList<T>();
    items.stream()
        .collect(Collectors.groupingBy(getPartition))
        .forEach(
            (partition, partitionItems) -> {
              for (List<T> batch :
                  partitionItems.stream().gather(Gatherers.windowFixed(MAX_ID_COUNT)).toList()) {
                List<DeadLetterState> states =
                    client.readDeadLetterStates(partition, batch.stream().map(getId).toList());
                IntStream.range(0, batch.size())
                    .filter(index -> states.get(index) == DeadLetterState.PENDING)
                    .forEach(index -> pending.add(batch.get(index)));
              }
            });
    return pending;
  }

  private TopicReader.Page readExamples(RpcMessage.Topic topic, List<Long> startOffsets) {
    TopicReader.Page page = new TopicReader(client, topic, startOffsets).readPage();
    var latestByGroup = new LinkedHashMap<Group, DeadLetter>();
    for (TopicReader.TopicRecord record :
        selectPending(
            page.records(),
            TopicReader.TopicRecord::partition,
            each -> RedriveHeader.Id.of(each.message()))) {
      firstPendingOffsets.merge(record.partition(), record.offset(), Math::min);
      var deadLetter = new DeadLetter(record.partition(), record.offset(), record.message());
      latestByGroup.put(
          new Group(
              deadLetter.getHeader("stage"),
              ErrorTypes.classifyError(deadLetter.getHeader("error"))),
          deadLetter);
    }
    latestByGroup.forEach(
        (group, deadLetter) -> {
          if (examples.size() < MAX_GROUP_COUNT) {
            examples.merge(
                group,
                new Entry(
                    createExample(group, deadLetter),
                    deadLetter.partition(),
                    RedriveHeader.Id.of(deadLetter.message())),
                (known, found) -> found.example.timeMs >= known.example.timeMs ? found : known);
          }
        });
    return page;
  }

  private static Example createExample(Group group, DeadLetter deadLetter) {
    DeadLetter.View view =
        deadLetter.createView(DeadLetterState.PENDING, deadLetter.isReplayable());
    return new Example(
        group.stage,
        group.error,
        view.id(),
        deadLetter.message().timestampMs(),
        formatExcerpt(view.error()),
        view.stack().stream()
            .filter(line -> line.startsWith("at ") && !line.matches("at (java|jdk|sun)\\..*"))
            .findFirst()
            .orElse(""),
        formatExcerpt(view.key()),
        formatExcerpt(view.record()));
  }

  private static String formatExcerpt(@Nullable Object value) {
    return value == null
        ? ""
        : UserCode.truncateText(
            value instanceof String text ? text : Json.MAPPER.writeValueAsString(value),
            MAX_TEXT_LENGTH);
  }
}
