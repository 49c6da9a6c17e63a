package dev.ebb.examples.fleet.event;

/** A position with the ids of the fences that its truck has just left and entered. */
public record GeofencedPosition(
    EnrichedPosition enriched, int exitedFence, int enteredFence, boolean isSpeeding)
    implements Geofenced {
  public static final int NO_FENCE = 0;
}
