package dev.ebb.examples.fleet;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.OutputTag;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.examples.fleet.event.Alert;
import dev.ebb.examples.fleet.event.Candidate;
import dev.ebb.examples.fleet.event.Incident;
import dev.ebb.examples.fleet.event.Rollup;
import org.jspecify.annotations.Nullable;

/** Keyed by depot: suppresses repeated candidates, and numbers the others. */
final class AlertingStage implements KeyedProcessFunction<Integer, Candidate, Alert> {
  static final OutputTag<Rollup> CONTRIBUTIONS = new OutputTag<>("contributions", Rollup.CODEC);

  private static final long SUPPRESSION_MS = 60_000;

  private record SuppressionKey(int truck, Candidate.Type type) {}

  private static final MapState.Descriptor<SuppressionKey, Long> LAST_TIMESTAMPS =
      new MapState.Descriptor<>(
          "last-timestamps", Codecs.ofRecord(SuppressionKey.class), Codecs.LONG);
  private static final ValueState.Descriptor<Long> ALERT_COUNT =
      new ValueState.Descriptor<>("alert-count", Codecs.LONG, 0L);

  private final Work work;

  AlertingStage(Work work) {
    this.work = work;
  }

  @Override
  public void process(Candidate candidate, KeyedContext<Integer, Alert> context) {
    work.runRounds();
    Incident incident = candidate.incident();
    if (isSuppressible(candidate)) {
      MapState<SuppressionKey, Long> lastTimestamps = context.getState(LAST_TIMESTAMPS);
      var key = new SuppressionKey(incident.truck(), candidate.type());
      if (isSuppressed(incident.timestampMs(), lastTimestamps.get(key))) {
        return;
      }
      lastTimestamps.put(key, incident.timestampMs());
    }

    ValueState<Long> alertCount = context.getState(ALERT_COUNT);
    long number = alertCount.get() + 1;
    alertCount.set(number);
    context.emit(new Alert(number, candidate));
    if (candidate.type() != Candidate.Type.LOW_SCORE) {
      context.emit(CONTRIBUTIONS, Rollup.ofAlert(incident));
    }
  }

  private static boolean isSuppressible(Candidate candidate) {
    return candidate.type() == Candidate.Type.SPEEDING
        || candidate.type() == Candidate.Type.HARSH_BRAKE;
  }

  private static boolean isSuppressed(long timestampMs, @Nullable Long lastTimestampMs) {
    return lastTimestampMs != null
        && timestampMs >= lastTimestampMs
        && timestampMs - lastTimestampMs < SUPPRESSION_MS;
  }
}
