package dev.ebb.cluster;

/** A node's identity across restarts, and its Kafka broker id. */
public record NodeId(int value) implements Comparable<NodeId> {
  @Override
  public int compareTo(NodeId other) {
    return Integer.compare(value, other.value);
  }

  @Override
  public String toString() {
    return "node-" + value;
  }
}
