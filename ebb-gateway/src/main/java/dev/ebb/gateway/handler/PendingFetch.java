package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.MemoryBudget;
import dev.ebb.gateway.handler.PartitionReader.State;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchResponseData;
import org.jspecify.annotations.Nullable;

/**
 * The long poll of one Fetch request. It makes passes over the partitions that may have changed,
 * one read at a time so that the size limit holds, until it has enough bytes or its wait ends.
 */
final class PendingFetch {
  private static final Duration UNAVAILABLE_POLL_INTERVAL = Duration.ofMillis(5);

  /** The conditions of the request. */
  record Bounds(int minBytes, int maxBytes, Duration maxWait) {}

  private final EventLoop loop;
  private final MemoryBudget budget;
  private final LeadershipMonitor leadership;
  private final Exchange exchange;
  private final Bounds bounds;
  private final FetchSession session;
  private final Supplier<FetchResponseData> responseFactory;
  private List<PartitionReader> readers = List.of();

  private long deadlineNanos;
  private int size;
  private int nextReaderIndex;
  private boolean isAwaitingRead;
  private boolean isInsideReadCall;

  /** Starts the next pass. It is null during a pass. */
  private @Nullable Cancellable timer;

  private boolean isPassImminent;

  PendingFetch(
      EventLoop loop,
      MemoryBudget budget,
      LeadershipMonitor leadership,
      Exchange exchange,
      Bounds bounds,
      FetchSession session,
      Supplier<FetchResponseData> responseFactory) {
    this.loop = loop;
    this.budget = budget;
    this.leadership = leadership;
    this.exchange = exchange;
    this.bounds = bounds;
    this.session = session;
    this.responseFactory = responseFactory;
    this.deadlineNanos = loop.getNanoTime() + leadership.limitWait(bounds.maxWait()).toNanos();
  }

  void start() {
    leadership.addFetch(this);
    exchange.setInterruptAction(this::stopWaiting);
    session.startReading(this::requestPass);
    continuePass();
  }

  private void continuePass() {
    if (nextReaderIndex == 0) {
      readers = List.copyOf(session.getActiveReaders());
    }
    while (nextReaderIndex < readers.size() && exchange.isOpen() && !isFull()) {
      PartitionReader reader = readers.get(nextReaderIndex++);
      if (reader.getState() == State.READABLE || reader.getState() == State.UNAVAILABLE) {
        isAwaitingRead = true;
        isInsideReadCall = true;
        reader.readRecords(getMaxBytes() - size, size == 0, this::finishRead);
        isInsideReadCall = false;
        if (isAwaitingRead) {
          return;
        }
      }
    }
    finishPass();
  }

  private void finishRead(int addedBytes) {
    size += addedBytes;
    budget.addResponseBytes(addedBytes);
    isAwaitingRead = false;
    if (isInsideReadCall) {
      return; // The loop in continuePass() continues, without recursion.
    }
    if (size > 0 && getRemainingWait().isZero()) {
      sendResponse(); // Slow reads of further partitions would only delay these records.
    } else {
      schedulePass(Duration.ZERO, nextReaderIndex);
    }
  }

  private void finishPass() {
    Duration remainingWait = getRemainingWait();
    if (size >= bounds.minBytes()
        || isFull()
        || remainingWait.isZero()
        || hasReader(State.FINISHED)) {
      sendResponse();
    } else if (hasReader(State.READABLE)) {
      schedulePass(Duration.ZERO, 0);
    } else if (hasReader(State.UNAVAILABLE)) {
      schedulePass(Collections.min(List.of(UNAVAILABLE_POLL_INTERVAL, remainingWait)), 0);
    } else {
      schedulePass(remainingWait, 0);
    }
  }

  /** Defers the pass to the next loop iteration, so that one response covers a burst of records. */
  private void requestPass() {
    if (timer != null && !isPassImminent) {
      timer.cancel();
      schedulePass(Duration.ZERO, 0);
    }
  }

  private void schedulePass(Duration delay, int firstReaderIndex) {
    isPassImminent = delay.isZero();
    timer =
        loop.schedule(
            delay,
            () -> {
              timer = null;

              nextReaderIndex = firstReaderIndex;
              continuePass();
            });
  }

  void stopWaiting() {
    deadlineNanos = loop.getNanoTime();
    requestPass();
  }

  private void sendResponse() {
    leadership.removeFetch(this);
    budget.addResponseBytes(-size);
    FetchResponseData response = responseFactory.get();
    session.endRequest();
    exchange.sendResponse(response);
  }

  private boolean hasReader(State state) {
    return session.getActiveReaders().stream().anyMatch(reader -> reader.getState() == state);
  }

  private boolean isFull() {
    return size >= getMaxBytes();
  }

  private int getMaxBytes() {
    return Math.clamp(bounds.maxBytes(), 1, budget.getMaxFetchBytes(size));
  }

  private Duration getRemainingWait() {
    return Duration.ofNanos(Math.max(0, deadlineNanos - loop.getNanoTime()));
  }
}
