package dev.ebb.examples.fleet;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.examples.fleet.event.Digest;
import dev.ebb.examples.fleet.event.Enriched;
import dev.ebb.examples.fleet.event.EnrichedPosition;
import dev.ebb.examples.fleet.event.LegUpdate;
import dev.ebb.examples.fleet.geo.Projection;
import dev.ebb.examples.fleet.telemetry.Assignment;
import dev.ebb.examples.fleet.telemetry.Telemetry;
import dev.ebb.examples.fleet.telemetry.Telemetry.Leg;
import dev.ebb.examples.fleet.telemetry.Telemetry.Position;
import dev.ebb.examples.fleet.telemetry.Telemetry.Reassignment;
import org.jspecify.annotations.Nullable;

/** Keyed by truck: joins each position with the truck's assignment and previous position. */
final class EnrichStage implements KeyedProcessFunction<Integer, Telemetry, Enriched> {
  private static final long HARSH_INTERVAL_MS = 2000;
  private static final int HARSH_SPEED_DROP = 150;

  /** One value, so that a position costs one read and one write. */
  private record Truck(Assignment assignment, @Nullable Fix previous, Digest digest) {}

  /** The part of a position that the next one is compared with. */
  private record Fix(long timestampMs, int lat, int lon, int speed) {}

  private static final ValueState.Descriptor<Truck> TRUCK =
      new ValueState.Descriptor<>(
          "truck",
          Codecs.ofRecord(Truck.class, Digest.FIXED_WIDTH),
          new Truck(Assignment.DEFAULT, null, Digest.INITIAL));

  private final Work work;

  EnrichStage(Work work) {
    this.work = work;
  }

  @Override
  public void process(Telemetry telemetry, KeyedContext<Integer, Enriched> context) {
    switch (telemetry) {
      case Position position -> context.emit(enrichPosition(position, context.getState(TRUCK)));
      case Reassignment change -> setAssignment(change.assignment(), context.getState(TRUCK));
      case Leg leg -> context.emit(new LegUpdate(leg));
    }
  }

  private EnrichedPosition enrichPosition(Position position, ValueState<Truck> state) {
    Truck truck = state.get();
    Fix previous = truck.previous();
    var current = new Fix(position.timestampMs(), position.lat(), position.lon(), position.speed());
    Digest digest = truck.digest().appendSeq(position.seq());
    state.set(new Truck(truck.assignment(), current, digest));
    work.runRounds();

    var projection = Projection.centerOn(position.lat(), position.lon());
    long meters = previous == null ? 0 : projection.measureDistance(previous.lat(), previous.lon());
    boolean isHarsh = previous != null && isHarshBrake(previous, current);
    return new EnrichedPosition(position, truck.assignment(), projection, meters, isHarsh, digest);
  }

  private static void setAssignment(Assignment assignment, ValueState<Truck> state) {
    Truck truck = state.get();
    if (!assignment.equals(truck.assignment())) {
      state.set(new Truck(assignment, truck.previous(), truck.digest()));
    }
  }

  private static boolean isHarshBrake(Fix previous, Fix current) {
    long intervalMs = current.timestampMs() - previous.timestampMs();
    return previous.speed() - current.speed() >= HARSH_SPEED_DROP
        && intervalMs > 0
        && intervalMs <= HARSH_INTERVAL_MS;
  }
}
