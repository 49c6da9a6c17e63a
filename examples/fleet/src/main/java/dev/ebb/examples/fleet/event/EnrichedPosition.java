package dev.ebb.examples.fleet.event;

import dev.ebb.examples.fleet.geo.Projection;
import dev.ebb.examples.fleet.telemetry.Assignment;
import dev.ebb.examples.fleet.telemetry.Telemetry;

/**
 * A position with its truck's context.
 *
 * @param meters the distance from the previous position
 */
public record EnrichedPosition(
    Telemetry.Position position,
    Assignment assignment,
    Projection projection,
    long meters,
    boolean isHarsh,
    Digest digest)
    implements Enriched {

  public Incident toIncident() {
    return new Incident(
        position.truck(),
        assignment.driver(),
        assignment.depot(),
        assignment.region(),
        position.seq(),
        position.timestampMs(),
        digest);
  }
}
