package dev.ebb.state;

import dev.ebb.state.storage.Background;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads the runs of one task, one list at a time, and retries until it is closed. */
final class Uploader {
  private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);

  private final StateServices services;
  private int pendingCount;
  private boolean isFailing;
  private boolean isClosed;

  Uploader(StateServices services) {
    this.services = services;
  }

  /** Runs {@code onDone} once all of {@code runs} are uploaded, which may be at once. */
  void upload(List<Run> runs, Runnable onDone) {
    List<Run> missing = runs.stream().filter(run -> !run.isUploaded).toList();
    pendingCount = missing.size();
    if (missing.isEmpty()) {
      onDone.run();
    }
    for (Run run : missing) {
      // A merge may replace the run before its upload ends.
      run.localFile.retain();
      new Upload(run, onDone).start();
    }
  }

  /** Returns whether the latest attempt failed. */
  boolean isFailing() {
    return isFailing;
  }

  void close() {
    isClosed = true;
  }

  private final class Upload {
    private final Run run;
    private final Runnable onAllDone;
    private int failureCount;

    Upload(Run run, Runnable onAllDone) {
      this.run = run;
      this.onAllDone = onAllDone;
    }

    void start() {
      services.uploadPermits().acquire(this::startAttempt);
    }

    private void startAttempt() {
      if (isClosed) {
        services.uploadPermits().release();
        run.localFile.release();
      } else {
        services.background().run(this::verifyAndUpload, _ -> onSuccess(), this::onFailure);
      }
    }

    /** A damaged file must never become part of a checkpoint, after which the log is deleted. */
    private Run verifyAndUpload() throws IOException {
      new RunScanner(run).verifyFile();
      services.objectStore().upload(run.file.name(), run.localFile.open());
      return run;
    }

    private void onSuccess() {
      services.uploadPermits().release();
      run.localFile.release();
      run.isUploaded = true;
      isFailing = false;
      if (--pendingCount == 0 && !isClosed) {
        onAllDone.run();
      }
    }

    private void onFailure(IOException failure) {
      services.uploadPermits().release();
      isFailing = true;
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
