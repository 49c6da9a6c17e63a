package dev.ebb.cluster.control;

import dev.ebb.cluster.NodeId;

/** Says that Kafka clients are sent to {@code worker} for the topic or the group {@code name}. */
public record Referral(NodeId worker, Kind kind, String name) {
  /** What the clients have looked up. */
  public enum Kind {
    TOPIC,
    GROUP
  }
}
