package dev.ebb.benchmarks.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The pipeline that a workload is for. All read {@code telemetry}. */
public enum PipelineKind {
  FLEET,
  REKEY,
  FAN_OUT;

  public static PipelineKind parse(String name) {
    return Arrays.stream(values())
        .filter(kind -> kind.toString().equalsIgnoreCase(name))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "expected one of %s, but got '%s'".formatted(List.of(values()), name)));
  }

  /** Returns whether the pipeline gets {@code event}. The synthetic ones get only positions. */
  public boolean accepts(Event event) {
    return this == FLEET || event instanceof Event.Position;
  }

  /** Returns the pipeline's name, as in {@code --pipeline}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
