package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.reference.PositionResult;
import dev.ebb.benchmarks.reference.Rollup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the reference derived from a set of trucks. Each thread fills its own, and they are merged.
 */
final class ExpectedOutput {
  final Map<Rollup.Key, Rollup> rollups = new HashMap<>();
  final Map<PositionResult.DriverDay, List<TruckScore>> scores = new HashMap<>();
  final List<Reject> rejects = new ArrayList<>();
  final Violations violations = new Violations();

  /** The number of received alerts that name these trucks. */
  long receivedAlertCount;

  void addRollup(Rollup rollup) {
    rollups.merge(rollup.key(), rollup, Rollup::plus);
  }

  void addScore(PositionResult.DriverDay driverDay, TruckScore score) {
    scores.computeIfAbsent(driverDay, _ -> new ArrayList<>(1)).add(score);
  }

  void addAll(ExpectedOutput other) {
    other.rollups.values().forEach(this::addRollup);
    other.scores.forEach((driverDay, list) -> list.forEach(score -> addScore(driverDay, score)));
    rejects.addAll(other.rejects);
    violations.addAll(other.violations);
    receivedAlertCount += other.receivedAlertCount;
  }
}
