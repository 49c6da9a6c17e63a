package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.cluster.io.Cancellable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the output of a large merge before it replaces its inputs. The next checkpoint or
 * migration would otherwise wait for it, and so it would have to go at full speed.
 */
final class MergeUpload {
  private static final Logger LOG = LoggerFactory.getLogger(MergeUpload.class);
  private static final Duration DEADLINE_UPDATE_INTERVAL = Duration.ofMillis(500);

  private final StateServices services;
  private final List<Run> runs;
  private final RunBuilder.Listener merge;
  private final BackgroundJob job;
  private volatile boolean isCancelled;

  /** Prepares an upload that follows the timeout and the cancellation of {@code merge}. */
  MergeUpload(StateServices services, List<Run> runs, RunBuilder.Listener merge) {
    this.services = services;
    this.runs = runs;
    this.merge = merge;
    job = services.scheduler().createJob(Priority.MERGE);
  }

  /**
   * Runs {@code onDone} unless the merge is cancelled, in which case it discards the runs and runs
   * {@code onCancelled}. After a failure, the next checkpoint uploads them.
   */
  void start(Runnable onDone, Runnable onCancelled) {
    job.setDeadline(merge.getTimeout(), Run.sumSizes(runs) * BackgroundJob.TRANSFER_NANOS_PER_BYTE);
    Cancellable updates =
        services.loop().schedulePeriodically(DEADLINE_UPDATE_INTERVAL, this::followMerge);
    Consumer<Boolean> finish =
        isUploaded -> {
          updates.cancel();
          if (merge.isCancelled()) {
            discardRuns();
            onCancelled.run();
            return;
          }
          for (Run run : runs) {
            run.isUploaded = isUploaded;
            // An upload that failed may have taken effect too.
            run.awaitsListing = true;
          }
          onDone.run();
        };
    services
        .background()
        .runAtPriority(/* isUrgent= */ false, this::uploadRuns, finish, _ -> finish.accept(false));
  }

  private void followMerge() {
    job.setDeadline(merge.getTimeout());
    isCancelled = merge.isCancelled();
  }

  private boolean uploadRuns() throws IOException {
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

  /** No checkpoint has listed these objects. If they remain, the task's next epoch deletes them. */
  private void discardRuns() {
    for (Run run : runs) {
      run.localFile.discard();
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
}
