package dev.ebb.gateway.group;

import com.google.re2j.Pattern;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A consumer that uses KIP-848. It is stored in the classic protocol's forms, so that tools can
 * describe it.
 *
 * @param epoch constant while it is a member
 * @param assigned the partitions that it may read
 * @param owned those, and the ones whose revocation it has not confirmed
 */
record IncrementalMember(
    MemberIdentity identity,
    int epoch,
    String clientId,
    String clientHost,
    int rebalanceTimeoutMs,
    List<String> topicNames,
    String topicPattern,
    PartitionAssignor assignor,
    Set<TopicPartition> assigned,
    Set<TopicPartition> owned) {
  /** Kafka's default for {@code group.consumer.session.timeout.ms}. Clients cannot set it. */
  static final Duration SESSION_TIMEOUT = Duration.ofSeconds(45);

  static IncrementalMember createNew(Heartbeat join, int epoch) {
    return new IncrementalMember(
        join.identity(),
        epoch,
        join.clientId(),
        join.clientHost(),
        0,
        List.of(),
        "",
        PartitionAssignor.UNIFORM,
        Set.of(),
        Set.of());
  }

  static IncrementalMember fromStored(Generation.Member stored) {
    Generation.Subscription client = stored.subscription();
    Generation.Assignor protocol = client.protocols().getFirst();
    Subscription subscription =
        ConsumerProtocol.deserializeSubscription(
            ByteBuffer.wrap(protocol.metadata().toByteArray()));
    Assignment assignment =
        ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(stored.assignment().toByteArray()));
    return new IncrementalMember(
        new MemberIdentity(stored.id(), client.instanceId()),
        subscription.generationId().orElse(IncrementalMembership.RESTARTING_EPOCH),
        client.clientId(),
        client.clientHost(),
        client.rebalanceTimeoutMs(),
        subscription.topics(),
        StandardCharsets.UTF_8.decode(subscription.userData()).toString(),
        PartitionAssignor.findByName(protocol.name()).orElseThrow(),
        Set.copyOf(assignment.partitions()),
        Set.copyOf(subscription.ownedPartitions()));
  }

  /** The stored session timeout is what remains of it for the next worker of the group. */
  Generation.Member toStored(int remainingSessionMs) {
    var subscription =
        new Subscription(
            topicNames,
            StandardCharsets.UTF_8.encode(topicPattern),
            sortPartitions(owned),
            epoch,
            Optional.empty());
    var protocol =
        new Generation.Assignor(
            assignor.getName(),
            Bytes.wrap(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription))));
    return new Generation.Member(
        getId(),
        new Generation.Subscription(
            identity.instanceId(),
            clientId,
            clientHost,
            remainingSessionMs,
            rebalanceTimeoutMs,
            List.of(protocol)),
        Bytes.wrap(
            Utils.toArray(
                ConsumerProtocol.serializeAssignment(new Assignment(sortPartitions(assigned))))));
  }

  String getId() {
    return identity.memberId();
  }

  boolean isRevoking() {
    return owned.size() > assigned.size();
  }

  boolean hasSameSubscription(IncrementalMember other) {
    return topicNames.equals(other.topicNames)
        && topicPattern.equals(other.topicPattern)
        && assignor == other.assignor;
  }

  /** A pattern matches no input topic, since those cannot be read. */
  List<String> listSubscribedTopics(List<TopicDescriptor> topics) {
    Pattern pattern = TopicPatterns.compilePattern(topicPattern);
    return topics.stream()
        .filter(
            topic ->
                topicNames.contains(topic.name())
                    || (!topic.isInput() && pattern.matches(topic.name())))
        .map(TopicDescriptor::name)
        .toList();
  }

  IncrementalMember withSubscription(Heartbeat heartbeat) {
    List<String> names = heartbeat.topicNames();
    return new IncrementalMember(
        identity,
        epoch,
        clientId,
        clientHost,
        Objects.requireNonNullElse(heartbeat.rebalanceTimeoutMs(), rebalanceTimeoutMs),
        names == null ? topicNames : names.stream().sorted().distinct().toList(),
        Objects.requireNonNullElse(heartbeat.topicPattern(), topicPattern),
        Objects.requireNonNullElse(heartbeat.assignor(), assignor),
        assigned,
        owned);
  }

  /**
   * Assigns {@code partitions}, and keeps the others owned until they are no longer {@code
   * reported}.
   */
  IncrementalMember withAssignment(
      Set<TopicPartition> partitions, @Nullable Set<TopicPartition> reported) {
    var nextOwned = new HashSet<>(owned);
    // A report precedes this response, so it confirms only an earlier revocation.
    if (reported != null) {
      nextOwned.removeIf(each -> !assigned.contains(each) && !reported.contains(each));
    }
    nextOwned.addAll(partitions);
    return new IncrementalMember(
        identity,
        epoch,
        clientId,
        clientHost,
        rebalanceTimeoutMs,
        topicNames,
        topicPattern,
        assignor,
        partitions,
        nextOwned);
  }

  /** Returns the member that holds this one's assignment after it has stopped reading. */
  IncrementalMember withSuccessor(MemberIdentity successor, int nextEpoch) {
    return new IncrementalMember(
        successor,
        nextEpoch,
        clientId,
        clientHost,
        rebalanceTimeoutMs,
        topicNames,
        topicPattern,
        assignor,
        assigned,
        assigned);
  }

  private static List<TopicPartition> sortPartitions(Collection<TopicPartition> partitions) {
    return partitions.stream()
        .sorted(
            Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition))
        .toList();
  }
}
