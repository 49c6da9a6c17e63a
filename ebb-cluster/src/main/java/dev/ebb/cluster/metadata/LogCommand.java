package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import java.util.List;

/** A change to one {@link LogMetadata}. */
public sealed interface LogCommand {
  Incarnation writer();

  /** Returns whether the writer continues without waiting for this command. */
  default boolean isOutcomeIgnored() {
    return this instanceof CloseSegment || this instanceof RecordDurableEnd;
  }

  /**
   * Adds a spare segment, which all of {@code replicas} have created. Rejected once the writer is
   * fenced, or a higher {@code number} is registered.
   */
  record RegisterSegment(Incarnation writer, long number, List<Incarnation> replicas)
      implements LogCommand {}

  /** Fixes the extent of a segment that the writer has left. Rejected once the writer is fenced. */
  record CloseSegment(Incarnation writer, long number, Segment.Extent extent)
      implements LogCommand {}

  /**
   * Records that the entries below {@code endIndex} were acknowledged, so that a seal detects
   * replicas that have all lost them. Rejected once the writer is fenced.
   */
  record RecordDurableEnd(Incarnation writer, long endIndex) implements LogCommand {}

  /**
   * Fixes the end of a fenced writer's log, and of its open segments. Only the first one counts.
   */
  record SealLog(Incarnation writer, long endIndex, List<Segment> segments) implements LogCommand {}

  /** Records the nodes that hold a closed segment after a repair. */
  record ReplaceReplicas(Incarnation writer, long number, List<Incarnation> replicas)
      implements LogCommand {}

  /**
   * Changes nothing, and is accepted only if the log no longer exists. Unlike an empty answer to a
   * read, the outcome cannot predate the writer's join.
   */
  record ConfirmDeletion(Incarnation writer) implements LogCommand {}
}
