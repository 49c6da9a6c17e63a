package dev.ebb.state.engine;

import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.RunFile;
import dev.ebb.state.UploadBacklog;
import dev.ebb.state.storage.Bundle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Uploads the runs of one task, and retries until it is closed. */
final class Uploader {

  private final StateServices services;
  private final RunSet runSet;
  private final Supplier<UploadBacklog> backlog;

  /** The uploads in progress, each with the actions that wait for it. */
  private final Map<Run, List<Runnable>> waiters = new HashMap<>();

  private boolean isClosed;

  Uploader(StateServices services, RunSet runSet, Supplier<UploadBacklog> backlog) {
    this.runSet = runSet;
    this.services = services;
    this.backlog = backlog;
  }

  /** Appends the small runs that need an upload to {@code bundle}, and returns all locations. */
  List<RunFile> bundleSmallRuns(List<Run> runs, Bundle bundle) {
    var files = new ArrayList<RunFile>();
    for (Run run : runs) {
      RunFile file = run.file;
      boolean isSmall = file.sizeBytes() < services.getLargeRunBytes();
      if (run.isRelocatable() || (isSmall && isUploadMissing(run) && !run.awaitsListing)) {
        ObjectRange location =
            bundle.appendSection(
                (int) file.sizeBytes(), new BundledRun(run, services.objectStore()));
        file = file.withLocation(location.name(), location.position());
      }
      files.add(file);
    }
    return List.copyOf(files);
  }

  /** Runs {@code onDone} once all of {@code runs} are uploaded, which may be at once. */
  void upload(List<Run> runs, Runnable onDone) {
    for (Run run : runs) {
      if (isUploadMissing(run)) {
        // A merge may replace the run before its upload ends.
        run.localFile.retain();
        waiters.put(run, new ArrayList<>());
        startUpload(run);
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
    return !run.isUploaded && !run.isBeingBundled && !waiters.containsKey(run);
  }

  void close() {
    isClosed = true;
  }

  private void startUpload(Run run) {
    runSet.unlistedObjects.add(run.file.name());
    var request =
        new RetriedUpload.Request(
            run.file.name(),
            run.file.sizeBytes(),
            () -> {
              RunScanner.verifyFile(run);
              return run.localFile.open();
            },
            () -> backlog.get() != UploadBacklog.LOW,
            () -> isClosed);
    new RetriedUpload(services, request, isUploaded -> finishUpload(run, isUploaded)).start();
  }

  private void finishUpload(Run run, boolean isUploaded) {
    run.localFile.release();
    run.isUploaded = isUploaded;
    List<Runnable> actions = Objects.requireNonNull(waiters.remove(run));
    if (!isClosed) {
      actions.forEach(Runnable::run);
    }
  }
}
