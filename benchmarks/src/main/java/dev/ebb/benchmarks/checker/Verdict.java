package dev.ebb.benchmarks.checker;

import java.util.List;

/** The result of a verification. {@code examples} describes the first violations of each kind. */
public record Verdict(
    Totals expected, Totals received, long violationCount, List<String> examples) {
  public boolean isCorrect() {
    return violationCount == 0;
  }
}
