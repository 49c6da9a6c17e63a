package dev.ebb.testkit;

import dev.ebb.api.Context;
import dev.ebb.api.OutputTag;
import dev.ebb.api.codec.Codec;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Passes each emitted record through its codec. */
class CheckedContext implements Context<Object> {
  final String stageName;
  private final Context<Object> context;
  private final UnaryOperator<Object> outputCheck;

  CheckedContext(String stageName, Context<Object> context, UnaryOperator<Object> outputCheck) {
    this.stageName = stageName;
    this.context = context;
    this.outputCheck = outputCheck;
  }

  @Override
  public void emit(Object record) {
    context.emit(outputCheck.apply(Objects.requireNonNull(record, "the emitted record is null")));
  }

  @Override
  public <S> void emit(OutputTag<S> tag, S record) {
    context.emit(tag, checkCodec(tag.codec(), "side output", tag.name()).copyValue(record));
  }

  @Override
  public long getTimeMs() {
    return context.getTimeMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return context.getRandom();
  }

  @Override
  public void incrementCounter(String name, long amount) {
    context.incrementCounter(name, amount);
  }

  final <T> CheckedCodec<T> checkCodec(Codec<T> codec, String kind, String name) {
    return new CheckedCodec<>(codec, kind + " '" + name + "' of stage '" + stageName + "'");
  }
}
