package dev.ebb.examples.fleet;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.examples.fleet.event.Rollup;
import java.time.Duration;
import java.util.Objects;

/** Keyed by region: sums contributions into a row per minute, and emits changed rows on a timer. */
final class RollupStage implements KeyedProcessFunction<Integer, Rollup, Rollup> {
  static final long EMIT_DELAY_MS = 250;
  private static final long RETENTION_MS = Duration.ofHours(24).toMillis();

  private record Row(Rollup totals, long changeTimeMs, boolean isEmitted) {}

  private record ExpiryCheck(long minute, long timeMs) {}

  private static final MapState.Descriptor<Long, Row> ROWS_BY_MINUTE =
      new MapState.Descriptor<>("rows", Codecs.LONG, Codecs.ofRecord(Row.class));
  private static final ListState.Descriptor<Long> CHANGED_MINUTES =
      new ListState.Descriptor<>("changed-minutes", Codecs.LONG);

  /** One check per row, in order of time, so that only the first needs a timer. */
  private static final ListState.Descriptor<ExpiryCheck> EXPIRY_CHECKS =
      new ListState.Descriptor<>("expiry-checks", Codecs.ofRecord(ExpiryCheck.class));

  private final Work work;

  RollupStage(Work work) {
    this.work = work;
  }

  @Override
  public void process(Rollup contribution, KeyedContext<Integer, Rollup> context) {
    work.runRounds();
    long nowMs = context.getTimeMs();
    long minute = contribution.key().minute();
    MapState<Long, Row> rows = context.getState(ROWS_BY_MINUTE);
    Row row = rows.get(minute);
    Rollup totals = row == null ? contribution : row.totals().plus(contribution);
    rows.put(minute, new Row(totals, nowMs, /* isEmitted= */ false));

    if (row == null) {
      context.getState(EXPIRY_CHECKS).add(new ExpiryCheck(minute, nowMs + RETENTION_MS));
    }
    if (row == null || row.isEmitted()) {
      ListState<Long> changedMinutes = context.getState(CHANGED_MINUTES);
      if (changedMinutes.size() == 0) {
        context.setTimer(nowMs + EMIT_DELAY_MS);
      }
      changedMinutes.add(minute);
    }
  }

  @Override
  public void onTimer(long timeMs, KeyedContext<Integer, Rollup> context) {
    emitChangedRows(context);
    expireRows(context);
  }

  private static void emitChangedRows(KeyedContext<Integer, Rollup> context) {
    MapState<Long, Row> rows = context.getState(ROWS_BY_MINUTE);
    ListState<Long> changedMinutes = context.getState(CHANGED_MINUTES);
    for (long minute : changedMinutes.getAll()) {
      Row row = Objects.requireNonNull(rows.get(minute));
      context.emit(row.totals());
      rows.put(minute, new Row(row.totals(), row.changeTimeMs(), /* isEmitted= */ true));
    }
    changedMinutes.clear();
  }

  /** A row that changed too recently is checked again one retention period later. */
  private static void expireRows(KeyedContext<Integer, Rollup> context) {
    long nowMs = context.getTimeMs();
    MapState<Long, Row> rows = context.getState(ROWS_BY_MINUTE);
    ListState<ExpiryCheck> checks = context.getState(EXPIRY_CHECKS);
    while (checks.size() > 0 && checks.get(0).timeMs() <= nowMs) {
      long minute = checks.removeFirst().minute();
      if (nowMs - Objects.requireNonNull(rows.get(minute)).changeTimeMs() >= RETENTION_MS) {
        rows.remove(minute);
      } else {
        checks.add(new ExpiryCheck(minute, nowMs + RETENTION_MS));
      }
    }
    if (checks.size() > 0) {
      context.setTimer(checks.get(0).timeMs());
    }
  }
}
