package dev.ebb.benchmarks.reference;

/** An alert without its depot's {@code number}. Fields that its type does not have are 0. */
public record Alert(
    Type type,
    int depot,
    int truck,
    int driver,
    long seq,
    long timestamp,
    long digest,
    int fence,
    int day,
    int level) {
  /** The alert types. The JSON name of each is its lower-case name. */
  public enum Type {
    FENCE_EXIT,
    FENCE_ENTER,
    OFF_ROUTE,
    HARSH_BRAKE,
    SPEEDING,
    LOW_SCORE
  }
}
