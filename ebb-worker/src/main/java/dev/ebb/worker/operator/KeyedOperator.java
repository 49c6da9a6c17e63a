package dev.ebb.worker.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.keyed.BatchKeys;
import dev.ebb.worker.keyed.StageState;
import dev.ebb.worker.keyed.TimerQueue;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Runs a {@link KeyedProcessFunction} on records and timers. */
final class KeyedOperator extends Operator implements KeyedContext<Object, Object> {
  private final KeyedProcessFunction<Object, Object, Object> function;
  private final Codec<Object> keyCodec;
  private final TaskStore store;
  private final BatchKeys keys;
  private final StageState state;
  private final TimerQueue timers;
  private int timerCountInBatch;

  KeyedOperator(ChainContext chain, Stage stage, Stage.KeyedProcess process) {
    super(chain, stage);
    function = process.function();
    keyCodec = Objects.requireNonNull(stage.keyType()).codec();
    store = chain.state.getStore();
    keys = chain.getKeys();
    state = new StageState(chain.state, stage.name(), keys);
    timers = new TimerQueue(chain.state, stage.name());
  }

  @Override
  void process(Object record, int keyIndex) {
    keys.select(keyIndex);
    function.process(record, this);
    if (chain.isSpeculative) {
      store.rollback();
    } else {
      store.commit();
    }
  }

  @Override
  void prepareBatch(RecordBatch batch) {
    try {
      boolean hasLargeValues = state.hasLargeValues();
      for (int index = 0; index < batch.size(); index++) {
        keys.select(batch.getKeyIndex(index));
        function.prefetchState(batch.getRecord(index), state);
        if (hasLargeValues) {
          state.prefetchLargeValues();
        }
      }
    } catch (Exception | AssertionError ignored) {
      // A hint must not change the outcome. If the record is at fault, its call fails too.
    }
    store.runPrefetches();
  }

  @Override
  long getWakeupTimeMs() {
    return timers.getEarliestDueTimeMs();
  }

  @Override
  boolean fireTimers(BooleanSupplier shouldYield) {
    while (timerCountInBatch < ChainExecutor.BATCH_SIZE) {
      TimerQueue.Timer timer = timers.findDue(chain.timeMs);
      if (timer == null) {
        break;
      }
      fireTimer(timer);
      timerCountInBatch++;
      if (shouldYield.getAsBoolean()) {
        return true;
      }
    }
    boolean hasFired = timerCountInBatch > 0;
    if (hasFired) {
      timerCountInBatch = 0;
      routeOutputs();
    }
    return hasFired;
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
    timers.add(new TimerQueue.Timer(keys.encodeCurrent(), timeMs), chain.timeMs);
  }

  @Override
  public void deleteTimer(long timeMs) {
    timers.remove(new TimerQueue.Timer(keys.encodeCurrent(), timeMs));
  }

  private void fireTimer(TimerQueue.Timer timer) {
    if (timerCountInBatch == 0) {
      keys.clear(); // Timers fire only when no record is left in the chain.
    }
    int keyIndex = keys.add(keyCodec.decode(new Decoder(timer.key())));
    keys.select(keyIndex);
    beginCall(keyIndex);
    try {
      runTimer(timer);
    } catch (StateUnavailableException e) {
      abortCall();
      throw e;
    }
    store.commit();
    finishCall();
  }

  private void runTimer(TimerQueue.Timer timer) {
    timers.remove(timer);
    try {
      function.onTimer(timer.timeMs(), this);
    } catch (Exception | AssertionError e) {
      abortCall();
      timers.remove(timer);
      var failed =
          new Message(Bytes.encodeUtf8(getKey().toString()), null)
              .withHeader("timer", Long.toString(timer.timeMs()));
      chain.sendDeadLetter(stage, failed, e, checksum);
    }
  }
}
