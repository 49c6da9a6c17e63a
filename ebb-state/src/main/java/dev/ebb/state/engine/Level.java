package dev.ebb.state.engine;

import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.MergedSource;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.format.RunRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Adjacent runs with ascending, disjoint ranges of hashes, such as the output of one large merge. A
 * lookup probes one of them, and a merge reads one at a time.
 */
record Level(List<Run> runs) {
  /** Bounds the buffers of one merge, beyond {@link RunScanner#BUFFER_BYTES} for each level. */
  private static final int MAX_BUFFERED_BYTES = 32 << 20;

  private static final int REMOTE_BUFFER_BYTES = 2_000_000;

  /** Groups {@code runs}, oldest first. A small run ends its level, so that those stay few. */
  static List<Level> groupRuns(List<Run> runs, int maxRunBytes) {
    var levels = new ArrayList<Level>();
    int start = 0;
    for (int end = 1; end <= runs.size(); end++) {
      RunIndex last = runs.get(end - 1).index;
      boolean isSmall =
          last.getDataBytes() < maxRunBytes / 16
              && last.getEntryCount() < RunBuilder.getMaxEntryCount(maxRunBytes);
      if (end == runs.size()
          || isSmall
          || runs.get(end).index.getFirstHash() <= last.getLastHash()) {
        levels.add(new Level(runs.subList(start, end)));
        start = end;
      }
    }
    return levels;
  }

  /** Returns the entries of {@code levels}, from the local disk or else from {@code objects}. */
  static EntrySource scanLevels(List<Level> levels, ObjectStore objects) {
    int remoteBufferBytes =
        Math.clamp(
            MAX_BUFFERED_BYTES / levels.size(), RunScanner.BUFFER_BYTES, REMOTE_BUFFER_BYTES);
    return new MergedSource(
        levels.stream().map(level -> new Scanner(level.runs, objects, remoteBufferBytes)).toList());
  }

  long sumOverRuns(ToLongFunction<Run> property) {
    return runs.stream().mapToLong(property).sum();
  }

  long getDataBytes() {
    return sumOverRuns(run -> run.index.getDataBytes());
  }

  private static final class Scanner implements EntrySource {
    private final List<Run> runs;
    private final ObjectStore objects;
    private final int remoteBufferBytes;
    private RunScanner current;
    private int runIndex;

    Scanner(List<Run> runs, ObjectStore objects, int remoteBufferBytes) {
      this.runs = runs;
      this.objects = objects;
      this.remoteBufferBytes = remoteBufferBytes;
      current = openRun(runs.getFirst());
    }

    @Override
    public long getEntryCount() {
      return runs.stream().mapToLong(run -> run.index.getEntryCount()).sum();
    }

    @Override
    public boolean advance() throws IOException {
      while (!current.advance()) {
        if (runIndex == runs.size() - 1) {
          return false;
        }
        current = openRun(runs.get(++runIndex));
      }
      return true;
    }

    @Override
    public long getHash() {
      return current.getHash();
    }

    @Override
    public EntryCursor getEntry() {
      return current.getEntry();
    }

    private RunScanner openRun(Run run) {
      RunRange.Reader reader = (range, buffer) -> run.readAnyCopy(range, buffer, objects);
      return new RunScanner(
          run.index,
          page -> run.resident.readPage(page, reader),
          reader,
          run.isLocal() ? RunScanner.BUFFER_BYTES : remoteBufferBytes);
    }
  }
}
