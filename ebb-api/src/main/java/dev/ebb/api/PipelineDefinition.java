package dev.ebb.api;

/**
 * The entry point of a pipeline's jar, found by {@link java.util.ServiceLoader}.
 *
 * <p>Every worker calls {@link #define} with the same parameters. The functions that it creates are
 * shared by the worker's tasks and called from one thread, so their fields may hold constants and
 * scratch buffers, but never state. They must be deterministic, and must not modify a record that
 * they received or emitted: a recovery runs them again and expects the same outputs.
 */
public interface PipelineDefinition {
  /** Returns the name that {@code --pipeline} selects. */
  String getName();

  /** Adds the stages to the empty {@code pipeline}. */
  void define(Pipeline pipeline, Parameters parameters);
}
