package dev.ebb.worker.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.keyed.BatchKeys;
import dev.ebb.worker.keyed.StageState;
import dev.ebb.worker.keyed.StageTimers;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link KeyedProcessFunction} on records and timers. */
sealed class KeyedOperator extends Operator implements KeyedContext<Object, Object>
    permits EventTimeKeyedOperator {
  /** A block's outputs are held in memory, so periodic timers catch up only this far in one. */
  private static final int MAX_CATCH_UP_CALLS = 100_000;

  private final KeyedProcessFunction<Object, Object, Object> function;
  private final boolean hasHints;
  private final TaskStore store;
  private final BatchKeys keys;
  private final StageState state;
  private final StageTimers timers;
  private List<StageTimers.Wakeup> wakeups = List.of();
  private int nextWakeupIndex;
  private int prefetchIndex = -1;

  KeyedOperator(ChainContext chain, Stage stage, Stage.KeyedProcess process) {
    super(chain, stage);
    function = process.function();
    hasHints = overridesPrefetchState(function);
    Codec<Object> keyCodec = Objects.requireNonNull(stage.keyType()).codec();
    store = chain.state.getStore();
    keys = chain.getKeys();
    state = new StageState(chain.state, stage.name(), keys, Objects.requireNonNull(chain.expiry));
    timers = new StageTimers(chain.state, stage.name(), keys, keyCodec);
  }

  @Override
  void process(Object record, int keyIndex) {
    keys.select(keyIndex);
    function.process(record, this);
    if (chain.isSpeculative) {
      keys.rollback();
    } else {
      keys.commit();
    }
  }

  @Override
  void prepareBatch(RecordBatch batch) {
    try {
      state.prefetchRecentEntries(
          batch.size(), index -> keys.get(batch.getKeyIndex(index)).hashCode());
      boolean hasOwnEntries = state.hasOwnEntries();
      for (int index = 0; index < batch.size() && (hasHints || hasOwnEntries); index++) {
        keys.select(batch.getKeyIndex(index));
        prefetchIndex = index;
        function.prefetchState(batch.getRecord(index), state);
        if (hasOwnEntries) {
          state.prefetchOwnEntries();
        }
      }
    } catch (Exception | AssertionError | StackOverflowError ignored) {
      // A hint must not change the outcome. If the record is at fault, its call fails too.
    }
    prefetchIndex = -1;
    store.runPrefetches();
  }

  @Override
  public @Nullable Call describeCall() {
    if (nextWakeupIndex < wakeups.size()) {
      return Call.create(
          this, stage.name(), chain.formatKey(keys.get(nextWakeupIndex)), null, getCallPosition());
    }
    return prefetchIndex < 0 ? super.describeCall() : describeInput(prefetchIndex);
  }

  @Override
  long getWakeupTimeMs() {
    return timers.getEarliestDueTimeMs();
  }

  @Override
  boolean fireTimers(BooleanSupplier shouldYield) {
    try {
      if (wakeups.isEmpty() && !takeDueWakeups()) {
        return false;
      }
      chain.guard.enterSite(this);
      while (nextWakeupIndex < wakeups.size()) {
        try {
          fireNextTimer();
        } catch (StackOverflowError e) {
          chain.handleOverflow(this, e, this::fireNextTimer);
        }
        if (shouldYield.getAsBoolean()) {
          return true;
        }
      }
    } catch (StateUnavailableException e) {
      abortCall();
      throw e;
    }
    wakeups = List.of();
    routeOutputs();
    return true;
  }

  @Override
  public Object getKey() {
    return keys.getCurrent();
  }

  @Override
  public <V> ValueState<V> getState(ValueState.Descriptor<V> descriptor) {
    return state.getHandle(descriptor);
  }

  @Override
  public <M, V> MapState<M, V> getState(MapState.Descriptor<M, V> descriptor) {
    return state.getHandle(descriptor);
  }

  @Override
  public <V> ListState<V> getState(ListState.Descriptor<V> descriptor) {
    return state.getHandle(descriptor);
  }

  @Override
  public <M> BlobState<M> getState(BlobState.Descriptor<M> descriptor) {
    return state.getHandle(descriptor);
  }

  @Override
  public void setTimer(long timeMs) {
    timers.add(timeMs, getPassedTimeMs(timeMs));
  }

  @Override
  public void deleteTimer(long timeMs) {
    timers.remove(timeMs);
  }

  long getTimerClockMs() {
    return chain.timerClockMs;
  }

  /**
   * Returns the time after which a new timer for {@code timeMs} is due at the earliest. An overdue
   * timer's successor keeps its order in time. Any other timer in the past waits for the next
   * block.
   */
  long getPassedTimeMs(long timeMs) {
    return timeMs > chain.timerClockMs && getCallNumber() < MAX_CATCH_UP_CALLS
        ? chain.timerClockMs
        : chain.timeMs;
  }

  private static boolean overridesPrefetchState(KeyedProcessFunction<?, ?, ?> function) {
    return Arrays.stream(function.getClass().getMethods())
        .anyMatch(
            method ->
                method.getName().equals("prefetchState")
                    && method.getDeclaringClass() != KeyedProcessFunction.class);
  }

  private boolean takeDueWakeups() {
    List<StageTimers.Wakeup> due = timers.takeDueWakeups(getTimerClockMs());
    if (due.isEmpty()) {
      return false;
    }
    keys.commit();
    wakeups = due;
    nextWakeupIndex = 0;
    keys.clear(); // Timers fire only when no record is left in the chain.
    due.forEach(wakeup -> keys.add(wakeup.key()));
    return true;
  }

  private void fireNextTimer() {
    keys.select(nextWakeupIndex);
    OptionalLong timeMs = timers.takeTimer(wakeups.get(nextWakeupIndex));
    if (timeMs.isPresent()) {
      runTimer(timeMs.getAsLong());
    } else {
      nextWakeupIndex++;
    }
    keys.commit();
    finishCall();
  }

  private void runTimer(long timeMs) {
    beginCall(nextWakeupIndex, chain.getTimerPosition(stage, getKey(), timeMs));
    try {
      chain.checkCall(this);
      function.onTimer(timeMs, this);
    } catch (Exception | AssertionError e) {
      abortCall();
      keys.select(nextWakeupIndex);
      timers.remove(timeMs);
      var failed =
          new Message(Bytes.encodeUtf8(Objects.requireNonNull(chain.formatKey(getKey()))), null)
              .withHeader("timer", Long.toString(timeMs));
      chain.deadLetters.addMessage(stage, failed, e, checksum);
    }
  }
}
