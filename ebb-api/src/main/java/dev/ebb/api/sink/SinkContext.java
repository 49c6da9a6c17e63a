package dev.ebb.api.sink;

import java.util.Map;

/**
 * Identifies and configures a sink.
 *
 * @param clusterId offsets are valid only within one cluster, and a restore creates another
 * @param topic the output topic
 * @param target tells this sink from the topic's other sinks
 * @param properties may hold credentials
 */
public record SinkContext(
    String clusterId, String topic, String target, Map<String, String> properties) {
  /**
   * Returns the property {@code name}.
   *
   * @throws IllegalArgumentException if it is absent
   */
  public String getRequired(String name) {
    String value = properties.get(name);
    if (value == null) {
      throw new IllegalArgumentException("the property '" + name + "' is missing");
    }
    return value;
  }

  @Override
  public String toString() {
    return "SinkContext[" + topic + " to " + target + "]";
  }
}
