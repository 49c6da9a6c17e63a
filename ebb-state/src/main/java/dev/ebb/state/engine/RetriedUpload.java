package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.cluster.io.ReadableFile;
import dev.ebb.state.storage.Background;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An upload that a checkpoint or a migration waits for. It is paced, and yields the CPU to the
 * loop, unless there is a backlog.
 */
final class RetriedUpload {
  private static final Logger LOG = LoggerFactory.getLogger(RetriedUpload.class);
  private static final long MIN_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Bounds the wait of a deploy or a backup for the checkpoint's locks. */
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(6).toNanos();

  /**
   * An object to upload.
   *
   * @param verifiedContent blocks, and throws for a damaged file, which must never become part of a
   *     checkpoint, after which the log is deleted
   */
  record Request(
      String name,
      long sizeBytes,
      Callable<ReadableFile> verifiedContent,
      BooleanSupplier hasBacklog,
      BooleanSupplier isCancelled) {}

  private final StateServices services;
  private final Request request;
  private final Consumer<Boolean> callback;
  private int failureCount;

  /** {@code callback} receives true after the upload, or false if it was cancelled. */
  RetriedUpload(StateServices services, Request request, Consumer<Boolean> callback) {
    this.services = services;
    this.request = request;
    this.callback = callback;
  }

  void start() {
    services.uploadPermits().acquire(this::startAttempt);
  }

  private void startAttempt() {
    if (request.isCancelled.getAsBoolean()) {
      finishUpload(false);
      return;
    }
    BackgroundJob job = services.scheduler().createJob(Priority.CHECKPOINT);
    boolean hasBacklog = request.hasBacklog.getAsBoolean();
    long timeoutNanos =
        Math.clamp(
            request.sizeBytes * BackgroundJob.MAX_NANOS_PER_BYTE,
            MIN_TIMEOUT_NANOS,
            MAX_TIMEOUT_NANOS);
    job.setDeadline(
        Duration.ofNanos(hasBacklog ? 0 : timeoutNanos),
        request.sizeBytes * BackgroundJob.TRANSFER_NANOS_PER_BYTE);
    services
        .background()
        .runAtPriority(
            hasBacklog,
            () -> {
              services
                  .objectStore()
                  .upload(request.name, request.verifiedContent.call(), job::awaitTransfer);
              return true;
            },
            this::finishUpload,
            this::onFailure);
  }

  private void finishUpload(boolean isUploaded) {
    services.uploadPermits().release();
    callback.accept(isUploaded);
  }

  private void onFailure(IOException failure) {
    services.uploadPermits().release();
    if (Background.shouldLog(++failureCount)) {
      LOG.warn("Cannot upload {}, retrying: {}", request.name, failure.toString());
    }
    if (failure instanceof Run.DamagedRunException damage && !request.isCancelled.getAsBoolean()) {
      damage.recover(services.loop());
    }
    services.background().scheduleRetry(failureCount, this::start);
  }
}
