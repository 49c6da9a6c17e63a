package dev.ebb.api;

import org.jspecify.annotations.Nullable;

/** A mistake in a pipeline's definition. The message names the stage or topic. */
public final class InvalidPipelineException extends IllegalArgumentException {
  public InvalidPipelineException(String message) {
    super(message);
  }

  InvalidPipelineException(Stage stage, String problem) {
    this((stage.isTopic() ? "topic '" : "stage '") + stage.name() + "' " + problem);
  }

  /** Rejects a null {@code argument}, which often is a constant that is not initialized yet. */
  static void requireArgument(String stageName, String parameterName, @Nullable Object argument) {
    if (argument == null) {
      throw new InvalidPipelineException(
          "the " + parameterName + " of '" + stageName + "' is null");
    }
  }
}
