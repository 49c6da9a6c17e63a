package dev.ebb.peers.common;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Stage;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What one stage's function sees of the engine. Keys are integers. */
final class StageContext implements KeyedContext<Object, Object> {

  private final Stage stage;
  private final StateCache cache;
  private final TimerQueue timers;
  private final boolean encodesRecords;
  private final boolean hasWindows;
  private final Map<String, Consumer<Object>> sideOutputs = new HashMap<>();
  private final Map<String, StateCache.Column<?>> columns = new HashMap<>();
  private @Nullable Consumer<Object> mainOutput;

  StageContext(Stage stage, StateCache cache, TimerQueue timers, boolean encodesRecords) {
    this.encodesRecords = encodesRecords;
    this.stage = stage;
    this.hasWindows = stage.findWindows() != null;
    this.cache = cache;
    this.timers = timers;
  }

  void addOutput(@Nullable OutputTag<?> tag, Consumer<Object> output) {
    if (tag == null) {
      mainOutput = mainOutput == null ? output : mainOutput.andThen(output);
    } else {
      sideOutputs.merge(tag.name(), output, Consumer::andThen);
    }
  }

  @Override
  public void emit(Object record) {
    if (mainOutput != null) {
      mainOutput.accept(record);
    }
  }

  @Override
  public <S> void emit(OutputTag<S> tag, S record) {
    Consumer<Object> output = sideOutputs.get(tag.name());
    if (output != null) {
      output.accept(record);
    }
  }

  @Override
  public long getTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long getWatermarkMs() {
    return timers.getTimeMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public Object getKey() {
    if (KeyType.INT.equals(stage.keyType())) {
      return (int) cache.getKey();
    }
    return cache.getKey();
  }

  @Override
  public <V> ValueState<V> getState(ValueState.Descriptor<V> descriptor) {
    // A boxed number is mostly a shared instance, which costs no cache miss.
    if (encodesRecords && descriptor.defaultValue() instanceof Record) {
      return getColumn(descriptor.name(), descriptor, EncodedValueColumn<V>::new);
    }
    return getColumn(descriptor.name(), descriptor, ValueColumn<V>::new);
  }

  @Override
  public <M, V> MapState<M, V> getState(MapState.Descriptor<M, V> descriptor) {
    if (hasWindows) {
      return getColumn(descriptor.name(), descriptor, SmallMapColumn<M, V>::new);
    }
    return getColumn(descriptor.name(), descriptor, MapColumn<M, V>::new);
  }

  @Override
  public <V> ListState<V> getState(ListState.Descriptor<V> descriptor) {
    return getColumn(descriptor.name(), descriptor, ListColumn<V>::new);
  }

  @Override
  public <M> BlobState<M> getState(BlobState.Descriptor<M> descriptor) {
    return getColumn(descriptor.name(), descriptor, BlobColumn<M>::new);
  }

  @Override
  public void setTimer(long timeMs) {
    timers.addTimer(createTimer(timeMs));
  }

  @Override
  public void deleteTimer(long timeMs) {
    timers.removeTimer(createTimer(timeMs));
  }

  private TimerQueue.Timer createTimer(long timeMs) {
    return new TimerQueue.Timer(timeMs, stage.index(), cache.getKey(), cache.getShard());
  }

  private interface ColumnFactory<D, C> {
    C createColumn(StateCache cache, String name, D descriptor);
  }

  @SuppressWarnings("unchecked") // A name has one type of state.
  private <D, C extends StateCache.Column<?>> C getColumn(
      String name, D descriptor, ColumnFactory<D, C> factory) {
    StateCache.Column<?> column = columns.get(name);
    if (column == null) {
      column = factory.createColumn(cache, stage.name() + "/" + name, descriptor);
      columns.put(name, column);
    }
    return (C) column;
  }
}
