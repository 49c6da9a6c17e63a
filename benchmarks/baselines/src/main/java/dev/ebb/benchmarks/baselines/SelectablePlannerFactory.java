package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.Planner;
import dev.ebb.planner.control.PlannerFactory;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Lets a benchmark change the planner of a running cluster. The system property {@code
 * ebb.planner.selection} names the file that holds the {@link Selection}. The workers' reports are
 * appended to a file of that name plus {@code .csv}, and a recording to one with {@code .jsonl.gz}.
 */
public final class SelectablePlannerFactory implements PlannerFactory {
  private static final String FILE_PROPERTY = "ebb.planner.selection";

  private final Path selectionFile =
      Path.of(
          Objects.requireNonNull(System.getProperty(FILE_PROPERTY), FILE_PROPERTY + " is not set"));

  @Override
  public Planner createPlanner(Deployment deployment) {
    Planner planner =
        new TracingPlanner(
            new SelectablePlanner(deployment, () -> Selection.read(selectionFile)),
            Path.of(selectionFile + ".csv"));
    return Selection.isRecording(selectionFile)
        ? new RecordingPlanner(planner, deployment, Path.of(selectionFile + ".jsonl.gz"))
        : planner;
  }
}
