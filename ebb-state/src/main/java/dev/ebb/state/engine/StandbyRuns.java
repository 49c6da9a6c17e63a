package dev.ebb.state.engine;

import dev.ebb.cluster.background.TransferQueue.Transfer;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.state.RunFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Loads the indexes that a standby's next bases add, and replaces its runs with those of one. */
final class StandbyRuns {
  private final StateServices services;
  private final RunSet runSet;
  private final Transfer transfer;
  private final Runnable onLoaded;
  private final Consumer<Throwable> onFailure;
  private final Map<RunFile, CompletableFuture<Run>> loadsByFile = new LinkedHashMap<>();

  StandbyRuns(
      StateServices services, RunSet runSet, Runnable onLoaded, Consumer<Throwable> onFailure) {
    this.services = services;
    this.runSet = runSet;
    this.onLoaded = onLoaded;
    this.onFailure = onFailure;
    transfer = services.scheduler().getTransfers().createTransfer(Urgency.STANDBY);
  }

  /** A promotion waits for the indexes of its base, so they are not paced while one is near. */
  void setRequired(boolean isRequired) {
    transfer.setUrgency(isRequired ? Urgency.RECOVERY : Urgency.STANDBY);
  }

  /** Loads those of {@code files} that the store lacks, and discards all other loads. */
  void requestFiles(List<RunFile> files) {
    for (RunFile file : List.copyOf(loadsByFile.keySet())) {
      if (!files.contains(file)) {
        discardLoad(Objects.requireNonNull(loadsByFile.remove(file)));
      }
    }
    Map<String, Run> presentRuns = indexPresentRuns();
    for (RunFile file : files) {
      if (!presentRuns.containsKey(file.name())) {
        loadsByFile.computeIfAbsent(file, this::startLoad);
      }
    }
  }

  /** Returns whether the requested {@code files} are loaded. */
  boolean areLoaded(List<RunFile> files) {
    return files.stream().map(loadsByFile::get).allMatch(load -> load == null || isLoaded(load));
  }

  /**
   * Makes the loaded {@code files} the store's runs, beneath {@code flushedRuns}. Reads of the
   * replaced runs that are in flight are discarded.
   */
  void replaceRuns(List<RunFile> files, List<Run> flushedRuns) {
    Map<String, Run> presentRuns = indexPresentRuns();
    var runs = new ArrayList<Run>();
    for (RunFile file : files) {
      CompletableFuture<Run> load = loadsByFile.remove(file);
      Run run = load == null ? Objects.requireNonNull(presentRuns.get(file.name())) : load.join();
      run.file = file;
      runs.add(run);
    }
    flushedRuns.forEach(run -> runs.add(runSet.copyLocalRun(run)));
    runSet.replace(0, runSet.getRuns().size(), runs);
  }

  private Map<String, Run> indexPresentRuns() {
    return runSet.getRuns().stream().collect(Collectors.toMap(run -> run.file.name(), run -> run));
  }

  private CompletableFuture<Run> startLoad(RunFile file) {
    var load = new CompletableFuture<Run>();
    if (runSet.peer != null) {
      runSet.peer.clearMissingFiles();
    }
    new RunLoader(services, runSet.peer, transfer, load)
        .load(List.of(file), runs -> load.complete(runs.getFirst()));
    services
        .loop()
        .whenComplete(
            load,
            _ -> onLoaded.run(),
            failure -> {
              if (!load.isCancelled()) {
                onFailure.accept(failure);
              }
            });
    return load;
  }

  private static void discardLoad(CompletableFuture<Run> load) {
    if (isLoaded(load)) {
      load.join().localFile.release();
    }
    load.cancel(false);
  }

  private static boolean isLoaded(CompletableFuture<Run> load) {
    return load.state() == CompletableFuture.State.SUCCESS;
  }
}
