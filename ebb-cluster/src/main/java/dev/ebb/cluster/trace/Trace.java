package dev.ebb.cluster.trace;

import dev.ebb.cluster.NodeId;
import java.util.ArrayList;
import java.util.List;

/**
 * The waits of one sampled record, and then of an output of each block on its path. Traces are
 * never stored, so a replay has none.
 *
 * @param weight the number of records that it represents
 * @param endTimeMs the end of the last span, by the clock of the worker that holds the trace
 */
public record Trace(long weight, long endTimeMs, List<Span> spans) {
  /**
   * One wait.
   *
   * @param node the node that was waited for
   * @param waiter the node that waited, which differs only in a commit or a handoff
   */
  public record Span(WaitKind kind, NodeId node, NodeId waiter, long durationMs) {}

  /** Returns this trace, followed by {@code span} unless that is empty. */
  public Trace append(Span span) {
    if (span.durationMs <= 0) {
      return this;
    }
    var extended = new ArrayList<Span>(spans.size() + 1);
    extended.addAll(spans);
    extended.add(span);
    return new Trace(weight, endTimeMs + span.durationMs, extended);
  }

  /** Returns this trace, followed by a wait from its end until {@code timeMs}. */
  public Trace extendUntil(long timeMs, WaitKind kind, NodeId node, NodeId waiter) {
    return append(new Span(kind, node, waiter, timeMs - endTimeMs));
  }

  public Trace withWeight(long newWeight) {
    return new Trace(newWeight, endTimeMs, spans);
  }

  /** Converts the end time to a clock that is {@code offsetMs} ahead. */
  public Trace shiftEndTime(long offsetMs) {
    return new Trace(weight, endTimeMs + offsetMs, spans);
  }

  public long getDurationMs() {
    long durationMs = 0;
    for (Span span : spans) {
      durationMs += span.durationMs;
    }
    return durationMs;
  }
}
