package dev.ebb.api;

/** Like a {@link FlatMapFunction}, with a {@link Table}. The table is valid during one call. */
@FunctionalInterface
public interface LookupFunction<T, V, O> {
  void process(T record, V table, Context<O> context);
}
