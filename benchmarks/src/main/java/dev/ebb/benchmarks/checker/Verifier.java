package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.reference.FenceIndex;
import dev.ebb.benchmarks.reference.PositionResult;
import dev.ebb.benchmarks.reference.Rollup;
import dev.ebb.benchmarks.reference.TruckReference;
import dev.ebb.benchmarks.workload.Input;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares a complete output with the reference. It replays the input on all cores, truck by truck.
 */
final class Verifier {
  private Verifier() {}

  static Verdict verifyOutput(Input input, Outputs.Snapshot received) {
    ExpectedOutput expected = verifyTrucks(input, received.alerts());
    Violations violations = expected.violations;
    violations.addAll(received.violations());
    if (expected.receivedAlertCount != received.alerts().size()) {
      violations.add(
          "alerts for unknown trucks", received.alerts().size() - expected.receivedAlertCount);
    }
    long lowScoreCount = verifyScores(expected.scores, violations);
    verifyRollups(expected.rollups, received.rollups(), violations);
    verifyRejects(expected.rejects, received.rejects(), violations);

    long positionCount = expected.rollups.values().stream().mapToLong(Rollup::positions).sum();
    long rollupAlertCount = expected.rollups.values().stream().mapToLong(Rollup::alerts).sum();
    var totals =
        new Totals(
            rollupAlertCount + lowScoreCount,
            expected.rejects.size(),
            positionCount,
            rollupAlertCount);
    return new Verdict(totals, received.totals(), violations.getCount(), violations.getExamples());
  }

  private static ExpectedOutput verifyTrucks(Input input, AlertLog alerts) {
    var fences = new FenceIndex(input.getFences());
    return input
        .getTruckIds()
        .parallel()
        .collect(
            ExpectedOutput::new,
            (expected, truck) -> {
              var verifier =
                  new TruckVerifier(
                      new TruckReference(truck, fences), alerts.getAlerts(truck), expected);
              input.replayTruck(truck, verifier::applyEvent);
              verifier.finishInput();
            },
            ExpectedOutput::addAll);
  }

  /** Returns the expected number of {@code low_score} alerts. */
  private static long verifyScores(
      Map<PositionResult.DriverDay, List<TruckScore>> scores, Violations violations) {
    long levelCount = 0;
    for (var entry : scores.entrySet()) {
      var verifier = new ScoreVerifier(entry.getKey(), entry.getValue(), violations);
      verifier.verifyLevels();
      levelCount += verifier.getLevelCount();
    }
    return levelCount;
  }

  private static void verifyRollups(
      Map<Rollup.Key, Rollup> expected, Map<Rollup.Key, Rollup> received, Violations violations) {
    for (Rollup row : expected.values()) {
      Rollup receivedRow = received.get(row.key());
      if (receivedRow == null) {
        violations.add("missing rollup", row);
      } else if (!receivedRow.equals(row)) {
        violations.add("wrong rollup", "expected " + row + ", but got " + receivedRow);
      }
    }
    for (Rollup row : received.values()) {
      if (!expected.containsKey(row.key())) {
        violations.add("surplus rollup", row);
      }
    }
  }

  private static void verifyRejects(
      List<Reject> expected, List<Reject> received, Violations violations) {
    var surplusCounts = new HashMap<Reject, Integer>();
    received.forEach(reject -> surplusCounts.merge(reject, 1, Integer::sum));
    expected.forEach(reject -> surplusCounts.merge(reject, -1, Integer::sum));
    surplusCounts.forEach(
        (reject, count) -> {
          if (count != 0) {
            violations.add(count > 0 ? "surplus reject" : "missing reject", reject);
          }
        });
  }
}
