package dev.ebb.state.engine;

import dev.ebb.state.RunFile;
import dev.ebb.state.StoredState;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.storage.LocalFiles;
import java.util.List;
import java.util.Optional;

/** What holds a task's entries, newest first. It outlasts the demotion of its store. */
record StoreLayers(TaskCache cache, Flusher flusher, FlushHistory history, RunSet runSet) {
  static StoreLayers create(
      StateServices services, TaskCache cache, RunSet runSet, StoredState base) {
    var history = new FlushHistory(base);
    return new StoreLayers(cache, new Flusher(services, cache, runSet, history), history, runSet);
  }

  /** The next owner may delete any object that the base omits, so those runs must be local. */
  boolean canDemote() {
    return history.isComplete()
        && runSet.getRuns().stream().allMatch(run -> run.isLocal() || findInBase(run).isPresent());
  }

  /** Detaches the runs from the owner's uploads, merges and reads. */
  void demoteRuns() {
    runSet.setEpoch(RunSet.STANDBY_EPOCH);
    List<Run> runs = runSet.getRuns();
    runSet.replace(0, runs.size(), runs.stream().map(this::copyRun).toList());
  }

  /** A merged run stays while the base lists it, since standbys and later owners start there. */
  void discardFilesOutsideBase(LocalFiles files) {
    files.discardUnusedFiles(
        runSet.getPrefix(), history.getBase().runs().stream().map(RunFile::name).toList());
  }

  void close() {
    flusher.close();
    history.close();
    runSet.close();
    cache.free();
  }

  private Run copyRun(Run run) {
    Optional<RunFile> committed = findInBase(run);
    if (committed.isEmpty()) {
      return runSet.copyLocalRun(run);
    }
    Run copy = run.copy(committed.get());
    copy.isUploaded = true;
    return copy;
  }

  private Optional<RunFile> findInBase(Run run) {
    return history.getBase().runs().stream()
        .filter(file -> file.name().equals(run.file.name()))
        .findFirst();
  }
}
