package dev.ebb.backup;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.deploy.ContentStore;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a consistent cut of a running cluster. After any failure it takes a new cut, of which it
 * copies only the runs that it does not have yet. So does a second run of the command.
 */
public final class Backup {
  private static final Logger LOG = LoggerFactory.getLogger(Backup.class);

  /** Starts again after an attempt that has copied a run, or has made progress for this long. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_COPY_ATTEMPTS = 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int POLLS_PER_RENEWAL = 20;

  private record CopiedCut(BackupIndex index, Checkpoints checkpoints) {}

  private final SourceCluster cluster;
  private final ObjectStore store;
  private final ObjectStore destination;
  private final Transfers transfers;
  private final Set<String> copiedRuns = ConcurrentHashMap.newKeySet();
  private @Nullable Cut previousCut;

  /** Prepares a copy from the cluster's object {@code store} to the empty {@code destination}. */
  public Backup(
      SourceCluster cluster, ObjectStore store, ObjectStore destination, Transfers transfers) {
    this.cluster = cluster;
    this.store = store;
    this.destination = destination;
    this.transfers = transfers;
  }

  /** Returns the size of the copied runs in bytes, once the backup is complete. */
  public long writeBackup() throws IOException, InterruptedException {
    StoreOwner.ofBackup(cluster.describeCluster().clusterId()).claimEmptyStore(destination);
    if (destination.findTagged(BackupIndex.NAME).isPresent()) {
      throw StoreOwner.createOccupiedError("a complete backup");
    }
    copiedRuns.addAll(destination.listObjects("tasks/"));
    CopiedCut copied = copyWithRetries();
    if (!copied.index.tryWriteIndex(destination)) {
      throw new IOException("another backup to this destination has finished first");
    }
    // Only now, since a concurrent backup might have needed them.
    copied.checkpoints.listRuns().forEach(run -> copiedRuns.remove(run.name()));
    for (String obsoleteRun : copiedRuns) {
      destination.delete(obsoleteRun);
    }
    return copied.checkpoints.getSizeBytes();
  }

  private CopiedCut copyWithRetries() throws IOException, InterruptedException {
    long deadlineNanos = cluster.getNanoTime() + RETRY_TIMEOUT.toNanos();
    int copyAttemptCount = 0;
    while (true) {
      int runCount = copiedRuns.size();
      long startNanos = cluster.getNanoTime();
      try {
        return copyNewCut();
      } catch (IOException failure) {
        boolean hasProgressed =
            copiedRuns.size() > runCount
                || (previousCut != null
                    && previousCut.hasLockedTasks()
                    && cluster.getNanoTime() - startNanos > RETRY_TIMEOUT.toNanos());
        if (hasProgressed && ++copyAttemptCount < MAX_COPY_ATTEMPTS) {
          deadlineNanos = cluster.getNanoTime() + RETRY_TIMEOUT.toNanos();
        }
        if (cluster.getNanoTime() - deadlineNanos > 0) {
          throw new IOException("the backup is incomplete: " + failure.getMessage(), failure);
        }
        LOG.warn("Starting again: {}", failure.getMessage());
        // Random, so that two backups do not keep locking half of the workers each.
        cluster.sleep(Duration.ofMillis(cluster.getRandom().nextLong(1000, 4000)));
      }
    }
  }

  private CopiedCut copyNewCut() throws IOException, InterruptedException {
    // Before the cut, so that no group has committed an offset beyond it.
    ClusterDescription description = cluster.describeCluster();
    var cut = new Cut(cluster, description.deployment(), previousCut);
    previousCut = cut;
    SortedMap<TaskId, String> manifestNames = cut.takeCheckpoints();
    var manifests = new ConcurrentSkipListMap<TaskId, Manifest>();
    var manifestHashes = new ConcurrentSkipListMap<TaskId, String>();
    copyAll(
        cut,
        manifestNames.entrySet(),
        name -> {
          Manifest manifest = Manifest.decode(Manifest.readContent(store, name.getValue()));
          manifests.put(name.getKey(), manifest);
          manifestHashes.put(
              name.getKey(),
              new ContentStore(destination).putContent(manifest.withoutBundles().encode()));
        });
    var checkpoints = new Checkpoints(manifests);
    checkpoints.verifyConsistency();
    copyAll(
        cut,
        checkpoints.listRuns(),
        run -> {
          if (!copiedRuns.contains(run.name())) {
            transfers.copyRun(store, run, destination, run.name());
            copiedRuns.add(run.name());
          }
        });
    List<String> contentHashes = new ContentStore(store).listHashes();
    awaitCopies(cut, transfers.startContentCopy(store, contentHashes, destination));
    return new CopiedCut(new BackupIndex(description, contentHashes, manifestHashes), checkpoints);
  }

  private <T> void copyAll(Cut cut, Collection<T> items, Transfers.Action<T> action)
      throws IOException, InterruptedException {
    awaitCopies(cut, transfers.startAll(items, action));
  }

  /** Waits for {@code copies}, and meanwhile keeps the workers from deleting. */
  private void awaitCopies(Cut cut, CompletableFuture<Void> copies)
      throws IOException, InterruptedException {
    for (int pollCount = 1; !copies.isDone(); pollCount++) {
      cluster.sleep(POLL_INTERVAL);
      if (pollCount % POLLS_PER_RENEWAL == 0) {
        cut.deferDeletions();
      }
    }
    Transfers.awaitAll(copies);
  }
}
