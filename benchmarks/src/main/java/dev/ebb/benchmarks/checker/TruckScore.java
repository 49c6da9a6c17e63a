package dev.ebb.benchmarks.checker;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The points that one truck added to one driver's day, and the levels that it is said to have
 * raised.
 */
final class TruckScore {
  /** A received {@code low_score} alert, and this truck's points before and after its position. */
  record Raise(NumberedAlert numbered, long pointsBefore, long pointsAfter) {
    int getLevel() {
      return numbered.alert().level();
    }
  }

  private final List<Raise> raises = new ArrayList<>();
  private long points;

  /** Adds the truck's next position, with the {@code low_score} alert that names it, if any. */
  void addPosition(long positionPoints, @Nullable NumberedAlert lowScoreAlert) {
    if (lowScoreAlert != null) {
      raises.add(new Raise(lowScoreAlert, points, points + positionPoints));
    }
    points += positionPoints;
  }

  long getPoints() {
    return points;
  }

  /** Returns the raises in the truck's input order. */
  List<Raise> getRaises() {
    return raises;
  }
}
