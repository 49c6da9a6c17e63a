package dev.ebb.examples.fleet;

import static dev.ebb.examples.fleet.event.GeofencedPosition.NO_FENCE;
import static dev.ebb.examples.fleet.geo.Projection.POINT_BYTES;

import dev.ebb.api.Context;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.OutputTag;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ValueState;
import dev.ebb.examples.fleet.event.Candidate;
import dev.ebb.examples.fleet.event.DriverSample;
import dev.ebb.examples.fleet.event.DriverSample.Penalty;
import dev.ebb.examples.fleet.event.EnrichedPosition;
import dev.ebb.examples.fleet.event.Geofenced;
import dev.ebb.examples.fleet.event.GeofencedPosition;
import dev.ebb.examples.fleet.event.LegUpdate;
import dev.ebb.examples.fleet.event.RollupKey;
import dev.ebb.examples.fleet.telemetry.Telemetry.Leg;

/** Keyed by truck: measures the distance from the route, and emits the truck's alert candidates. */
final class DeviationStage implements KeyedProcessFunction<Integer, Geofenced, DriverSample> {
  static final OutputTag<Candidate> CANDIDATES = new OutputTag<>("candidates", Candidate.CODEC);

  private static final int POINTS_BEHIND = 3;
  private static final int POINTS_AHEAD = 2;

  /** The next leg is preloaded within this many waypoints of a leg's end. */
  private static final int PRELOAD_DISTANCE = 8;

  private static final long MAX_ON_ROUTE_METERS = 500;
  private static final int ALERTING_RUN_LENGTH = 3;

  private static final BlobState.Descriptor<Integer> LEGS =
      new BlobState.Descriptor<>("legs", Codecs.INT);

  /** The count of consecutive positions off the route, up to {@link #ALERTING_RUN_LENGTH}. */
  private static final ValueState.Descriptor<Integer> RUN_LENGTH =
      new ValueState.Descriptor<>("run-length", Codecs.INT, 0);

  private final byte[] nearbyPoints = new byte[(POINTS_BEHIND + 1 + POINTS_AHEAD) * POINT_BYTES];
  private final Work work;

  DeviationStage(Work work) {
    this.work = work;
  }

  @Override
  public void process(Geofenced event, KeyedContext<Integer, DriverSample> context) {
    switch (event) {
      case GeofencedPosition geofenced -> processPosition(geofenced, context);
      case LegUpdate(Leg leg) ->
          context.getState(LEGS).put(leg.number(), leg.points().toByteArray());
    }
  }

  private void processPosition(
      GeofencedPosition geofenced, KeyedContext<Integer, DriverSample> context) {
    EnrichedPosition enriched = geofenced.enriched();
    long offMeters = measureDeviation(enriched, context.getState(LEGS));
    boolean isOffRoute = offMeters > MAX_ON_ROUTE_METERS;
    boolean raisesOffRoute = updateRunLength(isOffRoute, context.getState(RUN_LENGTH));
    work.runRounds();

    if (geofenced.exitedFence() != NO_FENCE) {
      emitCandidate(Candidate.Type.FENCE_EXIT, enriched, geofenced.exitedFence(), context);
    }
    if (geofenced.enteredFence() != NO_FENCE) {
      emitCandidate(Candidate.Type.FENCE_ENTER, enriched, geofenced.enteredFence(), context);
    }
    if (raisesOffRoute) {
      emitCandidate(Candidate.Type.OFF_ROUTE, enriched, 0, context);
    }
    if (enriched.isHarsh()) {
      emitCandidate(Candidate.Type.HARSH_BRAKE, enriched, 0, context);
    }
    if (geofenced.isSpeeding()) {
      emitCandidate(Candidate.Type.SPEEDING, enriched, 0, context);
    }

    int points = ScoringStage.countPoints(geofenced.isSpeeding(), enriched.isHarsh(), isOffRoute);
    context.emit(
        new DriverSample(
            enriched.assignment().driver(),
            RollupKey.ofTimestamp(
                enriched.assignment().region(), enriched.position().timestampMs()),
            enriched.meters(),
            offMeters,
            enriched.digest(),
            points == 0 ? null : new Penalty(points, enriched.toIncident())));
  }

  /** Reads only the points around the waypoint: at most 48 of the leg's 2,048 bytes. */
  private long measureDeviation(EnrichedPosition enriched, BlobState<Integer> legs) {
    int waypoint = enriched.position().waypoint();
    int legNumber = waypoint / Leg.POINT_COUNT;
    int firstIndex = findFirstPointIndex(waypoint);
    int lastIndex = Math.min(Leg.POINT_COUNT - 1, waypoint % Leg.POINT_COUNT + POINTS_AHEAD);
    int length = (lastIndex - firstIndex + 1) * POINT_BYTES;
    if (isNearEndOfLeg(waypoint)) {
      legs.preload(legNumber + 1);
    }
    if (legs.read(legNumber, firstIndex * POINT_BYTES, nearbyPoints, length) < 0) {
      return DriverSample.UNROUTED;
    }
    return enriched.projection().measureDistance(new Bytes(nearbyPoints, 0, length));
  }

  private static boolean isNearEndOfLeg(int waypoint) {
    return waypoint % Leg.POINT_COUNT >= Leg.POINT_COUNT - PRELOAD_DISTANCE;
  }

  private static int findFirstPointIndex(int waypoint) {
    return Math.max(0, waypoint % Leg.POINT_COUNT - POINTS_BEHIND);
  }

  /** Returns whether this position brings the run to {@link #ALERTING_RUN_LENGTH}. */
  private static boolean updateRunLength(boolean isOffRoute, ValueState<Integer> state) {
    int previousLength = state.get();
    int length = isOffRoute ? Math.min(previousLength + 1, ALERTING_RUN_LENGTH) : 0;
    if (length == previousLength) {
      return false;
    }
    state.set(length);
    return length == ALERTING_RUN_LENGTH;
  }

  private static void emitCandidate(
      Candidate.Type type, EnrichedPosition enriched, int detail, Context<?> context) {
    context.emit(CANDIDATES, new Candidate(type, enriched.toIncident(), detail));
  }
}
