package dev.ebb.benchmarks.workload;

import java.util.function.IntFunction;

/** One truck's closed route, and its progress along it. A leg is about 12 km between two stops. */
final class Route {
  private static final int POSITIONS_PER_WAYPOINT = 2;
  private static final int POSITIONS_PER_LEG = POSITIONS_PER_WAYPOINT * Event.Leg.WAYPOINT_COUNT;
  private static final int MAX_WAYPOINT_OFFSET = 150;

  /** A straight line with random offsets, which differ between versions of the leg. */
  private record Waypoints(Point start, Point end, Seed seed) implements IntFunction<Point> {
    @Override
    public Point apply(int index) {
      return start
          .interpolate(end, index, Event.Leg.WAYPOINT_COUNT)
          .translate(getOffset(2L * index), getOffset(2L * index + 1));
    }

    private int getOffset(long index) {
      return seed.derive(index).toInt(2 * MAX_WAYPOINT_OFFSET) - MAX_WAYPOINT_OFFSET;
    }
  }

  private final int truck;
  private final int legCount;
  private final Geography geography;
  private final Seed seed;

  /** The number of positions from the start of leg 0. */
  private int progress;

  private Point legStart;
  private Point legEnd;

  Route(int truck, int legCount, Geography geography, Seed seed) {
    this.truck = truck;
    this.legCount = legCount;
    this.geography = geography;
    this.seed = seed;
    progress = seed.derive("progress").toInt(legCount * POSITIONS_PER_LEG);
    updateStops();
  }

  int getLegCount() {
    return legCount;
  }

  Event.Leg createLeg(int leg, long version) {
    Seed versionSeed = seed.derive("waypoints").derive(leg).derive(version);
    return new Event.Leg(truck, leg, new Waypoints(getStop(leg), getStop(leg + 1), versionSeed));
  }

  /** Moves on by one position, and returns the new location. */
  Point advance() {
    progress = (progress + 1) % (legCount * POSITIONS_PER_LEG);
    int legProgress = progress % POSITIONS_PER_LEG;
    if (legProgress == 0) {
      updateStops();
    }
    return legStart.interpolate(legEnd, legProgress, POSITIONS_PER_LEG);
  }

  void skipLeg() {
    progress = (progress + POSITIONS_PER_LEG) % (legCount * POSITIONS_PER_LEG);
    updateStops();
  }

  int getWaypoint() {
    return progress / POSITIONS_PER_WAYPOINT;
  }

  private void updateStops() {
    legStart = getStop(getLegIndex());
    legEnd = getStop(getLegIndex() + 1);
  }

  private int getLegIndex() {
    return progress / POSITIONS_PER_LEG;
  }

  private Point getStop(int index) {
    // A route of one leg still needs two distinct stops.
    return geography.getStop(seed, index % Math.max(2, legCount));
  }
}
