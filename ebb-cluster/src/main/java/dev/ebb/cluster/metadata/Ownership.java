package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The full description of a task: its state is the checkpoint plus the inputs in the log ranges.
 *
 * @param epoch rises by one at every change of owner; 0 before the first assignment
 * @param checkpoint the name of the manifest in the object store, or null for empty state
 * @param ranges oldest first; the last one is open, and is in the owner's log
 */
public record Ownership(
    TaskId task,
    int epoch,
    @Nullable Incarnation owner,
    @Nullable String checkpoint,
    List<LogRange> ranges,
    TaskFaults faults) {
  /** Returns whether this record only closes the last range of {@code earlier}, and adds one. */
  public boolean continues(Ownership earlier) {
    int lastIndex = earlier.ranges.size() - 1;
    if (lastIndex < 0 || ranges.size() != lastIndex + 2) {
      return false;
    }
    LogRange closed = ranges.get(lastIndex);
    return Objects.equals(checkpoint, earlier.checkpoint)
        && faults.equals(earlier.faults)
        && ranges.subList(0, lastIndex).equals(earlier.ranges.subList(0, lastIndex))
        && new LogRange(closed.writer(), closed.startIndex(), LogRange.OPEN)
            .equals(earlier.ranges.getLast());
  }

  public Ownership withFaults(TaskFaults newFaults) {
    return new Ownership(task, epoch, owner, checkpoint, ranges, newFaults);
  }
}
