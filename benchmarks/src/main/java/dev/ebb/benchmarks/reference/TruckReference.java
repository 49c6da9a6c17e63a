package dev.ebb.benchmarks.reference;

import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.Fence;
import dev.ebb.benchmarks.workload.Point;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pipeline for one truck. This includes suppression: the alerting stage keeps that state per
 * depot and truck, and receives a truck's candidates in input order.
 */
public final class TruckReference {
  private static final int DEFAULT_LIMIT = 105;
  private static final int OFF_ROUTE_METERS = 500;
  private static final int OFF_ROUTE_RUN_LENGTH = 3;
  private static final long SUPPRESSION_MILLIS = 60_000;

  private record SuppressionKey(int depot, Alert.Type type) {}

  private final FenceIndex fences;
  private final Int2ObjectMap<Event.Leg> legs = new Int2ObjectOpenHashMap<>();
  private final Map<SuppressionKey, Long> lastEmittedTimestamps = new HashMap<>();
  private Event.Assignment assignment;
  private Event.@Nullable Position previous;
  private long digest;
  private int previousFenceId;
  private long offRouteRunLength;

  public TruckReference(int truck, FenceIndex fences) {
    this.fences = fences;
    this.assignment = new Event.Assignment(truck, 0, 0, 0, DEFAULT_LIMIT);
  }

  public void applyAssignment(Event.Assignment newAssignment) {
    assignment = newAssignment;
  }

  public void applyLeg(Event.Leg leg) {
    legs.put(leg.leg(), leg);
  }

  public PositionResult applyPosition(Event.Position position) {
    var projection = new Projection(position.point());
    long meters = previous == null ? 0 : projection.getDistance(previous.point());
    boolean harsh = previous != null && isHarshBrake(previous, position);
    previous = position;
    digest = Long.rotateLeft((digest + position.seq() + 1) * 0x9E3779B97F4A7C15L, 29);

    Fence fence = fences.findFence(position.point());
    int limit = fence == null ? assignment.limit() : Math.min(assignment.limit(), fence.limit());
    boolean speeding = position.speed() > 10L * limit;

    Event.Leg leg = legs.get(position.waypoint() / Event.Leg.WAYPOINT_COUNT);
    long offMeters = leg == null ? 0 : getOffMeters(projection, leg, position.waypoint());
    boolean offRoute = offMeters > OFF_ROUTE_METERS;
    offRouteRunLength = offRoute ? offRouteRunLength + 1 : 0;

    var alerts = new ArrayList<Alert>();
    addFenceAlerts(position, fence == null ? 0 : fence.id(), alerts);
    if (offRouteRunLength == OFF_ROUTE_RUN_LENGTH) {
      alerts.add(createAlert(Alert.Type.OFF_ROUTE, position, 0));
    }
    if (harsh) {
      addUnlessSuppressed(Alert.Type.HARSH_BRAKE, position, alerts);
    }
    if (speeding) {
      addUnlessSuppressed(Alert.Type.SPEEDING, position, alerts);
    }

    int points = (speeding ? 1 : 0) + (harsh ? 10 : 0) + (offRoute ? 2 : 0);
    var key = new Rollup.Key(assignment.region(), position.timestamp() / 60_000);
    var contribution =
        new Rollup(key, 1, meters, offMeters, leg == null ? 1 : 0, points, alerts.size(), digest);
    return new PositionResult(position, assignment, alerts, contribution);
  }

  private static boolean isHarshBrake(Event.Position before, Event.Position after) {
    long elapsedMillis = after.timestamp() - before.timestamp();
    return elapsedMillis > 0 && elapsedMillis <= 2_000 && before.speed() - after.speed() >= 150;
  }

  private static long getOffMeters(Projection projection, Event.Leg leg, int waypoint) {
    int index = waypoint % Event.Leg.WAYPOINT_COUNT;
    int first = Math.max(1, index - 2);
    int last = Math.min(Event.Leg.WAYPOINT_COUNT - 1, index + 2);
    long offMeters = Long.MAX_VALUE;
    Point start = leg.waypoints().apply(first - 1);
    for (int i = first; i <= last; i++) {
      Point end = leg.waypoints().apply(i);
      offMeters = Math.min(offMeters, projection.getSegmentDistance(start, end));
      start = end;
    }
    return offMeters;
  }

  private void addFenceAlerts(Event.Position position, int fenceId, List<Alert> alerts) {
    if (fenceId == previousFenceId) {
      return;
    }
    if (previousFenceId != 0) {
      alerts.add(createAlert(Alert.Type.FENCE_EXIT, position, previousFenceId));
    }
    if (fenceId != 0) {
      alerts.add(createAlert(Alert.Type.FENCE_ENTER, position, fenceId));
    }
    previousFenceId = fenceId;
  }

  private void addUnlessSuppressed(Alert.Type type, Event.Position position, List<Alert> alerts) {
    var key = new SuppressionKey(assignment.depot(), type);
    Long lastTimestamp = lastEmittedTimestamps.get(key);
    long timestamp = position.timestamp();
    if (lastTimestamp == null
        || timestamp < lastTimestamp
        || timestamp - lastTimestamp >= SUPPRESSION_MILLIS) {
      lastEmittedTimestamps.put(key, timestamp);
      alerts.add(createAlert(type, position, 0));
    }
  }

  private Alert createAlert(Alert.Type type, Event.Position position, int fenceId) {
    return new Alert(
        type,
        assignment.depot(),
        position.truck(),
        assignment.driver(),
        position.seq(),
        position.timestamp(),
        digest,
        fenceId,
        0,
        0);
  }
}
