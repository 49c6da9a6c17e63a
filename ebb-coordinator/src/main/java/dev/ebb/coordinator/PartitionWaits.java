package dev.ebb.coordinator;

import dev.ebb.cluster.control.TaskProgress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the input partitions that hold windows back. */
final class PartitionWaits {
  private static final long MIN_REPORTED_LAG_MS = 60_000;
  private static final long MIN_REPORTED_RECOVERY_MS = 5000;

  /** One of the {@code partitionCount} partitions of {@code topic}. */
  record Partition(
      String topic,
      int index,
      int partitionCount,
      long watermarkMs,
      boolean isAwaited,
      TaskProgress.Tracker tracker) {
    long getEventTimeMs() {
      return watermarkMs + tracker.maxDisorderMs();
    }
  }

  private record Wait(Partition partition, long lagMs) {}

  private final Map<Integer, List<Partition>> partitionsByReader = new TreeMap<>();

  void addPartition(Partition partition) {
    for (int readerIndex : partition.tracker.readerIndexes()) {
      partitionsByReader.computeIfAbsent(readerIndex, _ -> new ArrayList<>()).add(partition);
    }
  }

  List<String> describeWaits() {
    var waits = new ArrayList<String>();
    partitionsByReader.values().stream()
        .flatMap(PartitionWaits::listUnstartedTopics)
        .distinct()
        .sorted()
        .map(PartitionWaits::describeUnstartedTopic)
        .forEach(waits::add);
    findLongestWait(
            partitionsByReader.values().stream()
                .flatMap(List::stream)
                .map(PartitionWaits::measureRecovery),
            MIN_REPORTED_RECOVERY_MS)
        .map(wait -> describeRecovery(wait.partition))
        .ifPresent(waits::add);
    findLongestWait(
            partitionsByReader.values().stream().flatMap(each -> measureLag(each).stream()),
            MIN_REPORTED_LAG_MS)
        .map(PartitionWaits::describeLag)
        .ifPresent(waits::add);
    return waits;
  }

  private static Optional<Wait> findLongestWait(Stream<Wait> waits, long minLagMs) {
    return waits.filter(wait -> wait.lagMs >= minLagMs).max(Comparator.comparingLong(Wait::lagMs));
  }

  /** A stage has no window to hold back until one of its {@code partitions} has had a record. */
  private static Stream<String> listUnstartedTopics(List<Partition> partitions) {
    if (partitions.stream().allMatch(partition -> partition.watermarkMs == 0)) {
      return Stream.empty();
    }
    return partitions.stream()
        .filter(partition -> !partition.tracker.hasStarted())
        .collect(Collectors.groupingBy(Partition::topic))
        .values()
        .stream()
        .filter(unstarted -> unstarted.size() == unstarted.getFirst().partitionCount)
        .map(unstarted -> unstarted.getFirst().topic);
  }

  private static Wait measureRecovery(Partition partition) {
    TaskProgress.Recovery recovery = partition.tracker.recovery();
    return new Wait(partition, recovery == null ? 0 : recovery.lagMs());
  }

  /**
   * Returns the wait of one stage for the earliest of its {@code partitions}. It compares event
   * times, since a watermark trails by its input's {@code maxDisorder} on purpose.
   */
  private static Optional<Wait> measureLag(List<Partition> partitions) {
    List<Partition> used = partitions.stream().filter(each -> each.watermarkMs > 0).toList();
    long latestMs = used.stream().mapToLong(Partition::getEventTimeMs).max().orElse(0);
    return used.stream()
        .filter(Partition::isAwaited)
        .min(Comparator.comparingLong(Partition::watermarkMs))
        .map(earliest -> new Wait(earliest, latestMs - earliest.getEventTimeMs()));
  }

  private static String describeUnstartedTopic(String topic) {
    return "windows wait for topic '%s', which has had no record and no connector; write to it, or run 'ebb sources idle %s'"
        .formatted(topic, topic);
  }

  private static String describeRecovery(Partition partition) {
    TaskProgress.Recovery recovery = Objects.requireNonNull(partition.tracker.recovery());
    return "windows wait up to %d s for the producers of partition %d of topic '%s' to catch up after a stall; known producers that are behind: %d"
        .formatted(
            Math.ceilDiv(recovery.timeoutMs(), 1000),
            partition.index,
            partition.topic,
            recovery.producerCount());
  }

  private static String describeLag(Wait wait) {
    return "windows wait for partition %d of topic '%s', whose watermark %s is %d s behind the latest"
        .formatted(
            wait.partition.index,
            wait.partition.topic,
            Instant.ofEpochMilli(wait.partition.watermarkMs),
            wait.lagMs / 1000);
  }
}
