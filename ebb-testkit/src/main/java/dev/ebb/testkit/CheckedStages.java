package dev.ebb.testkit;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Stage;
import dev.ebb.api.TableFunction;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.state.StatePrefetcher;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Wraps a pipeline's functions in checks of the contract that the engine relies on. */
final class CheckedStages {
  private final List<Stage> stages;
  private final boolean forwardsCopies;

  /**
   * Creates a wrapper whose stages emit decoded copies if {@code forwardsCopies}, and else the
   * originals. A test runs both ways, so it also fails for a loss that {@code equals} ignores.
   */
  CheckedStages(List<Stage> stages, boolean forwardsCopies) {
    this.stages = stages;
    this.forwardsCopies = forwardsCopies;
  }

  List<Stage> wrapStages() {
    return stages.stream()
        .map(
            stage ->
                new Stage(
                    stage.index(),
                    stage.name(),
                    wrapOperation(stage),
                    stage.inputs(),
                    wrapKeyType(stage),
                    stage.stopsOnException()))
        .toList();
  }

  private Stage.Operation wrapOperation(Stage stage) {
    UnaryOperator<Object> outputCheck = createOutputCheck(stage);
    return switch (stage.operation()) {
      case Stage.FlatMap(var function) ->
          new Stage.FlatMap(
              (record, context) ->
                  runWithoutModification(
                      stage,
                      record,
                      () ->
                          function.process(
                              record, new CheckedContext(stage.name(), context, outputCheck))));
      case Stage.Lookup(var function, var updates, var views) ->
          new Stage.Lookup(
              (record, table, context) ->
                  runWithoutModification(
                      stage,
                      record,
                      () ->
                          function.process(
                              record,
                              table,
                              new CheckedContext(stage.name(), context, outputCheck))),
              updates,
              views);
      case Stage.KeyedProcess(TableFunction(var valueSelector, var updateCodec)) ->
          new Stage.KeyedProcess(
              new TableFunction(
                  record -> {
                    var value = new AtomicReference<@Nullable Object>();
                    runWithoutModification(
                        stage, record, () -> value.set(valueSelector.apply(record)));
                    return value.get();
                  },
                  new CheckedCodec<>(updateCodec, "table '" + stage.name() + "'")));
      case Stage.AsyncMap(var function, var timeoutMs, var capacity, var codec) ->
          new Stage.AsyncMap(
              function,
              timeoutMs,
              capacity,
              new CheckedCodec<>(codec, "stage '" + stage.name() + "'"));
      case Stage.KeyedProcess(var function) ->
          new Stage.KeyedProcess(new CheckedFunction(stage, function, outputCheck));
      case Stage.Combine(var groupSelector, var merger, var maxDelay) ->
          new Stage.Combine(
              groupSelector,
              (left, right) -> outputCheck.apply(merger.apply(left, right)),
              maxDelay);
      default -> stage.operation();
    };
  }

  private static @Nullable KeyType<Object> wrapKeyType(Stage stage) {
    KeyType<Object> keyType = stage.keyType();
    return keyType == null
        ? null
        : new KeyType<>(
            new CheckedCodec<>(keyType.codec(), "the key of stage '" + stage.name() + "'"),
            keyType.textWriter());
  }

  private UnaryOperator<Object> createOutputCheck(Stage stage) {
    Optional<Stage.Input> reader =
        stages.stream()
            .flatMap(other -> other.inputs().stream())
            .filter(input -> input.upstreamIndex() == stage.index() && input.tag() == null)
            .findFirst();
    if (reader.isEmpty()) {
      return UnaryOperator.identity();
    }
    var codec = new CheckedCodec<>(reader.get().codec(), "stage '" + stage.name() + "'");
    return record -> {
      Object copy = codec.copyValue(record);
      return forwardsCopies ? copy : record;
    };
  }

  private static void runWithoutModification(Stage stage, Object record, Runnable call) {
    Codec<Object> codec = stage.inputs().getFirst().codec();
    byte[] original = codec.toByteArray(record);
    call.run();
    if (!Arrays.equals(original, codec.toByteArray(record))) {
      throw new ContractViolation(
          "stage '" + stage.name() + "' modified its input " + record, null);
    }
  }

  private record CheckedFunction(
      Stage stage,
      KeyedProcessFunction<Object, Object, Object> function,
      UnaryOperator<Object> outputCheck)
      implements KeyedProcessFunction<Object, Object, Object>,
          Stage.WindowProvider,
          Stage.TimingProvider,
          Stage.JoinProvider,
          Stage.SendTimeProvider {
    @Override
    public String describeTiming() {
      return stage.describeTiming();
    }

    @Override
    public boolean rejectsByRecordTime() {
      return stage.rejectsByRecordTime();
    }

    @Override
    public boolean storesInputs() {
      return stage.storesInputs();
    }

    @Override
    public boolean delaysOutputs() {
      return stage.delaysOutputs();
    }

    @Override
    public boolean emitsFromTimers() {
      return stage.emitsFromTimers();
    }

    @Override
    public boolean allowsLateness() {
      return stage.allowsLateness();
    }

    @Override
    public long getOutputDelayMs() {
      return stage.getOutputDelayMs();
    }

    @Override
    public long getComparedPeriodMs() {
      return stage.getComparedPeriodMs();
    }

    @Override
    public boolean isJoin() {
      return stage.isJoin();
    }

    @Override
    public @Nullable Windows windows() {
      return stage.findWindows();
    }

    @Override
    public void skipWindow(long endMs, KeyedContext<?, ?> context) {
      if (function instanceof Stage.WindowProvider provider) {
        provider.skipWindow(endMs, context);
      }
    }

    @Override
    public void process(Object record, KeyedContext<Object, Object> context) {
      runWithoutModification(stage, record, () -> function.process(record, wrapContext(context)));
    }

    @Override
    public void prefetchState(Object record, StatePrefetcher prefetcher) {
      function.prefetchState(record, prefetcher);
    }

    @Override
    public boolean usesEventTime() {
      return function.usesEventTime();
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Object, Object> context) {
      function.onTimer(timeMs, wrapContext(context));
    }

    @Override
    public void onProcessingTimeTimer(long timeMs, KeyedContext<Object, Object> context) {
      function.onProcessingTimeTimer(timeMs, wrapContext(context));
    }

    private KeyedContext<Object, Object> wrapContext(KeyedContext<Object, Object> context) {
      return new CheckedKeyedContext(stage.name(), context, outputCheck);
    }
  }
}
