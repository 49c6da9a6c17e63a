package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.cluster.io.Cancellable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the output of a large merge before it replaces its inputs. The next checkpoint or
 * migration would otherwise wait for it, and so it would have to go at full speed. An output that
 * the disk cannot hold is uploaded while it is written.
 */
final class MergeUpload {
  private static final Logger LOG = LoggerFactory.getLogger(MergeUpload.class);
  private static final Duration DEADLINE_UPDATE_INTERVAL = Duration.ofMillis(500);

  private final StateServices services;
  private final RunSet runSet;
  private final RunBuilder.Listener merge;
  private final BackgroundJob job;

  /** A prefix of the output. An upload that failed may have taken effect too. */
  private final List<Run> attemptedRuns = new ArrayList<>();

  private volatile boolean isCancelled;

  /** Prepares uploads that follow the timeout and the cancellation of {@code merge}. */
  MergeUpload(StateServices services, RunSet runSet, RunBuilder.Listener merge) {
    this.runSet = runSet;
    this.services = services;
    this.merge = merge;
    job = services.scheduler().createJob(Priority.MERGE);
  }

  /**
   * Tries once to upload the runs that {@code output} has gained, and then runs {@code onDone}.
   * After a failure, the first checkpoint that lists them uploads them.
   */
  void uploadNewRuns(List<Run> output, Runnable onDone) {
    List<Run> runs = List.copyOf(output.subList(attemptedRuns.size(), output.size()));
    if (runs.isEmpty()) {
      onDone.run();
      return;
    }
    attemptedRuns.addAll(runs);
    runs.forEach(run -> runSet.unlistedObjects.add(run.file.name()));
    job.setDeadline(merge.getTimeout(), Run.sumSizes(runs) * BackgroundJob.TRANSFER_NANOS_PER_BYTE);
    Cancellable updates =
        services.loop().schedulePeriodically(DEADLINE_UPDATE_INTERVAL, this::followMerge);
    Consumer<Boolean> finish =
        isUploaded -> {
          updates.cancel();
          for (Run run : runs) {
            run.isUploaded = isUploaded;
            run.awaitsListing = true;
          }
          onDone.run();
        };
    // A thread cannot regain its priority, and on a low disk the merge soon becomes urgent.
    boolean isUrgent = merge.isUrgent() || services.isDiskLow();
    services
        .background()
        .runAtPriority(isUrgent, () -> uploadRuns(runs), finish, _ -> finish.accept(false));
  }

  /** Deletes the local copies of the uploaded runs. */
  void evictRuns() {
    attemptedRuns.stream()
        .filter(run -> run.isLocal() && run.isEvictable())
        .forEach(run -> run.evict(services.files()));
  }

  /** No checkpoint has listed these objects. If they remain, the task's next epoch deletes them. */
  void deleteObjects() {
    for (Run run : attemptedRuns) {
      services
          .background()
          .run(
              () -> {
                services.objectStore().delete(run.file.name());
                return run;
              },
              _ -> {},
              failure -> LOG.warn("Cannot delete {}: {}", run.file.name(), failure.toString()));
    }
  }

  private void followMerge() {
    job.setDeadline(merge.getTimeout());
    isCancelled = merge.isCancelled();
  }

  private boolean uploadRuns(List<Run> runs) throws IOException {
    for (Run run : runs) {
      RunScanner.verifyFile(run);
      services.objectStore().upload(run.file.name(), run.localFile.open(), this::awaitChunk);
    }
    return true;
  }

  private void awaitChunk(int byteCount) {
    if (isCancelled) {
      throw new UncheckedIOException(new IOException("the merge was cancelled"));
    }
    job.awaitTransfer(byteCount);
  }
}
