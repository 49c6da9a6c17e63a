package dev.ebb.worker.ownership;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.state.storage.Bundle;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the bundles that no task needs any more, wherever their tasks have moved.
 *
 * <p>A task has released a bundle once it has committed a checkpoint that is later than its own in
 * that bundle, and does not refer to it. Every further checkpoint descends from that one, so this
 * never changes again. Any worker may therefore act on it, also with old knowledge or after it was
 * fenced. Each collects its own bundles, and the one with the lowest id those of fenced workers.
 */
final class BundleCollector {
  private static final Logger LOG = LoggerFactory.getLogger(BundleCollector.class);
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * Bounds a bundle's size over its needed bytes, and so what copying them out adds to the writes.
   */
  private static final int MAX_SPACE_AMPLIFICATION = 4;

  private final WorkerServices worker;
  private final Predicate<TaskId> isLocal;
  private final Map<String, List<BundleEntry>> entriesByBundle = new TreeMap<>();
  private final Map<TaskId, BundleEntry> committedEntries = new HashMap<>();
  private long probeStartNanos;
  private boolean isProbing;

  BundleCollector(WorkerServices worker, Predicate<TaskId> isLocal) {
    this.worker = worker;
    this.isLocal = isLocal;
    probeStartNanos = worker.loop().getNanoTime();
  }

  static String getBundlePrefix(Incarnation writer) {
    return Bundle.PREFIX + writer + "-";
  }

  void addBundle(String name, List<BundleEntry> entries) {
    entriesByBundle.put(name, entries);
  }

  void recordCommit(BundleEntry entry) {
    committedEntries.merge(
        entry.task(), entry, (known, added) -> added.isLaterThan(known) ? added : known);
  }

  /**
   * Returns whether this worker's tasks should copy what they need out of the bundle {@code name}.
   */
  boolean isSparse(String name) {
    List<BundleEntry> entries = entriesByBundle.get(name);
    return entries == null
        || MAX_SPACE_AMPLIFICATION * sumNeededBytes(name, entries)
            < entries.stream().mapToLong(entry -> entry.getReferencedBytes(name)).sum();
  }

  void deleteReleasedBundles() {
    List<String> released =
        entriesByBundle.entrySet().stream()
            .filter(bundle -> sumNeededBytes(bundle.getKey(), bundle.getValue()) == 0)
            .map(Map.Entry::getKey)
            .toList();
    released.forEach(entriesByBundle::remove);
    worker.checkpointStore().deleteObjects(released);
  }

  /** A checkpoint that no committed one has superseded may be committed, now or later. */
  private long sumNeededBytes(String name, List<BundleEntry> entries) {
    long byteCount = 0;
    for (BundleEntry entry : entries) {
      BundleEntry committed = committedEntries.getOrDefault(entry.task(), entry);
      byteCount += (committed.isLaterThan(entry) ? committed : entry).getReferencedBytes(name);
    }
    return byteCount;
  }

  /** Learns the commits of tasks on other workers, and the bundles of fenced workers. */
  void startProbeIfDue(long nowNanos) {
    if (isProbing || nowNanos - probeStartNanos < PROBE_INTERVAL_NANOS) {
      return;
    }
    isProbing = true;
    probeStartNanos = nowNanos;
    List<CompletableFuture<Ownership>> records =
        entriesByBundle.values().stream()
            .flatMap(List::stream)
            .map(BundleEntry::task)
            .distinct()
            .filter(isLocal.negate())
            .map(worker.control()::describeTask)
            .toList();
    worker
        .loop()
        .whenSucceeded(
            CompletableFuture.allOf(records.toArray(CompletableFuture<?>[]::new)),
            _ -> readIndexes(records.stream().map(CompletableFuture::join).toList()));
  }

  private void readIndexes(List<Ownership> records) {
    var probe = new BundleProbe(records, findOrphanFilter());
    ObjectStore store = worker.checkpointStore().getObjectStore();
    worker
        .loop()
        .whenComplete(
            worker.loop().offloadAtLowPriority(() -> probe.readIndexes(store)),
            result -> {
              isProbing = false;
              result.committedEntries().forEach(this::recordCommit);
              entriesByBundle.putAll(result.orphans());
              deleteReleasedBundles();
            },
            failure -> {
              isProbing = false;
              LOG.warn("Cannot find the bundles to delete: {}", failure.toString());
            });
  }

  /** Returns which further bundles this worker collects, or null if it collects only its own. */
  private @Nullable Predicate<String> findOrphanFilter() {
    List<Incarnation> writers =
        worker.control().getMembers().stream()
            .filter(member -> member.isRunning() && member.descriptor().isWorker())
            .sorted(Comparator.comparing(Member::getNodeId))
            .map(Member::getIncarnation)
            .toList();
    if (writers.indexOf(worker.getIncarnation()) != 0) {
      return null;
    }
    Set<String> prefixes =
        writers.stream().map(BundleCollector::getBundlePrefix).collect(Collectors.toSet());
    Set<String> knownNames = Set.copyOf(entriesByBundle.keySet());
    return name ->
        !knownNames.contains(name)
            && !prefixes.contains(name.substring(0, name.lastIndexOf('-') + 1));
  }
}
