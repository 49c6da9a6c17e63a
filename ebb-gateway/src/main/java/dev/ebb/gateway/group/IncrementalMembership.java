package dev.ebb.gateway.group;

import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.jspecify.annotations.Nullable;

/**
 * The members of a {@link Group} that use KIP-848. Each heartbeat moves its member towards the
 * target assignment, and a partition is assigned only once its previous owner has released it.
 */
public final class IncrementalMembership implements Membership {
  /** The epoch of a static member that has left, and keeps its partitions for its successor. */
  static final int RESTARTING_EPOCH = ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH;

  private static final int LEAVING_EPOCH = ConsumerGroupHeartbeatRequest.LEAVE_GROUP_MEMBER_EPOCH;

  /** A member's silence is stored in these steps, or each move of the group would end it. */
  private static final Duration SILENCE_STEP = Duration.ofSeconds(5);

  /**
   * The answer to a heartbeat.
   *
   * @param assignment null if the member knows it
   */
  public record Answer(Errors error, int epoch, @Nullable Set<TopicPartition> assignment) {
    public Answer(Errors error) {
      this(error, 0, null);
    }
  }

  private final EventLoop loop;
  private final GroupWriter writer;
  private final Runnable onStoreFailed;
  private final Map<String, IncrementalMember> members = new LinkedHashMap<>();
  private final Map<TopicPartition, String> ownerIds = new HashMap<>();
  private final Map<String, Long> sessionDeadlinesNanos = new HashMap<>();
  private final Map<String, Long> revocationDeadlinesNanos = new HashMap<>();
  private final Map<TopicPartition, String> targetIds = new HashMap<>();

  /** The topics that the target is for, or null if the members have changed since. */
  private @Nullable List<TopicDescriptor> targetTopics;

  private int generationNumber;
  private int storedGenerationNumber;
  private List<Integer> storedRemainingSessionsMs;

  IncrementalMembership(
      EventLoop loop, GroupWriter writer, Generation generation, Runnable onStoreFailed) {
    this.loop = loop;
    this.writer = writer;
    this.onStoreFailed = onStoreFailed;
    generationNumber = generation.number();
    storedGenerationNumber = generationNumber;
    for (Generation.Member stored : generation.members()) {
      IncrementalMember member = IncrementalMember.fromStored(stored);
      putMember(member);
      sessionDeadlinesNanos.put(
          member.getId(),
          loop.getNanoTime()
              + TimeUnit.MILLISECONDS.toNanos(stored.subscription().sessionTimeoutMs()));
      member.assigned().forEach(partition -> targetIds.put(partition, member.getId()));
    }
    storedRemainingSessionsMs = listRemainingSessionsMs();
  }

  @Override
  public Group.State getState() {
    if (members.isEmpty()) {
      return Group.State.EMPTY;
    }
    return generationNumber == storedGenerationNumber && ownerIds.equals(targetIds)
        ? Group.State.STABLE
        : Group.State.RECONCILING;
  }

  @Override
  public Generation getGeneration() {
    return new Generation(
        generationNumber,
        ConsumerProtocol.PROTOCOL_TYPE,
        selectAssignor().getName(),
        members.values().stream()
            .map(member -> member.toStored(getRemainingSessionMs(member.getId())))
            .toList(),
        /* isIncremental= */ true);
  }

  /** Calls {@code callback} once all that the answer depends on is stored. */
  public void acceptHeartbeat(
      Heartbeat heartbeat, List<TopicDescriptor> topics, Consumer<Answer> callback) {
    Answer answer = applyHeartbeat(heartbeat, topics);
    if (generationNumber == storedGenerationNumber || answer.epoch() <= 0) {
      callback.accept(answer);
    } else {
      writer.storeOffsets(
          List.of(), error -> callback.accept(error == Errors.NONE ? answer : new Answer(error)));
    }
  }

  @Override
  public Errors acceptCommit(
      MemberIdentity identity, int generation, List<CommittedOffset> offsets) {
    IncrementalMember member = members.get(identity.memberId());
    if (member == null) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    return generation != member.epoch() ? Errors.STALE_MEMBER_EPOCH : Errors.NONE;
  }

  /**
   * The epoch does not change with the assignment, so the partitions' owners fence a late commit.
   */
  @Override
  public boolean hasOtherOwner(MemberIdentity identity, CommittedOffset offset) {
    String ownerId = ownerIds.get(new TopicPartition(offset.topic(), offset.partition()));
    return ownerId != null && !ownerId.equals(identity.memberId());
  }

  @Override
  public void applyTimeouts() {
    List<IncrementalMember> expired =
        members.values().stream()
            .filter(
                member ->
                    hasPassed(sessionDeadlinesNanos.get(member.getId()))
                        || hasPassed(revocationDeadlinesNanos.get(member.getId())))
            .toList();
    if (!expired.isEmpty()) {
      expired.forEach(this::removeMember);
      storeGeneration();
    } else if (generationNumber == storedGenerationNumber
        && !listRemainingSessionsMs().equals(storedRemainingSessionsMs)) {
      // The number stays, since no heartbeat need wait for this.
      storedRemainingSessionsMs = listRemainingSessionsMs();
      writer.storeGeneration(getGeneration(), _ -> {});
    }
  }

  private Answer applyHeartbeat(Heartbeat heartbeat, List<TopicDescriptor> topics) {
    IncrementalMember member = members.get(heartbeat.identity().memberId());
    IncrementalMember predecessor = findPredecessor(heartbeat.identity());
    if (heartbeat.epoch() == 0) {
      return predecessor != null && predecessor.epoch() != RESTARTING_EPOCH
          ? new Answer(Errors.UNRELEASED_INSTANCE_ID)
          : joinMember(heartbeat, member != null ? member : predecessor, topics);
    }
    if (member == null) {
      return new Answer(predecessor != null ? Errors.FENCED_INSTANCE_ID : Errors.UNKNOWN_MEMBER_ID);
    }
    if (heartbeat.epoch() == LEAVING_EPOCH || heartbeat.epoch() == RESTARTING_EPOCH) {
      if (heartbeat.epoch() == RESTARTING_EPOCH && member.identity().instanceId() != null) {
        putMember(member.withSuccessor(member.identity(), RESTARTING_EPOCH));
      } else {
        removeMember(member);
      }
      storeGeneration();
      return new Answer(Errors.NONE, heartbeat.epoch(), null);
    }
    return heartbeat.epoch() == member.epoch()
        ? reconcileMember(member, member, heartbeat, topics)
        : new Answer(Errors.FENCED_MEMBER_EPOCH);
  }

  /** A member that joins again has released its partitions, or has never learnt of them. */
  private Answer joinMember(
      Heartbeat join, @Nullable IncrementalMember previous, List<TopicDescriptor> topics) {
    int epoch = generationNumber + 1;
    IncrementalMember member =
        previous == null
            ? IncrementalMember.createNew(join, epoch)
            : previous.withSuccessor(join.identity(), epoch);
    return reconcileMember(previous, member, join, topics);
  }

  private Answer reconcileMember(
      @Nullable IncrementalMember previous,
      IncrementalMember member,
      Heartbeat heartbeat,
      List<TopicDescriptor> topics) {
    IncrementalMember subscribed = member.withSubscription(heartbeat);
    if (!subscribed.equals(previous)) {
      if (exceedsLimits(subscribed, previous)) {
        return new Answer(Errors.GROUP_MAX_SIZE_REACHED);
      }
      replaceMember(previous, subscribed);
    }
    updateTarget(topics);
    var assignment = new HashSet<TopicPartition>();
    targetIds.forEach(
        (partition, id) -> {
          if (id.equals(member.getId()) && ownerIds.getOrDefault(partition, id).equals(id)) {
            assignment.add(partition);
          }
        });
    IncrementalMember next = subscribed.withAssignment(assignment, heartbeat.ownedPartitions());
    putMember(next);
    if (!next.equals(previous)) {
      storeGeneration();
    }
    // After any failure, a client sends all fields, and may have missed an assignment.
    boolean isKnown =
        heartbeat.rebalanceTimeoutMs() == null && assignment.equals(member.assigned());
    return new Answer(Errors.NONE, next.epoch(), isKnown ? null : assignment);
  }

  private boolean exceedsLimits(IncrementalMember member, @Nullable IncrementalMember replaced) {
    // The other half is for the assignments.
    return (replaced == null && members.size() >= GroupMembers.MAX_COUNT)
        || getGeneration().estimateBytes() + member.toStored(0).subscription().estimateBytes()
            > CatalogChange.MAX_PART_BYTES / 2;
  }

  /** Returns another member with the instance id of {@code identity}. */
  private @Nullable IncrementalMember findPredecessor(MemberIdentity identity) {
    String instanceId = identity.instanceId();
    return instanceId == null
        ? null
        : members.values().stream()
            .filter(
                member ->
                    instanceId.equals(member.identity().instanceId())
                        && !member.getId().equals(identity.memberId()))
            .findAny()
            .orElse(null);
  }

  private void updateTarget(List<TopicDescriptor> topics) {
    if (topics.equals(targetTopics)) {
      return;
    }
    targetTopics = topics;
    var partitionCounts = new HashMap<String, Integer>();
    topics.forEach(topic -> partitionCounts.put(topic.name(), topic.partitionCount()));
    var subscribersByTopic = new TreeMap<String, List<String>>();
    members.values().stream()
        .sorted(
            Comparator.comparing(
                member ->
                    Objects.requireNonNullElse(member.identity().instanceId(), member.getId())))
        .forEach(
            member ->
                member
                    .listSubscribedTopics(topics)
                    .forEach(
                        topic ->
                            subscribersByTopic
                                .computeIfAbsent(topic, _ -> new ArrayList<>())
                                .add(member.getId())));
    Map<TopicPartition, String> target =
        selectAssignor().assignPartitions(partitionCounts, subscribersByTopic, targetIds);
    targetIds.clear();
    targetIds.putAll(target);
  }

  /**
   * A member that asks for ranges depends on them, whereas any balanced assignment suits the
   * others.
   */
  private PartitionAssignor selectAssignor() {
    return members.values().stream()
            .anyMatch(member -> member.assignor() == PartitionAssignor.RANGE)
        ? PartitionAssignor.RANGE
        : PartitionAssignor.UNIFORM;
  }

  private void replaceMember(@Nullable IncrementalMember previous, IncrementalMember member) {
    if (previous == null || !previous.hasSameSubscription(member)) {
      targetTopics = null;
    }
    if (previous != null && !previous.getId().equals(member.getId())) {
      removeMember(previous);
      targetIds.replaceAll((_, id) -> id.equals(previous.getId()) ? member.getId() : id);
    }
    putMember(member);
  }

  /** Also renews the member's session. */
  private void putMember(IncrementalMember member) {
    String id = member.getId();
    IncrementalMember previous = members.put(id, member);
    if (previous != null) {
      previous.owned().forEach(ownerIds::remove);
    }
    member.owned().forEach(partition -> ownerIds.put(partition, id));
    long nowNanos = loop.getNanoTime();
    sessionDeadlinesNanos.put(id, nowNanos + IncrementalMember.SESSION_TIMEOUT.toNanos());
    if (member.isRevoking()) {
      revocationDeadlinesNanos.putIfAbsent(
          id, nowNanos + TimeUnit.MILLISECONDS.toNanos(member.rebalanceTimeoutMs()));
    } else {
      revocationDeadlinesNanos.remove(id);
    }
  }

  private void removeMember(IncrementalMember member) {
    members.remove(member.getId());
    member.owned().forEach(ownerIds::remove);
    sessionDeadlinesNanos.remove(member.getId());
    revocationDeadlinesNanos.remove(member.getId());
    targetTopics = null;
  }

  private List<Integer> listRemainingSessionsMs() {
    return members.keySet().stream().map(this::getRemainingSessionMs).toList();
  }

  private int getRemainingSessionMs(String memberId) {
    long remainingNanos =
        Objects.requireNonNull(sessionDeadlinesNanos.get(memberId)) - loop.getNanoTime();
    long stepCount = Math.max(1, Math.ceilDiv(remainingNanos, SILENCE_STEP.toNanos()));
    return (int) (stepCount * SILENCE_STEP.toMillis());
  }

  private boolean hasPassed(@Nullable Long deadlineNanos) {
    return deadlineNanos != null && loop.getNanoTime() - deadlineNanos > 0;
  }

  private void storeGeneration() {
    int number = ++generationNumber;
    Generation generation = getGeneration();
    storedRemainingSessionsMs = listRemainingSessionsMs();
    if (generation.estimateBytes() > CatalogChange.MAX_PART_BYTES) {
      onStoreFailed.run();
      return;
    }
    writer.storeGeneration(
        generation,
        error -> {
          if (error == Errors.NONE) {
            storedGenerationNumber = number;
          } else {
            onStoreFailed.run();
          }
        });
  }
}
