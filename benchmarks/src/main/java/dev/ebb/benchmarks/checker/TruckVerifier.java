package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.reference.Alert;
import dev.ebb.benchmarks.reference.PositionResult;
import dev.ebb.benchmarks.reference.TruckReference;
import dev.ebb.benchmarks.workload.Event;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs one truck's input through the reference, and matches the result with its received alerts.
 */
final class TruckVerifier {
  private final TruckReference reference;
  private final ExpectedOutput expected;
  private final Map<Integer, Deque<Alert>> unmatchedByDepot = new HashMap<>();
  private final Long2ObjectMap<NumberedAlert> unmatchedLowScoresByDigest =
      new Long2ObjectOpenHashMap<>();
  private final Map<PositionResult.DriverDay, TruckScore> scores = new HashMap<>();

  /** After the first difference, the truck's later alerts would all differ too. */
  private boolean hasDiverged;

  TruckVerifier(TruckReference reference, List<NumberedAlert> received, ExpectedOutput expected) {
    this.reference = reference;
    this.expected = expected;
    expected.receivedAlertCount += received.size();
    for (NumberedAlert numbered : received) {
      Alert alert = numbered.alert();
      if (alert.type() != Alert.Type.LOW_SCORE) {
        getUnmatchedAlerts(alert.depot()).add(alert);
      } else if (unmatchedLowScoresByDigest.put(alert.digest(), numbered) != null) {
        expected.violations.add("second low_score for one position", numbered);
      }
    }
  }

  void applyEvent(Event event) {
    switch (event) {
      case Event.Position position -> matchResult(reference.applyPosition(position));
      case Event.Assignment assignment -> reference.applyAssignment(assignment);
      case Event.Leg leg -> reference.applyLeg(leg);
      case Event.Invalid invalid ->
          expected.rejects.add(new Reject(Integer.toString(invalid.truck()), invalid.value()));
    }
  }

  /** Reports the received alerts that the input did not explain. */
  void finishInput() {
    scores.forEach(expected::addScore);
    for (Deque<Alert> alerts : unmatchedByDepot.values()) {
      alerts.forEach(alert -> reportDivergence("surplus alert", alert));
    }
    for (NumberedAlert numbered : unmatchedLowScoresByDigest.values()) {
      reportDivergence("low_score without a position that has points", numbered);
    }
  }

  private void matchResult(PositionResult result) {
    expected.addRollup(result.contribution());
    for (Alert alert : result.alerts()) {
      Alert received = getUnmatchedAlerts(alert.depot()).poll();
      if (received == null) {
        reportDivergence("missing alert", alert);
      } else {
        compareAlerts(alert, received);
      }
    }
    long points = result.contribution().points();
    if (points > 0) {
      NumberedAlert lowScore = unmatchedLowScoresByDigest.remove(result.getDigest());
      if (lowScore != null) {
        compareAlerts(result.createLowScoreAlert(lowScore.alert().level()), lowScore.alert());
      }
      scores
          .computeIfAbsent(result.getDriverDay(), _ -> new TruckScore())
          .addPosition(points, lowScore);
    }
  }

  private void compareAlerts(Alert expectedAlert, Alert received) {
    if (!expectedAlert.equals(received)) {
      reportDivergence("wrong alert", "expected " + expectedAlert + ", but got " + received);
    }
  }

  private Deque<Alert> getUnmatchedAlerts(int depot) {
    return unmatchedByDepot.computeIfAbsent(depot, _ -> new ArrayDeque<>());
  }

  private void reportDivergence(String kind, Object detail) {
    if (!hasDiverged) {
      hasDiverged = true;
      expected.violations.add(kind, detail);
    }
  }
}
