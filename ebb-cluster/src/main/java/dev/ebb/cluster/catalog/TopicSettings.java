package dev.ebb.cluster.catalog;

import dev.ebb.api.Pipeline;
import java.time.Duration;
import java.util.List;

/**
 * What an operator can change about a topic. The first applies to inputs, the others to outputs.
 *
 * @param allowsDuplicates whether producers without idempotence are accepted
 * @param retentionBytes per partition
 * @param deletesUnread whether retention also deletes what an active group has not read
 */
public record TopicSettings(
    String topic,
    boolean allowsDuplicates,
    long retentionMs,
    long retentionBytes,
    boolean deletesUnread) {
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);

  /** Returns the settings of {@code topic} among {@code changed}, or else the defaults. */
  public static TopicSettings find(String topic, List<TopicSettings> changed) {
    // A dead letter is the only copy of an acknowledged record.
    long retentionMs =
        topic.equals(Pipeline.DEAD_LETTER_TOPIC) ? UNLIMITED : DEFAULT_RETENTION.toMillis();
    return changed.stream()
        .filter(settings -> settings.topic().equals(topic))
        .findAny()
        .orElse(new TopicSettings(topic, false, retentionMs, UNLIMITED, false));
  }
}
