package dev.ebb.gateway.group;

import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A request of KIP-848. A null component has not changed since the member's previous request.
 *
 * @param topicPattern an empty string for none
 */
public record Heartbeat(
    MemberIdentity identity,
    int epoch,
    String clientId,
    String clientHost,
    @Nullable Integer rebalanceTimeoutMs,
    @Nullable List<String> topicNames,
    @Nullable String topicPattern,
    @Nullable PartitionAssignor assignor,
    @Nullable Set<TopicPartition> ownedPartitions) {}
