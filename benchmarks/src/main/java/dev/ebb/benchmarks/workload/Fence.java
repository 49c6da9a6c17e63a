package dev.ebb.benchmarks.workload;

import java.util.List;

/** A geofence with a speed limit in km/h. The last point of {@code ring} equals its first. */
public record Fence(int id, int limit, List<Point> ring) {}
