package dev.ebb.examples.fleet;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.OutputTag;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.examples.fleet.event.Candidate;
import dev.ebb.examples.fleet.event.DriverSample;
import dev.ebb.examples.fleet.event.DriverSample.Penalty;
import dev.ebb.examples.fleet.event.Rollup;
import java.util.Objects;

/** Keyed by driver: totals each day's penalty points, and turns positions into contributions. */
final class ScoringStage implements KeyedProcessFunction<Integer, DriverSample, Rollup> {
  static final OutputTag<Candidate> CANDIDATES = new OutputTag<>("candidates", Candidate.CODEC);

  private static final int POINTS_PER_LEVEL = 100;
  private static final MapState.Descriptor<Long, Long> POINTS_BY_DAY =
      new MapState.Descriptor<>("points-by-day", Codecs.LONG, Codecs.LONG);

  private final Work work;

  ScoringStage(Work work) {
    this.work = work;
  }

  static int countPoints(boolean isSpeeding, boolean isHarsh, boolean isOffRoute) {
    return (isSpeeding ? 1 : 0) + (isHarsh ? 10 : 0) + (isOffRoute ? 2 : 0);
  }

  @Override
  public void process(DriverSample sample, KeyedContext<Integer, Rollup> context) {
    if (sample.penalty() != null) {
      addPenalty(sample.penalty(), context);
    }
    work.runRounds();
    context.emit(Rollup.ofSample(sample));
  }

  private static void addPenalty(Penalty penalty, KeyedContext<Integer, Rollup> context) {
    MapState<Long, Long> pointsByDay = context.getState(POINTS_BY_DAY);
    long day = penalty.incident().getDay();
    long previousTotal = Objects.requireNonNullElse(pointsByDay.get(day), 0L);
    long total = previousTotal + penalty.points();
    pointsByDay.put(day, total);

    long level = total / POINTS_PER_LEVEL;
    if (level > previousTotal / POINTS_PER_LEVEL) {
      context.emit(CANDIDATES, new Candidate(Candidate.Type.LOW_SCORE, penalty.incident(), level));
    }
  }
}
