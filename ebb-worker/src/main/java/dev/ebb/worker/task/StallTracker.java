package dev.ebb.worker.task;

import dev.ebb.runtime.operator.Stall;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.output.Outbox;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Observes what a task's watermarks depend on, but its inputs do not show: when the cluster holds
 * records back, and when another task may have lost a watermark. The next block logs both.
 */
final class StallTracker {
  /** A longer wait for a tick, an acknowledgement or capacity is a stall from then on. */
  private static final long MAX_WAIT_MS = 500;

  /**
   * The outage of an input is noticed late, so up to this much of it counts twice. A restart of the
   * idle time would instead let recurring outages keep all windows open.
   */
  private static final long MAX_DETECTION_DELAY_MS = 2000;

  private final Outbox outbox;
  private final ExecutorBinding binding;
  private final IntPredicate isInputAvailable;
  private final BooleanSupplier isIsolated;

  /** The slices that were unacknowledged at {@link #markTimeMs}. */
  private final ArrayDeque<Outbox.Mark> marks = new ArrayDeque<>();

  private long markTimeMs;
  private long updateTimeMs;

  /** When the task could last admit an input. It is 0 at first, as a move is a stall too. */
  private long capacityTimeMs;

  /** When each chain with event times was last known to take records. */
  private final Int2LongMap inputTimesMs = new Int2LongArrayMap();

  private final Int2LongMap outageEndTimesMs = new Int2LongArrayMap();
  private boolean isInputDown;

  /** Until then, the task may not know of an outage, since it has just started or been paused. */
  private long uncertaintyEndMs;

  private long stalledMs;

  // Producers must find a new owner, and the previous one may have lost its log.
  private boolean restartsIdleTime = true;
  private boolean hasLostConnections = true;

  StallTracker(
      Outbox outbox,
      ExecutorBinding binding,
      IntPredicate isInputAvailable,
      BooleanSupplier isIsolated) {
    this.outbox = outbox;
    this.binding = binding;
    this.isInputAvailable = isInputAvailable;
    this.isIsolated = isIsolated;
  }

  /** Notes that the previous owner redirects the producers. */
  void recordMigration() {
    hasLostConnections = false;
  }

  void recordTick(long timeMs, boolean hasCapacity, boolean hasBlockedProducer) {
    isInputDown = false;
    for (int chain : binding.getEventTimeChains()) {
      if (isInputAvailable.test(chain)) {
        inputTimesMs.put(chain, timeMs);
      } else {
        long outageMs = timeMs - inputTimesMs.get(chain);
        outageEndTimesMs.put(chain, timeMs + Math.clamp(outageMs, 1, MAX_DETECTION_DELAY_MS));
      }
      isInputDown |= isChainDown(chain, timeMs);
    }
    advanceTime(timeMs);
    restartsIdleTime |= hasBlockedProducer;
    hasLostConnections |= isIsolated.getAsBoolean();
    if (hasCapacity) {
      capacityTimeMs = timeMs;
    }
    if (marks.isEmpty()) {
      marks.addAll(outbox.markUnacknowledged());
      markTimeMs = timeMs;
    }
  }

  boolean needsBlock() {
    return hasLostConnections && !isIsolated.getAsBoolean();
  }

  /** Returns the first inputs of a block that opens at {@code timeMs}. */
  List<Input> takeInputs(long timeMs) {
    advanceTime(timeMs);
    var inputs = new ArrayList<Input>();
    boolean isUncertain = timeMs < uncertaintyEndMs;
    boolean mayInputBeDown = isInputDown || isUncertain;
    if (stalledMs > 0 || restartsIdleTime || mayInputBeDown || hasLostConnections) {
      List<Integer> availableChains =
          binding.getEventTimeChains().stream()
              .filter(chain -> !isUncertain && !isChainDown(chain, timeMs))
              .toList();
      var stall =
          new Stall(
              stalledMs, restartsIdleTime, mayInputBeDown, availableChains, hasLostConnections);
      inputs.add(new Input.Stalled(stall));
    }
    stalledMs = 0;
    restartsIdleTime = false;
    hasLostConnections = false;
    capacityTimeMs = timeMs;
    return inputs;
  }

  private boolean isChainDown(int chain, long timeMs) {
    return timeMs < outageEndTimesMs.get(chain);
  }

  private void advanceTime(long timeMs) {
    if (timeMs - updateTimeMs > MAX_DETECTION_DELAY_MS) {
      uncertaintyEndMs = timeMs + MAX_WAIT_MS;
    }
    while (!marks.isEmpty() && marks.getFirst().isAcknowledged()) {
      marks.removeFirst();
    }
    long waitStartMs = marks.isEmpty() ? capacityTimeMs : Math.min(capacityTimeMs, markTimeMs);
    long stallStartMs = isInputDown ? 0 : waitStartMs + MAX_WAIT_MS;
    stalledMs += Math.max(0, timeMs - Math.max(updateTimeMs, stallStartMs));
    updateTimeMs = timeMs;
  }
}
