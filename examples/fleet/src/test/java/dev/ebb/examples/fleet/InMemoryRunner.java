package dev.ebb.examples.fleet;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stage;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs a pipeline by direct calls on a manual clock. Records pass through their codecs. */
final class InMemoryRunner {
  private record StateKey(int stageIndex, Object key, String name) {}

  private final List<Stage> stages;
  private final Map<StateKey, Object> states = new HashMap<>();
  private final TreeMap<Long, Set<StageContext>> timers = new TreeMap<>();
  private final Map<String, List<Message>> outputs = new HashMap<>();
  private long nowMs;

  InMemoryRunner(PipelineDefinition definition, Parameters parameters) {
    var pipeline = new Pipeline();
    definition.define(pipeline, parameters);
    stages = pipeline.getStages();
  }

  void sendMessage(Message message) {
    new StageContext(this, stages.getFirst(), null).emit(message);
  }

  void advanceTime(Duration duration) {
    long endMs = nowMs + duration.toMillis();
    while (!timers.isEmpty() && timers.firstKey() <= endMs) {
      nowMs = timers.firstKey();
      for (StageContext context : timers.pollFirstEntry().getValue()) {
        ((Stage.KeyedProcess) context.stage.operation()).function().onTimer(nowMs, context);
      }
    }
    nowMs = endMs;
  }

  List<Message> getOutput(String topic) {
    return outputs.computeIfAbsent(topic, _ -> new ArrayList<>());
  }

  private void runStage(Stage stage, Object key, Object record) {
    var context = new StageContext(this, stage, key);
    switch (stage.operation()) {
      case Stage.FlatMap(var function) -> function.process(record, context);
      case Stage.KeyedProcess(var function) -> function.process(record, context);
      case Stage.EventTime _ -> context.emit(record);
      case Stage.AsyncMap _ -> throw new UnsupportedOperationException("mapAsync");
      case Stage.Lookup _ -> throw new UnsupportedOperationException("tables");
      case Stage.Sink(var formatter) -> getOutput(stage.name()).add(formatter.apply(record));
      case Stage.Source _, Stage.Combine _ -> context.emit(record);
    }
  }

  private record StageContext(InMemoryRunner runner, Stage stage, Object key)
      implements KeyedContext<Object, Object> {
    @Override
    public void emit(Object record) {
      emit(null, record);
    }

    @Override
    public <S> void emit(OutputTag<S> tag, S record) {
      for (Stage downstream : runner.stages) {
        for (Stage.Input input : downstream.inputs()) {
          if (input.upstreamIndex() == stage.index() && Objects.equals(input.tag(), tag)) {
            Object copy = input.codec().fromByteArray(input.codec().toByteArray(record));
            runner.runStage(
                downstream,
                input.keySelector() == null ? key : input.keySelector().apply(copy),
                copy);
          }
        }
      }
    }

    @Override
    public long getTimeMs() {
      return runner.nowMs;
    }

    @Override
    public RandomGenerator getRandom() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object getKey() {
      return key;
    }

    @Override
    public <V> ValueState<V> getState(ValueState.Descriptor<V> descriptor) {
      return findState(descriptor.name(), () -> new InMemoryState.Value<>(descriptor));
    }

    @Override
    public <M, V> MapState<M, V> getState(MapState.Descriptor<M, V> descriptor) {
      return findState(descriptor.name(), () -> new InMemoryState.Entries<>(new LinkedHashMap<>()));
    }

    @Override
    public <V> ListState<V> getState(ListState.Descriptor<V> descriptor) {
      return findState(descriptor.name(), () -> new InMemoryState.Elements<>(new ArrayList<>()));
    }

    @Override
    public <M> BlobState<M> getState(BlobState.Descriptor<M> descriptor) {
      return findState(descriptor.name(), () -> new InMemoryState.Blobs<>(new HashMap<>()));
    }

    @Override
    public void setTimer(long timeMs) {
      runner.timers.computeIfAbsent(timeMs, _ -> new LinkedHashSet<>()).add(this);
    }

    @Override
    public void deleteTimer(long timeMs) {
      throw new UnsupportedOperationException();
    }

    @SuppressWarnings("unchecked") // A name has one type of state.
    private <S> S findState(String name, Supplier<S> factory) {
      return (S)
          runner.states.computeIfAbsent(new StateKey(stage.index(), key, name), _ -> factory.get());
    }
  }
}
