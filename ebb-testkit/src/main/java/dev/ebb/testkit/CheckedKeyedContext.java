package dev.ebb.testkit;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.Stage;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.ValueState;
import java.util.function.UnaryOperator;

/** Also checks the codec of each state value that is written. */
final class CheckedKeyedContext extends CheckedContext
    implements KeyedContext<Object, Object>, Stage.SendTimeContext {
  private final KeyedContext<Object, Object> context;

  CheckedKeyedContext(
      String stageName, KeyedContext<Object, Object> context, UnaryOperator<Object> outputCheck) {
    super(stageName, context, outputCheck);
    this.context = context;
  }

  @Override
  public Object getKey() {
    return context.getKey();
  }

  @Override
  public <V> ValueState<V> getState(ValueState.Descriptor<V> state) {
    return context.getState(
        new ValueState.Descriptor<>(
            state.name(),
            checkCodec(state.codec(), "state", state.name()),
            state.defaultValue(),
            state.ttl()));
  }

  @Override
  public <M, V> MapState<M, V> getState(MapState.Descriptor<M, V> state) {
    return context.getState(
        new MapState.Descriptor<>(
            state.name(),
            checkCodec(state.keyCodec(), "the keys in state", state.name()),
            checkCodec(state.valueCodec(), "state", state.name()),
            state.ttl()));
  }

  @Override
  public <M, V> SortedMapState<M, V> getState(SortedMapState.Descriptor<M, V> state) {
    return context.getState(
        new SortedMapState.Descriptor<>(
            state.name(),
            checkCodec(state.keyCodec(), "the keys in state", state.name()),
            checkCodec(state.valueCodec(), "state", state.name())));
  }

  @Override
  public <V> ListState<V> getState(ListState.Descriptor<V> state) {
    return context.getState(
        new ListState.Descriptor<>(
            state.name(), checkCodec(state.codec(), "state", state.name()), state.ttl()));
  }

  @Override
  public <M> BlobState<M> getState(BlobState.Descriptor<M> state) {
    return context.getState(
        new BlobState.Descriptor<>(
            state.name(),
            checkCodec(state.nameCodec(), "the names in state", state.name()),
            state.ttl()));
  }

  @Override
  public Stage.RecordTimes getRecordTimes() {
    return ((Stage.SendTimeContext) context).getRecordTimes();
  }

  @Override
  public long getConfirmedTimeMs() {
    return ((Stage.SendTimeContext) context).getConfirmedTimeMs();
  }

  @Override
  public boolean hasUsedMap(String stateName) {
    return ((Stage.SendTimeContext) context).hasUsedMap(stateName);
  }

  @Override
  public long getWatermarkMs() {
    return context.getWatermarkMs();
  }

  @Override
  public void setTimer(long timeMs) {
    context.setTimer(timeMs);
  }

  @Override
  public void deleteTimer(long timeMs) {
    context.deleteTimer(timeMs);
  }

  @Override
  public void setProcessingTimeTimer(long timeMs) {
    context.setProcessingTimeTimer(timeMs);
  }

  @Override
  public void deleteProcessingTimeTimer(long timeMs) {
    context.deleteProcessingTimeTimer(timeMs);
  }
}
