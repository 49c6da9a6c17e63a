package dev.ebb.worker.ownership;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.ingress.TransientState;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A standby that becomes the task. It has the exact state of {@code cut}, on the ownership record's
 * checkpoint, and lacks only what {@code previousOwner} has logged since.
 *
 * @param transientState null unless the previous owner has handed the task over
 * @param storedObjects all of the task's own objects, or null unless a handover has vouched for
 *     that
 * @param onServing runs once a task that was handed over serves
 */
public record Promotion(
    Incarnation previousOwner,
    Cut cut,
    CompletableFuture<TaskStore> store,
    @Nullable TransientState transientState,
    @Nullable Set<String> storedObjects,
    Runnable onServing) {

  /** A worker's standbys. */
  @FunctionalInterface
  public interface Source {
    /** Uses up the task's standby. Returns null unless there is one that fits {@code record}. */
    @Nullable Promotion promoteStandby(Ownership record);
  }
}
