package dev.ebb.connectors.kafka;

import dev.ebb.api.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;

/** How far a record's timestamp may be from the present, for a Kafka topic to accept it. */
record TimestampLimits(long maxBeforeMs, long maxAfterMs) {
  static final TimestampLimits NONE = new TimestampLimits(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Covers a record's time in flight, and the difference to the broker's clock. */
  private static final Duration MARGIN = Duration.ofMinutes(1);

  static TimestampLimits fetchLimits(Admin admin, String topic)
      throws IOException, InterruptedException {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      Config config =
          Objects.requireNonNull(
              admin.describeConfigs(List.of(resource)).all().get().get(resource));
      return new TimestampLimits(
          readLimit(config, "message.timestamp.before.max.ms"),
          readLimit(config, "message.timestamp.after.max.ms"));
    } catch (ExecutionException e) {
      throw new IOException(
          "cannot read the timestamp limits of topic '" + topic + "': " + e.getMessage(), e);
    }
  }

  /** Kafka's producer refuses any time before 1970. */
  boolean acceptsTimestamp(long timestampMs, long nowMs) {
    return timestampMs == Message.NO_TIMESTAMP
        || (timestampMs >= 0
            && nowMs - timestampMs <= maxBeforeMs
            && timestampMs - nowMs <= maxAfterMs);
  }

  private static long readLimit(Config config, String name) {
    // Kafka has one limit for both directions before 3.6, and honors both forms until 4.0.
    long limitMs = Long.MAX_VALUE;
    for (String each : List.of(name, "message.timestamp.difference.max.ms")) {
      ConfigEntry entry = config.get(each);
      if (entry != null) {
        limitMs = Math.min(limitMs, Long.parseLong(entry.value()));
      }
    }
    return limitMs - Math.min(MARGIN.toMillis(), limitMs / 2);
  }
}
