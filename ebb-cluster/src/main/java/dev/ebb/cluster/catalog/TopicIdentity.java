package dev.ebb.cluster.catalog;

import org.jspecify.annotations.Nullable;

/**
 * What tells a Kafka topic from others of its name. Null stands for an id that is unknown: brokers
 * before Kafka 2.8 have no topic ids, and releases before 0.6.0 stored no cluster id.
 */
public record TopicIdentity(@Nullable String clusterId, @Nullable String topicId) {
  /** The text form of the id of zeros, which a broker sends for a topic without one. */
  public static final String ZERO_TOPIC_ID = "AAAAAAAAAAAAAAAAAAAAAA";

  public TopicIdentity {
    topicId = ZERO_TOPIC_ID.equals(topicId) ? null : topicId;
  }

  /** Returns false if the known ids prove that {@code other} is another topic. */
  public boolean mayBe(TopicIdentity other) {
    return (topicId != null && other.topicId != null)
        ? topicId.equals(other.topicId)
        : !isInOtherClusterThan(other);
  }

  /** Returns whether the known ids prove that {@code other} is the same topic. */
  public boolean isProvenToBe(TopicIdentity other) {
    return mayBe(other)
        && ((topicId != null && other.topicId != null)
            || (clusterId != null && other.clusterId != null));
  }

  public boolean isInOtherClusterThan(TopicIdentity other) {
    return clusterId != null && other.clusterId != null && !clusterId.equals(other.clusterId);
  }

  /** Returns this identity with the ids that only {@code other} knows. */
  public TopicIdentity addIdsOf(TopicIdentity other) {
    return new TopicIdentity(
        clusterId == null ? other.clusterId : clusterId, topicId == null ? other.topicId : topicId);
  }
}
