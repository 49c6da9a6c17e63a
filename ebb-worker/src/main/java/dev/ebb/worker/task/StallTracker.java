package dev.ebb.worker.task;

import dev.ebb.worker.format.Input;
import dev.ebb.worker.operator.Stall;
import dev.ebb.worker.output.Outbox;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Observes what a task's watermarks depend on, but its inputs do not show: when the cluster holds
 * records back, and when another task may have lost a watermark. The next block logs both.
 */
final class StallTracker {
  /** A longer wait for a tick, an acknowledgement or capacity is a stall from then on. */
  private static final long MAX_WAIT_MS = 500;

  /** A repetition costs a slice for each reading task, and routes change in bursts. */
  private static final long MIN_REPEAT_INTERVAL_MS = 5000;

  /**
   * The outage of an input is noticed late, so up to this much of it counts twice. A restart of the
   * idle time would instead let recurring outages keep all windows open.
   */
  private static final long MAX_DETECTION_DELAY_MS = 2000;

  private final Outbox outbox;
  private final ExecutorBinding binding;
  private final IntPredicate isInputAvailable;

  /** The slices that were unacknowledged at {@link #markTimeMs}. */
  private final ArrayDeque<Outbox.Mark> marks = new ArrayDeque<>();

  private long markTimeMs;
  private long updateTimeMs;

  /** When the task could last admit an input. It is 0 at first, as a move is a stall too. */
  private long capacityTimeMs;

  /** When all inputs with event times were last known to take records. */
  private long inputTimeMs;

  private long outageEndMs;
  private boolean isInputDown;
  private long stalledMs;
  private long repeatTimeMs;

  // Producers must find a new owner, and the previous one may have lost its log.
  private boolean restartsIdleTime = true;
  private boolean mustRepeatWatermarks = true;

  StallTracker(Outbox outbox, ExecutorBinding binding, IntPredicate isInputAvailable) {
    this.outbox = outbox;
    this.binding = binding;
    this.isInputAvailable = isInputAvailable;
  }

  void recordTick(long timeMs, boolean hasCapacity, boolean hasBlockedProducer) {
    if (binding.getEventTimeChains().stream().allMatch(isInputAvailable::test)) {
      inputTimeMs = timeMs;
    } else {
      outageEndMs = timeMs + Math.clamp(timeMs - inputTimeMs, 1, MAX_DETECTION_DELAY_MS);
    }
    isInputDown = timeMs < outageEndMs;
    advanceTime(timeMs);
    restartsIdleTime |= hasBlockedProducer;
    if (hasCapacity) {
      capacityTimeMs = timeMs;
    }
    if (marks.isEmpty()) {
      marks.addAll(outbox.markUnacknowledged());
      markTimeMs = timeMs;
    }
  }

  void requestWatermarkRepeat() {
    mustRepeatWatermarks = true;
  }

  boolean isRepeatDue(long timeMs) {
    return mustRepeatWatermarks && timeMs >= repeatTimeMs;
  }

  /** Returns the first inputs of a block that opens at {@code timeMs}. */
  List<Input> takeInputs(long timeMs) {
    advanceTime(timeMs);
    var inputs = new ArrayList<Input>();
    if (stalledMs > 0 || restartsIdleTime) {
      inputs.add(new Input.Stalled(new Stall(stalledMs, restartsIdleTime)));
    }
    if (isRepeatDue(timeMs)) {
      inputs.add(new Input.WatermarkRequest());
      mustRepeatWatermarks = false;
      repeatTimeMs = timeMs + MIN_REPEAT_INTERVAL_MS;
    }
    stalledMs = 0;
    restartsIdleTime = false;
    capacityTimeMs = timeMs;
    return inputs;
  }

  private void advanceTime(long timeMs) {
    while (!marks.isEmpty() && marks.getFirst().isAcknowledged()) {
      marks.removeFirst();
    }
    long waitStartMs = marks.isEmpty() ? capacityTimeMs : Math.min(capacityTimeMs, markTimeMs);
    long stallStartMs = isInputDown ? 0 : waitStartMs + MAX_WAIT_MS;
    stalledMs += Math.max(0, timeMs - Math.max(updateTimeMs, stallStartMs));
    updateTimeMs = timeMs;
  }
}
