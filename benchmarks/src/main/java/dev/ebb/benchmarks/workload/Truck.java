package dev.ebb.benchmarks.workload;

import java.util.SplittableRandom;
import java.util.function.Consumer;

/** The event stream of one truck. It depends only on the workload and the truck's id. */
public final class Truck {
  // The mean number of positions between two occurrences of each event.
  private static final int REASSIGNMENT_INTERVAL = 2_000;
  private static final int LEG_REWRITE_INTERVAL = 2_000;
  private static final int INVALID_RECORD_INTERVAL = 20_000;
  private static final int UNROUTED_INTERVAL = 2_000;
  private static final int DETOUR_INTERVAL = 800;
  private static final int HARSH_BRAKE_INTERVAL = 1_000;
  private static final int SPEED_CHANGE_INTERVAL = 100;

  private static final int MAX_DETOUR_POSITIONS = 8;
  private static final int DETOUR_OFFSET = 8_000;
  private static final int MAX_GPS_ERROR = 30;

  // Speeds are in tenths of km/h.
  private static final int MIN_CRUISE_SPEED = 550;
  private static final int MAX_CRUISE_SPEED = 980;
  private static final int MAX_SPEED_STEP = 40;
  private static final int MAX_SPEED_NOISE = 10;
  private static final int HARSH_BRAKE_STEP = 200;

  private final int id;
  private final Traffic traffic;
  private final Organization organization;
  private final SplittableRandom random;
  private final TruckClock clock;
  private final Route route;
  private final LegScan scan;
  private Event.Assignment assignment;
  private long seq;
  private long recordMillis;
  private long sendMillis;
  private int cruiseSpeed;
  private int speed;
  private int heading;
  private int scannedLegCount;
  private int remainingDetourPositions;

  Truck(
      int id,
      Seed seed,
      Traffic traffic,
      Organization organization,
      TruckClock clock,
      Route route,
      LegScan scan) {
    this.id = id;
    this.traffic = traffic;
    this.organization = organization;
    this.random = seed.createRandom();
    this.clock = clock;
    this.route = route;
    this.scan = scan;
    assignment = organization.createFirstAssignment(id, random);
    changeCourse();
    speed = cruiseSpeed;
    scheduleNextPosition(random.nextDouble());
  }

  /** Emits the first assignment and every leg. These precede all positions. */
  public void emitPreload(Consumer<Event> sink) {
    sink.accept(assignment);
    for (int leg = 0; leg < route.getLegCount(); leg++) {
      sink.accept(route.createLeg(leg, 0));
    }
  }

  /** Returns the scheduled send time of the next position, from the start of the load. */
  public long getSendMillis() {
    return sendMillis;
  }

  /** Emits the next position, and the other records that the truck sends with it. */
  public void emitNext(Consumer<Event> sink) {
    if (occursOnceIn(REASSIGNMENT_INTERVAL)) {
      assignment = organization.createNextAssignment(assignment, random);
      sink.accept(assignment);
    }
    if (occursOnceIn(LEG_REWRITE_INTERVAL)) {
      sink.accept(route.createLeg(random.nextInt(route.getLegCount()), seq + 1));
    }
    if (occursOnceIn(INVALID_RECORD_INTERVAL)) {
      sink.accept(InvalidValues.createEvent(id, seq, random));
    }
    if (scan.includesPosition(id, sendMillis) && scannedLegCount < route.getLegCount()) {
      scannedLegCount++;
      route.skipLeg();
    }
    Point point = advanceLocation();
    updateSpeed();
    int waypoint = route.getWaypoint();
    if (occursOnceIn(UNROUTED_INTERVAL)) {
      waypoint += route.getLegCount() * Event.Leg.WAYPOINT_COUNT;
    }
    long timestamp = Workload.START_TIMESTAMP + recordMillis;
    sink.accept(new Event.Position(id, seq++, timestamp, point, speed, heading, waypoint));
    scheduleNextPosition(0.5 + random.nextDouble());
  }

  private Point advanceLocation() {
    Point point = route.advance().translate(getNoise(MAX_GPS_ERROR), getNoise(MAX_GPS_ERROR));
    if (remainingDetourPositions > 0) {
      remainingDetourPositions--;
      return point.translate(DETOUR_OFFSET, 0);
    }
    if (occursOnceIn(DETOUR_INTERVAL)) {
      remainingDetourPositions = 1 + random.nextInt(MAX_DETOUR_POSITIONS);
    }
    return point;
  }

  private void updateSpeed() {
    if (occursOnceIn(SPEED_CHANGE_INTERVAL)) {
      changeCourse();
    }
    int step =
        occursOnceIn(HARSH_BRAKE_INTERVAL)
            ? -HARSH_BRAKE_STEP
            : Math.clamp(cruiseSpeed - speed, -MAX_SPEED_STEP, MAX_SPEED_STEP);
    speed = Math.max(0, speed + step + getNoise(MAX_SPEED_NOISE));
  }

  private void changeCourse() {
    cruiseSpeed = random.nextInt(MIN_CRUISE_SPEED, MAX_CRUISE_SPEED);
    heading = random.nextInt(360);
  }

  private void scheduleNextPosition(double intervals) {
    recordMillis = clock.advance(intervals);
    sendMillis = traffic.getSendMillis(id, recordMillis);
  }

  private boolean occursOnceIn(int interval) {
    return Math.unsignedMultiplyHigh(random.nextLong(), interval) == 0;
  }

  private int getNoise(int amplitude) {
    return (int) Math.unsignedMultiplyHigh(random.nextLong(), 2L * amplitude + 1) - amplitude;
  }
}
