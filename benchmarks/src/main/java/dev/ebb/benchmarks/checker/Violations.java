package dev.ebb.benchmarks.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts differences from the specification, and keeps a few examples of each kind. */
final class Violations {
  private static final int MAX_EXAMPLES_PER_KIND = 3;

  private final Map<String, List<String>> examplesByKind = new TreeMap<>();
  private long count;

  void add(String kind, Object detail) {
    count++;
    addExample(kind, detail);
  }

  void addAll(Violations other) {
    count += other.count;
    other.examplesByKind.forEach(
        (kind, details) -> details.forEach(detail -> addExample(kind, detail)));
  }

  long getCount() {
    return count;
  }

  List<String> getExamples() {
    return examplesByKind.entrySet().stream()
        .flatMap(entry -> entry.getValue().stream().map(detail -> entry.getKey() + ": " + detail))
        .toList();
  }

  private void addExample(String kind, Object detail) {
    List<String> examples = examplesByKind.computeIfAbsent(kind, _ -> new ArrayList<>());
    if (examples.size() < MAX_EXAMPLES_PER_KIND) {
      examples.add(detail.toString());
    }
  }
}
