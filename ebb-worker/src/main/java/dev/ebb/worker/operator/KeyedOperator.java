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
import dev.ebb.worker.deploy.Edge;
import dev.ebb.worker.keyed.StageState;
import dev.ebb.worker.keyed.TimerQueue;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a {@link KeyedProcessFunction} on records and timers. */
final class KeyedOperator extends Operator implements KeyedContext<Object, Object> {
  private final KeyedProcessFunction<Object, Object, Object> function;
  private final Codec<Object> keyCodec;
  private final StageState state;
  private final TimerQueue timers;
  private @Nullable Object currentKey;

  KeyedOperator(ChainContext chain, Stage stage, Stage.KeyedProcess process) {
    super(chain, stage);
    function = process.function();
    keyCodec = Objects.requireNonNull(stage.keyType()).codec();
    state = new StageState(chain.state, stage.name(), keyCodec);
    timers = new TimerQueue(chain.state, stage.name());
  }

  @Override
  void process(@Nullable Object key, Object record) {
    setKey(Objects.requireNonNull(key));
    function.process(record, this);
  }

  @Override
  void prepareBatch(RecordQueue<Edge> batch) {
    try {
      for (int index = 0; index < batch.size(); index++) {
        state.setCurrentKey(Objects.requireNonNull(batch.getKey(index)));
        state.prefetchValues();
        function.prefetchState(batch.getRecord(index), state);
      }
    } catch (Exception | AssertionError ignored) {
      // A hint must not change the outcome. If the record is at fault, its call fails too.
    }
    chain.state.getStore().runPrefetches();
  }

  @Override
  long getWakeupTimeMs() {
    return timers.getEarliestDueTimeMs();
  }

  @Override
  boolean fireTimer() {
    TimerQueue.Timer timer = timers.findDue(chain.timeMs);
    if (timer == null) {
      return false;
    }
    try {
      runTimer(timer);
    } catch (StateUnavailableException e) {
      abortCall();
      throw e;
    }
    chain.state.getStore().commit();
    finishCall(currentKey);
    return true;
  }

  @Override
  public Object getKey() {
    return Objects.requireNonNull(currentKey);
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
    timers.add(new TimerQueue.Timer(state.getEncodedKey(), timeMs), chain.timeMs);
  }

  @Override
  public void deleteTimer(long timeMs) {
    timers.remove(new TimerQueue.Timer(state.getEncodedKey(), timeMs));
  }

  private void runTimer(TimerQueue.Timer timer) {
    setKey(keyCodec.decode(new Decoder(timer.key())));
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

  private void setKey(Object key) {
    currentKey = key;
    state.setCurrentKey(key);
  }
}
