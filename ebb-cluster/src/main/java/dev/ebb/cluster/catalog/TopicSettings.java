package dev.ebb.cluster.catalog;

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

  /** Returns the settings of {@code topic} among {@code changed}, or else the defaults. */
  public static TopicSettings find(String topic, List<TopicSettings> changed) {
    return changed.stream()
        .filter(settings -> settings.topic().equals(topic))
        .findAny()
        .orElse(new TopicSettings(topic, false, Duration.ofDays(7).toMillis(), UNLIMITED, false));
  }
}
