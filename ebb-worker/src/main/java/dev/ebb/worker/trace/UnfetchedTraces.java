package dev.ebb.worker.trace;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.trace.Trace;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The traces of one output topic that wait for a consumer. */
final class UnfetchedTraces {
  /** After this long without a fetch, the consumers count as gone. */
  private static final long FETCH_TIMEOUT_MS = Duration.ofSeconds(30).toMillis();

  private record Entry(long offset, Trace trace) {}

  private final Map<TaskId, ArrayDeque<Entry>> entriesByTask = new HashMap<>();
  private long lastFetchTimeMs;

  void add(TaskId task, long offset, Trace trace) {
    entriesByTask.computeIfAbsent(task, _ -> new ArrayDeque<>()).add(new Entry(offset, trace));
  }

  /** Passes the traces of the records before {@code endOffset} to {@code consumer}. */
  void removeFetched(TaskId task, long endOffset, long nowMs, Consumer<Trace> consumer) {
    lastFetchTimeMs = nowMs;
    ArrayDeque<Entry> entries = entriesByTask.get(task);
    while (entries != null && !entries.isEmpty() && entries.getFirst().offset < endOffset) {
      consumer.accept(entries.removeFirst().trace);
    }
  }

  /** Discards the traces that have timed out, and returns whether the consumers are gone. */
  boolean removeExpired(long nowMs) {
    long minTimeMs = nowMs - FETCH_TIMEOUT_MS;
    entriesByTask
        .values()
        .forEach(entries -> entries.removeIf(entry -> entry.trace.endTimeMs() < minTimeMs));
    return lastFetchTimeMs < minTimeMs;
  }
}
