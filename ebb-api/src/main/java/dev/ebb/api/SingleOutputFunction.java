package dev.ebb.api;

/** A function that is known to have no side outputs, so that a read of one can be rejected. */
@FunctionalInterface
interface SingleOutputFunction<I, O> extends FlatMapFunction<I, O> {}
