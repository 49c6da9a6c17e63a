package dev.ebb.cluster.control;

/**
 * The bytes, in both directions, on connections that workers have opened to other nodes.
 *
 * @param crossZoneBytes the part of {@code totalBytes} between different zones
 */
public record PeerBytes(long totalBytes, long crossZoneBytes) {
  public PeerBytes add(PeerBytes other) {
    return new PeerBytes(totalBytes + other.totalBytes, crossZoneBytes + other.crossZoneBytes);
  }
}
