package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.format.EntryCursor;

/** Reads the {@link WorkingSet} of a task's previous owner. It skips what it cannot read. */
final class WorkingSetLoader {
  private final WorkingSetReader reader;
  private final MemoryManager memory;
  private final TaskCache cache;
  private final WorkingSet workingSet;
  private boolean areRunsUnchanged = true;

  WorkingSetLoader(
      StateServices services, MemoryManager memory, TaskCache cache, WorkingSet workingSet) {
    reader = new WorkingSetReader(services);
    this.memory = memory;
    this.cache = cache;
    this.workingSet = workingSet;
  }

  /** Inherits the parts that {@code directory} lists, without reading them. */
  void loadDirectory(ObjectRange directory, Runnable onDone) {
    reader.setIdleListener(onDone);
    reader.readObject(directory, WorkingSetFormat.DIRECTORY, workingSet::inheritParts);
  }

  /**
   * Also caches their entries. {@code directory} must be from the checkpoint of the task's runs.
   */
  void loadEntries(ObjectRange directory, Runnable onDone) {
    reader.setIdleListener(onDone);
    reader.readObject(
        directory,
        WorkingSetFormat.DIRECTORY,
        parts -> {
          workingSet.inheritParts(parts);
          parts.forEach(
              part -> reader.readObject(part.range(), WorkingSetFormat.PART, this::cacheEntries));
        });
  }

  /** Call it when the store has flushed or closed, after which a stored copy may be stale. */
  void stopCaching() {
    areRunsUnchanged = false;
  }

  private void cacheEntries(Bytes entries) {
    var key = new Encoder();
    var entry = new EntryCursor();
    entry.reset(entries.array(), entries.offset(), entries.length());
    while (areRunsUnchanged && entry.advance()) {
      key.clear();
      key.writeRaw(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
      if (workingSet.tryInheritEntry(entry) && !cache.contains(key)) {
        cache.insertClean(key, entry.getArray(), entry.getValueOffset(), entry.getValueLength());
        cache.find(key); // Its first read is past, so it starts no read-ahead.
        memory.enforceBudgetIfGrown();
      }
    }
  }
}
