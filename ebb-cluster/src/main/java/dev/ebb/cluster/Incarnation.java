package dev.ebb.cluster;

import java.util.HexFormat;

/**
 * One run of a node, which also names the log that it writes.
 *
 * @param token drawn at random at each start, so that nothing read from an old disk can repeat it
 */
public record Incarnation(NodeId node, long token) {
  @Override
  public String toString() {
    return node + "-" + HexFormat.of().toHexDigits(token);
  }
}
