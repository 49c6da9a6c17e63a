package dev.ebb.worker.ownership;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.worker.commit.GroupCommit;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.List;

/**
 * A task between two blocks, without its store.
 *
 * @param logIndex the first entry of the owner's log that may have later blocks or checksums
 * @param seriesBase the base of the changelog series that fits the store, or -1 if there is none
 */
public record Cut(int epoch, TaskSnapshot snapshot, long logIndex, long seriesBase) {
  /** Describes {@code owned} at the moment of {@code snapshot}, which must be now. */
  public static Cut of(OwnedTask owned, TaskSnapshot snapshot, GroupCommit groupCommit) {
    return new Cut(
        owned.getEpoch(),
        snapshot,
        groupCommit.getNextIndex(),
        owned.getTask().getExecutor().getChangelogRecorder().getSeriesBase());
  }

  public Cut withSnapshot(TaskSnapshot newSnapshot) {
    return new Cut(epoch, newSnapshot, logIndex, seriesBase);
  }

  /** Returns the parts of {@code ranges} that follow this cut, which {@code owner} has made. */
  List<LogRange> listLaterRanges(List<LogRange> ranges, Incarnation owner) {
    return ranges.stream()
        .filter(range -> range.writer().equals(owner) && range.endIndex() > logIndex)
        .map(range -> new LogRange(owner, Math.max(range.startIndex(), logIndex), range.endIndex()))
        .toList();
  }
}
