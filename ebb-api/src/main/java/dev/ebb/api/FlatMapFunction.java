package dev.ebb.api;

/** A stateless stage. If it throws, it emits nothing, and the record becomes a dead letter. */
@FunctionalInterface
public interface FlatMapFunction<I, O> {
  void process(I record, Context<O> context);
}
