package dev.ebb.api;

/** A function whose output is its input, or only wraps it. See {@link Stage#forwardsInput}. */
@FunctionalInterface
interface ForwardingFunction<I, O> extends SingleOutputFunction<I, O> {}
