package dev.ebb.runtime.async;

import dev.ebb.runtime.operator.CallQueue;
import dev.ebb.runtime.operator.CallResults;
import dev.ebb.runtime.operator.CallResults.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Starts the calls of one stage in order, and releases each key's results in that order. */
final class StageCalls {
  /** How far the calls may run ahead of the oldest record. A new owner reads that whole range. */
  private static final int MAX_INDEX_SPAN = 1 << 16;

  /** Limits the records and the results on the heap. */
  private static final long MAX_RETAINED_BYTES = 16 << 20;

  /** Beyond the capacity, the stage queues as many records as it has started in this long. */
  private static final long QUEUE_DURATION_MS = 500;

  /** So many stored records wait for memory together. */
  private static final int PREFETCH_COUNT = 32;

  private static final class Call {
    final CallQueue.Request request;
    final RunningCall running;
    final long deadlineMs;
    @Nullable Result result;

    Call(CallQueue.Request request, RunningCall running, long deadlineMs) {
      this.request = request;
      this.running = running;
      this.deadlineMs = deadlineMs;
    }
  }

  private final Executor executor;
  private final Runnable onCompletion;
  private final Queue<Result> completions = new ConcurrentLinkedQueue<>();
  private final SequencedMap<Long, Call> runningByIndex = new LinkedHashMap<>();
  private final Map<Integer, ArrayDeque<Call>> unreleasedByKeyHash = new HashMap<>();
  private final ArrayDeque<Call> released = new ArrayDeque<>();

  private final OverdueCalls overdue;
  private final CallBudget.Account memory;

  /** The calls of {@link #runningByIndex} that wait for an overdue one's return. */
  private final ArrayDeque<Call> unsubmitted = new ArrayDeque<>();

  private CallQueue queue;
  private int overdueCount;
  private long nextIndex;
  private long periodStartMs;
  private long periodStartCount;
  private long previousStartCount;

  StageCalls(
      CallQueue queue,
      Executor executor,
      Runnable onCompletion,
      OverdueCalls overdue,
      CallBudget budget) {
    memory = budget.openAccount(queue.getStageName(), onCompletion);
    this.overdue = overdue;
    this.queue = queue;
    this.executor = executor;
    this.onCompletion = onCompletion;
  }

  CallQueue getQueue() {
    return queue;
  }

  /** Continues with another executor's queue of the same stage and version. */
  void setQueue(CallQueue replacement) {
    queue = replacement;
  }

  /** Ends the calls that have completed or timed out. */
  void collectResults(long nowMs) {
    for (Result result = completions.poll(); result != null; result = completions.poll()) {
      finishCall(result);
    }
    while (getNextTimeoutMs() <= nowMs) {
      Map.Entry<Long, Call> oldest = runningByIndex.firstEntry();
      finishCall(Result.ofFailure(oldest.getKey(), timeOutCall(oldest.getValue())));
    }
    overdueCount = overdue.countCalls(queue.getStageName(), nowMs);
    submitCalls();
  }

  /** See {@link CallDispatcher#advance}. */
  void startCalls(long durableEndBlockNumber, long nowMs) {
    if (nowMs - periodStartMs >= QUEUE_DURATION_MS) {
      previousStartCount = periodStartCount * QUEUE_DURATION_MS / (nowMs - periodStartMs);
      periodStartCount = 0;
      periodStartMs = nowMs;
    }
    nextIndex = Math.max(nextIndex, queue.getFirstIndex());
    for (; nextIndex < queue.getEndIndex() && !isSaturated(); nextIndex++) {
      if (nextIndex % PREFETCH_COUNT == 0) {
        queue.prefetchRequests(nextIndex, nextIndex + PREFETCH_COUNT);
      }
      CallQueue.Request request = queue.findRequest(nextIndex);
      if (request != null) {
        if (request.blockNumber() >= durableEndBlockNumber
            || !memory.tryReserve(request.sizeBytes())) {
          return;
        }
        startCall(request, nowMs);
      }
    }
    if (nextIndex >= queue.getEndIndex() || !memory.isWaiting()) {
      memory.cancelRequest(); // A grant that the stage cannot use now must not hold up the others.
    }
  }

  long getNextTimeoutMs() {
    return runningByIndex.isEmpty()
        ? Long.MAX_VALUE
        : runningByIndex.firstEntry().getValue().deadlineMs;
  }

  boolean hasResults() {
    return !released.isEmpty();
  }

  boolean hasCompletions() {
    return !completions.isEmpty();
  }

  /** Returns results until they have {@code maxBytes}. */
  CallResults takeResults(int maxBytes) {
    var results = new ArrayList<Result>();
    for (long byteCount = 0; byteCount < maxBytes && hasResults(); ) {
      Call call = released.removeFirst();
      results.add(Objects.requireNonNull(call.result));
      int sizeBytes = call.request.sizeBytes() + results.getLast().getSizeBytes();
      byteCount += sizeBytes;
      memory.addBytes(-sizeBytes);
    }
    return new CallResults(queue.getStageName(), queue.getVersion(), results);
  }

  boolean isBacklogged() {
    long maxCount =
        queue.getOperation().capacity() + Math.max(previousStartCount, periodStartCount);
    return isSaturated() && queue.getEndIndex() - nextIndex > maxCount;
  }

  void cancelCalls() {
    // The calls are submitted in order.
    runningByIndex.values().stream()
        .limit(runningByIndex.size() - unsubmitted.size())
        .forEach(this::cancelCall);
    runningByIndex.clear();
    unsubmitted.clear();
    memory.close();
  }

  private TimeoutException timeOutCall(Call call) {
    long timeoutMs = queue.getOperation().timeoutMs();
    if (unsubmitted.remove(call)) {
      return new TimeoutException(
          "the call did not start within %d ms, since %d timed-out calls have not returned"
              .formatted(timeoutMs, overdueCount));
    }
    cancelCall(call);
    return new TimeoutException("the call had no result after " + timeoutMs + " ms");
  }

  private void cancelCall(Call call) {
    executor.execute(call.running::cancel);
    overdue.addCall(queue.getStageName(), call.running, call.deadlineMs);
  }

  private void submitCalls() {
    while (!unsubmitted.isEmpty()
        && runningByIndex.size() - unsubmitted.size() + overdueCount
            < queue.getOperation().capacity()) {
      executor.execute(unsubmitted.removeFirst().running::start);
    }
  }

  private boolean isSaturated() {
    int capacity = queue.getOperation().capacity();
    // If only overdue calls are left, records time out without a call, so the stage does not stall.
    return runningByIndex.size() + (overdueCount < capacity ? overdueCount : 0) >= capacity
        || nextIndex - queue.getFirstIndex() >= MAX_INDEX_SPAN
        || memory.getUsedBytes() >= MAX_RETAINED_BYTES
        || memory.isWaiting();
  }

  private void startCall(CallQueue.Request request, long nowMs) {
    var running = new RunningCall(queue, nextIndex, request, this::addCompletion);
    var call = new Call(request, running, nowMs + queue.getOperation().timeoutMs());
    runningByIndex.put(nextIndex, call);
    unreleasedByKeyHash.computeIfAbsent(request.keyHash(), _ -> new ArrayDeque<>(1)).add(call);
    periodStartCount++;
    unsubmitted.add(call);
    submitCalls();
  }

  /** Any thread may call it. */
  private void addCompletion(Result result) {
    completions.add(result);
    onCompletion.run();
  }

  private void finishCall(Result result) {
    Call call = runningByIndex.remove(result.index());
    if (call == null) {
      return; // It has timed out.
    }
    call.result = result;
    memory.addBytes(result.getSizeBytes());
    ArrayDeque<Call> calls =
        Objects.requireNonNull(unreleasedByKeyHash.get(call.request.keyHash()));
    while (!calls.isEmpty() && calls.getFirst().result != null) {
      released.add(calls.removeFirst());
    }
    if (calls.isEmpty()) {
      unreleasedByKeyHash.remove(call.request.keyHash());
    }
  }
}
