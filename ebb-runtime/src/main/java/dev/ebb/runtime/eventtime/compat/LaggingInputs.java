package dev.ebb.runtime.eventtime.compat;

import dev.ebb.runtime.watermark.Watermark;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The old partitions that lagged at a change of the shard count, and whose records may now arrive
 * among current ones. A record advances the latest input for which it is in order, so no input is
 * taken to be further than it is.
 *
 * @param inputs the earliest first
 * @param leadingTimeMs the event time of the partitions that do not lag
 */
record LaggingInputs(List<Input> inputs, long leadingTimeMs) {
  static final LaggingInputs NONE = new LaggingInputs(List.of(), 0);

  /**
   * One old partition, until it has caught up or is idle.
   *
   * @param isAwaited whether this new partition holds the watermark for it
   */
  record Input(long timeMs, boolean isAwaited, IdleTimer idleTimer) {}

  LaggingInputs addBatch(LongList timesMs, long disorderMs, long nowMs) {
    if (inputs.isEmpty()) {
      return this;
    }
    var updated = new ArrayList<>(inputs);
    updated.removeIf(input -> input.timeMs >= leadingTimeMs - disorderMs);
    long leadingMs = leadingTimeMs;
    for (long timeMs : timesMs.toLongArray()) {
      leadingMs = Math.max(leadingMs, timeMs);
      long nextMs = leadingMs;
      for (int index = updated.size() - 1; index >= 0 && timeMs < nextMs - disorderMs; index--) {
        long previousMs = updated.get(index).timeMs;
        long advancedMs = Math.max(previousMs, timeMs);
        // After one more such step, its records would count for the next input.
        if (2 * advancedMs - previousMs >= nextMs - disorderMs && timeMs > previousMs) {
          updated.remove(index);
          if (index < updated.size()) {
            updated.set(index, new Input(nextMs, /* isAwaited= */ true, IdleTimer.start(nowMs)));
          }
        } else if (timeMs > previousMs) {
          updated.set(index, new Input(advancedMs, /* isAwaited= */ true, IdleTimer.start(nowMs)));
        }
        nextMs = previousMs;
      }
    }
    return new LaggingInputs(updated, leadingMs);
  }

  LaggingInputs updateTimers(UnaryOperator<IdleTimer> update, long idleTimeoutMs) {
    return inputs.isEmpty()
        ? NONE
        : new LaggingInputs(
            inputs.stream()
                .map(
                    input ->
                        new Input(input.timeMs, input.isAwaited, update.apply(input.idleTimer)))
                .filter(input -> !input.idleTimer.hasExpired(idleTimeoutMs))
                .toList(),
            leadingTimeMs);
  }

  Watermark limitWatermark(Watermark own, long disorderMs) {
    for (Input input : inputs) {
      if (input.isAwaited && !own.isIdle()) {
        return new Watermark(
            Math.clamp(input.timeMs - disorderMs, 0, own.timeMs()),
            /* isIdle= */ false,
            own.isSkewed(),
            own.confirmedTimeMs());
      }
    }
    return own;
  }
}
