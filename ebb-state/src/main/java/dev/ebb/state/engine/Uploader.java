package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.state.UploadBacklog;
import dev.ebb.state.storage.Background;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads the runs of one task, and retries until it is closed. */
final class Uploader {
  private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final StateServices services;
  private final Supplier<UploadBacklog> backlog;

  /** The uploads in progress, each with the actions that wait for it. */
  private final Map<Run, List<Runnable>> waiters = new HashMap<>();

  private boolean isClosed;

  Uploader(StateServices services, Supplier<UploadBacklog> backlog) {
    this.services = services;
    this.backlog = backlog;
  }

  /** Returns a job for an upload that a checkpoint waits for. With a backlog, it is not paced. */
  static BackgroundJob createJob(StateServices services, long byteCount, UploadBacklog backlog) {
    BackgroundJob job = services.scheduler().createJob(Priority.CHECKPOINT);
    job.setDeadline(
        backlog == UploadBacklog.LOW ? TIMEOUT : Duration.ZERO,
        byteCount * BackgroundJob.TRANSFER_NANOS_PER_BYTE);
    return job;
  }

  /** Runs {@code onDone} once all of {@code runs} are uploaded, which may be at once. */
  void upload(List<Run> runs, Runnable onDone) {
    for (Run run : runs) {
      if (isUploadMissing(run)) {
        // A merge may replace the run before its upload ends.
        run.localFile.retain();
        waiters.put(run, new ArrayList<>());
        new Upload(run).start();
      }
    }
    runs.stream()
        .map(waiters::get)
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresentOrElse(actions -> actions.add(() -> upload(runs, onDone)), onDone);
  }

  /** Returns whether {@code run} is neither uploaded nor being uploaded. */
  boolean isUploadMissing(Run run) {
    return !run.isUploaded && !waiters.containsKey(run);
  }

  void close() {
    isClosed = true;
  }

  private final class Upload {
    private final Run run;

    private int failureCount;

    Upload(Run run) {
      this.run = run;
    }

    void start() {
      services.uploadPermits().acquire(this::startAttempt);
    }

    private void startAttempt() {
      if (isClosed) {
        services.uploadPermits().release();
        run.localFile.release();
      } else {
        BackgroundJob job = createJob(services, run.file.sizeBytes(), backlog.get());
        services.background().run(() -> verifyAndUpload(job), _ -> onSuccess(), this::onFailure);
      }
    }

    /** A damaged file must never become part of a checkpoint, after which the log is deleted. */
    private Run verifyAndUpload(BackgroundJob job) throws IOException {
      RunScanner.verifyFile(run);
      services.objectStore().upload(run.file.name(), run.localFile.open(), job::awaitTransfer);
      return run;
    }

    private void onSuccess() {
      services.uploadPermits().release();
      run.localFile.release();
      run.isUploaded = true;

      List<Runnable> actions = Objects.requireNonNull(waiters.remove(run));
      if (!isClosed) {
        actions.forEach(Runnable::run);
      }
    }

    private void onFailure(IOException failure) {
      services.uploadPermits().release();

      if (Background.shouldLog(++failureCount)) {
        LOG.warn("Cannot upload {}, retrying: {}", run.file.name(), failure.toString());
      }
      if (failure instanceof Run.DamagedRunException damage && !isClosed) {
        damage.recover(services.loop());
      }
      services.background().scheduleRetry(failureCount, this::start);
    }
  }
}
