package dev.ebb.examples.fleet.event;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/**
 * An alert that the alerting stage may still suppress.
 *
 * @param detail the fence id of a fence alert, the level of a low score, and otherwise 0
 */
public record Candidate(Type type, Incident incident, long detail) {
  public static final Codec<Candidate> CODEC = Codecs.ofRecord(Candidate.class, Digest.FIXED_WIDTH);

  public enum Type {
    FENCE_EXIT,
    FENCE_ENTER,
    OFF_ROUTE,
    HARSH_BRAKE,
    SPEEDING,
    LOW_SCORE
  }
}
