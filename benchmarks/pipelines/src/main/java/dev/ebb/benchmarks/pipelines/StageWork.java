package dev.ebb.benchmarks.pipelines;

import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stage;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A stage's artificial CPU cost, in rounds of a hash per item. It changes no output.
 *
 * <p>The parameter {@code work} sets the rounds per unit of a stage's weight. The stage {@code
 * step.stage} costs {@code step.factor} times as much for positions from {@code step.seconds} after
 * the start of the load.
 */
final class StageWork {
  /** The generator's first {@code ts}. */
  private static final long START_TIMESTAMP = Instant.parse("2025-12-31T23:59:30Z").toEpochMilli();

  private static final int DEFAULT_STEP_FACTOR = 3;

  private final long roundCount;
  private final long stepTimestamp;
  private final long roundCountAfterStep;

  /** A field, so that the JIT compiler cannot drop the computation. */
  private long hash = 1;

  StageWork(Parameters parameters, String stageName, int weight) {
    roundCount = (long) weight * parameters.getInt("work", 0);
    stepTimestamp = START_TIMESTAMP + 1_000L * parameters.getInt("step.seconds", 0);
    int stepFactor = parameters.getInt("step.factor", DEFAULT_STEP_FACTOR);
    boolean hasStep = parameters.getString("step.stage").filter(stageName::equals).isPresent();
    roundCountAfterStep = hasStep ? stepFactor * roundCount : roundCount;
  }

  /** Throws if {@code step.stage} names no stage of {@code pipeline}. */
  static void checkStepStage(Pipeline pipeline, Parameters parameters) {
    Optional<String> name = parameters.getString("step.stage");
    List<String> stageNames =
        pipeline.getStages().stream()
            .filter(stage -> stage.operation() instanceof Stage.KeyedProcess)
            .map(Stage::name)
            .toList();
    if (name.isPresent() && !stageNames.contains(name.get())) {
      throw new IllegalArgumentException(
          "parameter 'step.stage' must be one of %s, but is '%s'"
              .formatted(stageNames, name.get()));
    }
  }

  void runRounds(Item item) {
    long value = hash;
    for (long i = item.timestamp() < stepTimestamp ? roundCount : roundCountAfterStep; i > 0; i--) {
      value = (value ^ (value >>> 31)) * 0x9E3779B97F4A7C15L;
    }
    hash = value;
  }
}
