package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.reference.PositionResult;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the {@code low_score} alerts of one driver and day.
 *
 * <p>The engine may interleave the driver's trucks in any way. Each level must still appear once,
 * at a position for which the points of the other trucks can make up the difference. For a driver
 * with one truck, that leaves exactly one position per level.
 */
final class ScoreVerifier {
  /** How far one truck must have progressed, given the levels that were verified so far. */
  private static final class Cursor {
    final TruckScore score;
    int raiseIndex;
    long minPoints;
    long minPointsOfOthers;

    Cursor(TruckScore score) {
      this.score = score;
    }

    TruckScore.@Nullable Raise peekRaise() {
      return raiseIndex < score.getRaises().size() ? score.getRaises().get(raiseIndex) : null;
    }

    /** Returns the most points that the truck can have added without passing its next raise. */
    long getMaxPoints() {
      TruckScore.Raise next = peekRaise();
      return next == null ? score.getPoints() : next.pointsBefore();
    }
  }

  private final PositionResult.DriverDay driverDay;
  private final List<Cursor> cursors;
  private final Int2LongMap lastNumberByDepot = new Int2LongOpenHashMap();
  private final Violations violations;

  ScoreVerifier(
      PositionResult.DriverDay driverDay, List<TruckScore> scores, Violations violations) {
    this.driverDay = driverDay;
    this.cursors = scores.stream().map(Cursor::new).toList();
    this.violations = violations;
  }

  long getLevelCount() {
    return cursors.stream().mapToLong(cursor -> cursor.score.getPoints()).sum()
        / PositionResult.POINTS_PER_LEVEL;
  }

  void verifyLevels() {
    long levelCount = getLevelCount();
    for (int level = 1; level <= levelCount; level++) {
      if (!verifyLevel(level)) {
        violations.add("missing or misordered low_score", "level " + level + " of " + driverDay);
        return;
      }
    }
    for (Cursor cursor : cursors) {
      TruckScore.Raise surplus = cursor.peekRaise();
      if (surplus != null) {
        violations.add("surplus low_score", surplus.numbered());
      }
    }
  }

  /** Returns whether {@code level} is the next raise of any truck. */
  private boolean verifyLevel(int level) {
    for (Cursor cursor : cursors) {
      TruckScore.Raise raise = cursor.peekRaise();
      if (raise != null && raise.getLevel() == level) {
        verifyRaise(cursor, raise);
        return true;
      }
    }
    return false;
  }

  private void verifyRaise(Cursor cursor, TruckScore.Raise raise) {
    long reachedByOthers = 0;
    long reachableByOthers = 0;
    for (Cursor other : cursors) {
      if (other != cursor) {
        reachedByOthers += other.minPoints;
        reachableByOthers += other.getMaxPoints();
      }
    }
    // The other trucks' points p must satisfy: pointsBefore + p < threshold <= pointsAfter + p.
    long threshold = (long) raise.getLevel() * PositionResult.POINTS_PER_LEVEL;
    long lowerBound =
        Math.max(
            threshold - raise.pointsAfter(), Math.max(reachedByOthers, cursor.minPointsOfOthers));
    long upperBound = Math.min(threshold - raise.pointsBefore() - 1, reachableByOthers);
    if (lowerBound > upperBound) {
      violations.add("low_score at a position that cannot raise it", raise.numbered());
    }
    cursor.raiseIndex++;
    cursor.minPoints = raise.pointsAfter();
    cursor.minPointsOfOthers = lowerBound;

    NumberedAlert numbered = raise.numbered();
    if (lastNumberByDepot.put(numbered.alert().depot(), numbered.number()) > numbered.number()) {
      violations.add("low_score before a lower level", numbered);
    }
  }
}
