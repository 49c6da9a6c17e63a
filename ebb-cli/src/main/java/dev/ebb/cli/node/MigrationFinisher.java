package dev.ebb.cli.node;

import dev.ebb.backup.ConsistentCut;
import dev.ebb.cluster.DataMigration;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.HistoryPosition;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.coordinator.Coordinator;
import dev.ebb.coordinator.history.MetadataStore;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's part in a {@link DataMigration}. The leader verifies and commits the result. */
final class MigrationFinisher {
  private static final Logger LOG = LoggerFactory.getLogger(MigrationFinisher.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_CONCURRENT_READS = 32;
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

  /** Many intervals of the workers' reports. */
  private static final Duration MIN_STABLE_DURATION = Duration.ofSeconds(10);

  private static final String CONNECTORS_FILE = "migrated-connectors";
  private static final ObjectFormat<StoredConnectors> CONNECTORS_FORMAT =
      new ObjectFormat<>(CONNECTORS_FILE, 1, StoredConnectors.class);

  private record StoredConnectors(List<Connector> connectors) {}

  private record Channel(TaskId source, TaskId target) {}

  private final Coordinator coordinator;
  private final ObjectStore store;
  private final Map<String, TaskSnapshot> snapshotsByName = new HashMap<>();
  private Map<TaskId, String> verifiedCheckpoints = Map.of();
  private long commitStartNanos;
  private long nextLogNanos = System.nanoTime() + LOG_INTERVAL.toNanos();

  MigrationFinisher(Coordinator coordinator, ObjectStore store) {
    this.coordinator = coordinator;
    this.store = store;
  }

  /** The settings may hold credentials, so they do not reach the next engine through the store. */
  void storeConnectors(HistoryPosition position, Path dataDirectory) throws IOException {
    Optional<List<Connector>> connectors;
    while ((connectors = coordinator.findConnectors(position).join()).isEmpty()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    FileOperations.writeAtomically(
        dataDirectory.resolve(CONNECTORS_FILE),
        CONNECTORS_FORMAT.encode(new StoredConnectors(connectors.get())));
  }

  void start() {
    Thread.ofPlatform().name("migration").daemon().start(this::runUntilCommitted);
  }

  private void runUntilCommitted() {
    while (true) {
      String failure = "";
      try {
        Optional<SortedMap<TaskId, String>> checkpoints = coordinator.findFinalCheckpoints().join();
        if (checkpoints.isPresent() && tryCommit(checkpoints.get())) {
          LOG.info("The migration is committed");
          return;
        }
      } catch (IOException | UncheckedIOException e) {
        failure = e.toString(); // A later checkpoint may have replaced a manifest.
      }
      if (System.nanoTime() - nextLogNanos >= 0) {
        nextLogNanos = System.nanoTime() + LOG_INTERVAL.toNanos();
        List<String> waits = coordinator.getStatus().join().waits();
        if (!waits.isEmpty()) {
          LOG.info("Waiting: {} {}", String.join("; ", waits), failure);
        }
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private boolean tryCommit(SortedMap<TaskId, String> checkpoints) throws IOException {
    if (!checkpoints.equals(verifiedCheckpoints)) {
      SortedMap<TaskId, TaskSnapshot> snapshots = readSnapshots(checkpoints);
      verifySnapshots(snapshots);
      // After an accepted loss, a gap in a channel cannot be told from an outdated report.
      commitStartNanos =
          System.nanoTime() + (hasSequenceGap(snapshots) ? MIN_STABLE_DURATION.toNanos() : 0);
      verifiedCheckpoints = checkpoints;
    }
    return System.nanoTime() - commitStartNanos >= 0
        && new MetadataStore(store).tryCommitMigration(checkpoints);
  }

  /** A large cluster has thousands of manifests, of which few change between two calls. */
  private SortedMap<TaskId, TaskSnapshot> readSnapshots(Map<TaskId, String> checkpoints) {
    snapshotsByName.keySet().retainAll(Set.copyOf(checkpoints.values()));
    checkpoints.values().stream()
        .filter(name -> !snapshotsByName.containsKey(name))
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_READS, name -> Map.entry(name, readSnapshot(name))))
        .forEach(entry -> snapshotsByName.put(entry.getKey(), entry.getValue()));
    var snapshots = new TreeMap<TaskId, TaskSnapshot>();
    checkpoints.forEach(
        (task, name) -> snapshots.put(task, Objects.requireNonNull(snapshotsByName.get(name))));
    return snapshots;
  }

  private TaskSnapshot readSnapshot(String name) {
    try {
      return Manifest.decode(Manifest.readContent(store, name)).snapshot();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The reports have different ages, so a task may have had further slices since its report. */
  private static void verifySnapshots(SortedMap<TaskId, TaskSnapshot> snapshots)
      throws IOException {
    for (Map.Entry<TaskId, TaskSnapshot> entry : snapshots.entrySet()) {
      TaskSnapshot snapshot = entry.getValue();
      if (!snapshot.blocks().isEmpty()
          || snapshot.spill() != null
          || snapshot.channels().stream().anyMatch(each -> !each.unacknowledged().isEmpty())) {
        throw new IOException("the checkpoint of " + entry.getKey() + " has records in flight");
      }
    }
    try {
      var _ = ConsistentCut.listSlicesInFlight(snapshots);
    } catch (IllegalArgumentException e) {
      throw new IOException("the checkpoints are inconsistent: " + e.getMessage(), e);
    }
  }

  private static boolean hasSequenceGap(SortedMap<TaskId, TaskSnapshot> snapshots) {
    Map<Channel, Long> admittedEnds =
        snapshots.entrySet().stream()
            .flatMap(
                target ->
                    target.getValue().sources().stream()
                        .map(
                            position ->
                                Map.entry(
                                    new Channel(position.source(), target.getKey()),
                                    position.nextSequence())))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    for (Map.Entry<TaskId, TaskSnapshot> source : snapshots.entrySet()) {
      for (TaskSnapshot.ChannelSnapshot channel : source.getValue().channels()) {
        var key = new Channel(source.getKey(), channel.target());
        if (channel.nextSequence() != admittedEnds.getOrDefault(key, 0L)) {
          return true;
        }
      }
    }
    return false;
  }
}
