package dev.ebb.faults.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The violations in a history, with the first few of each promise, and its statistics. */
public final class Report {
  private static final int MAX_EXAMPLES = 8;

  private final Map<Promise, Integer> violationCounts = new EnumMap<>(Promise.class);
  private final List<String> examples = new ArrayList<>();
  private final List<String> statistics = new ArrayList<>();

  public Set<Promise> getViolatedPromises() {
    return violationCounts.keySet();
  }

  void addViolation(Promise promise, String description) {
    if (violationCounts.merge(promise, 1, Integer::sum) <= MAX_EXAMPLES) {
      examples.add(promise + ": " + description);
    }
  }

  void addStatistic(String line) {
    statistics.add(line);
  }

  @Override
  public String toString() {
    var lines = new ArrayList<>(statistics);
    lines.addAll(examples);
    lines.add(violationCounts.isEmpty() ? "PASS" : "FAIL " + violationCounts);
    return String.join("\n", lines);
  }
}
