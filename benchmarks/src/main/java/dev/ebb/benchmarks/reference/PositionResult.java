package dev.ebb.benchmarks.reference;

import dev.ebb.benchmarks.workload.Event;
import java.util.List;

/**
 * All effects of one position that do not depend on other trucks.
 *
 * @param alerts the emitted alerts in order, after suppression and without {@code low_score}
 */
public record PositionResult(
    Event.Position position, Event.Assignment assignment, List<Alert> alerts, Rollup contribution) {
  public static final int POINTS_PER_LEVEL = 100;
  private static final long MILLIS_PER_DAY = 86_400_000;

  /** The key under which the scoring stage sums points. */
  public record DriverDay(int driver, int day) {}

  public DriverDay getDriverDay() {
    return new DriverDay(assignment.driver(), (int) (position.timestamp() / MILLIS_PER_DAY));
  }

  public long getDigest() {
    return contribution.checksum();
  }

  /** Returns the alert that results if this position raises its driver's score to {@code level}. */
  public Alert createLowScoreAlert(int level) {
    return new Alert(
        Alert.Type.LOW_SCORE,
        assignment.depot(),
        position.truck(),
        assignment.driver(),
        position.seq(),
        position.timestamp(),
        getDigest(),
        0,
        getDriverDay().day(),
        level);
  }
}
