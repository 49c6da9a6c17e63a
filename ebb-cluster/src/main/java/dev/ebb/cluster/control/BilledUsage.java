package dev.ebb.cluster.control;

/**
 * What a cloud charges for besides machines.
 *
 * @param objectWrites the requests that S3 prices as writes, which include listings
 * @param crossZoneBytes the bytes between nodes in different zones
 */
public record BilledUsage(
    long objectReads, long objectWrites, long objectDeletes, long crossZoneBytes) {
  public static final BilledUsage ZERO = new BilledUsage(0, 0, 0, 0);

  public BilledUsage add(BilledUsage other) {
    return new BilledUsage(
        objectReads + other.objectReads,
        objectWrites + other.objectWrites,
        objectDeletes + other.objectDeletes,
        crossZoneBytes + other.crossZoneBytes);
  }
}
