package dev.ebb.gateway.group;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.group.Group.State;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The members of a {@link Group} that use the classic protocol, in which their leader assigns. */
public final class ClassicMembership implements Membership {
  private final EventLoop loop;
  private final GroupWriter writer;
  private final GroupMembers members = new GroupMembers();
  private State state;
  private long stateStartNanos;
  private int generationNumber;
  private String protocolType;
  private String protocolName;

  /** The last generation that was loaded, or passed to the writer. */
  private Generation storedGeneration;

  private boolean isStoringSuccessor;
  private boolean isClosed;

  ClassicMembership(EventLoop loop, GroupWriter writer, Generation generation) {
    this.loop = loop;
    this.writer = writer;
    generation.members().forEach(member -> members.add(new GroupMember(loop, member)));
    state = members.isEmpty() ? State.EMPTY : State.STABLE;
    generationNumber = generation.number();
    protocolType = generation.protocolType();
    protocolName = generation.protocolName();
    storedGeneration = generation;
  }

  @Override
  public State getState() {
    return state;
  }

  @Override
  public Generation getGeneration() {
    return new Generation(
        generationNumber,
        protocolType,
        protocolName,
        members.listAll().stream().map(GroupMember::getRecord).toList());
  }

  /**
   * Starts a rebalance, and responds to the leader once all members have joined it. The others wait
   * until the assignments are stored, since a client's timeout for a join covers a slow leader, and
   * that for a sync does not.
   */
  public void join(
      String memberId,
      String requestedType,
      Generation.Subscription subscription,
      Consumer<JoinGroupResponseData> callback) {
    GroupMember member = members.find(memberId, subscription.instanceId());
    Errors error = memberId.isEmpty() ? Errors.NONE : checkMember(member, memberId);
    if (error == Errors.NONE) {
      error =
          members.isEmpty() || protocolType.equals(requestedType)
              ? members.checkSubscription(subscription, member)
              : Errors.INCONSISTENT_GROUP_PROTOCOL;
    }
    if (error != Errors.NONE) {
      callback.accept(new JoinGroupResponseData().setErrorCode(error.code()).setMemberId(memberId));
      return;
    }
    if (member != null && memberId.isEmpty()) {
      removeMember(member, Errors.FENCED_INSTANCE_ID);
    }
    if (member == null || memberId.isEmpty()) {
      String id = new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong()).toString();
      member = new GroupMember(loop, new Generation.Member(id, subscription, Bytes.EMPTY));
      members.add(member);
    }
    protocolType = requestedType;
    startRebalance();
    member.beginJoin(subscription, callback);
    storeIfSuccessor(member);
    finishJoinIfComplete();
  }

  /** Responds with the member's assignment, once the leader's {@code assignments} are stored. */
  public void sync(
      MemberIdentity identity,
      int generation,
      Map<String, Bytes> assignments,
      Consumer<SyncGroupResponseData> callback) {
    Errors error = acceptHeartbeat(identity, generation);
    if (error != Errors.NONE) {
      callback.accept(new SyncGroupResponseData().setErrorCode(error.code()));
      return;
    }
    GroupMember member = Objects.requireNonNull(members.find(identity.memberId(), null));
    member.beginSync(callback);
    if (state == State.STABLE) {
      member.finishSync(Errors.NONE);
    } else if (member.equals(members.getLeader())) {
      storeAssignments(assignments);
    }
  }

  public Errors acceptHeartbeat(MemberIdentity identity, int generation) {
    Errors error = renewSession(identity, generation);
    return error == Errors.NONE && state == State.JOINING ? Errors.REBALANCE_IN_PROGRESS : error;
  }

  /** Removes a member, which an administrator may name by its instance id alone. */
  public Errors leave(MemberIdentity identity) {
    GroupMember member = members.find(identity.memberId(), identity.instanceId());
    if (member == null
        || !(identity.memberId().isEmpty() || identity.memberId().equals(member.getId()))) {
      return checkMember(member, identity.memberId());
    }
    removeMember(member, Errors.UNKNOWN_MEMBER_ID);
    startRebalance();
    finishJoinIfComplete();
    return Errors.NONE;
  }

  @Override
  public Errors acceptCommit(
      MemberIdentity identity, int generation, List<CommittedOffset> offsets) {
    Errors error = renewSession(identity, generation);
    return error == Errors.NONE && state == State.SYNCING ? Errors.REBALANCE_IN_PROGRESS : error;
  }

  @Override
  public void applyTimeouts() {
    boolean isOverdue =
        state != State.STABLE
            && loop.getNanoTime() - stateStartNanos > members.getRebalanceTimeoutNanos();
    List<GroupMember> expired =
        members.listAll().stream()
            .filter(member -> member.isExpired() || (isOverdue && !member.isWaiting()))
            .toList();
    if (!expired.isEmpty()) {
      expired.forEach(member -> removeMember(member, Errors.UNKNOWN_MEMBER_ID));
      startRebalance();
      finishJoinIfComplete();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    members.listAll().forEach(member -> member.failRequest(Errors.NOT_COORDINATOR));
  }

  private Errors renewSession(MemberIdentity identity, int generation) {
    GroupMember member = members.find(identity.memberId(), identity.instanceId());
    Errors error = checkMember(member, identity.memberId());
    if (member == null || error != Errors.NONE) {
      return error;
    }
    member.renewSession();
    return generation == generationNumber ? Errors.NONE : Errors.ILLEGAL_GENERATION;
  }

  private static Errors checkMember(@Nullable GroupMember member, String expectedId) {
    if (member == null) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    return member.getId().equals(expectedId) ? Errors.NONE : Errors.FENCED_INSTANCE_ID;
  }

  private void removeMember(GroupMember member, Errors error) {
    members.remove(member);
    member.failRequest(error);
  }

  /**
   * Gives the stored member with the same instance id the id of {@code member}, before its client
   * learns that. Another worker that loads the group would otherwise fence the wrong one.
   */
  private void storeIfSuccessor(GroupMember member) {
    String instanceId = member.getSubscription().instanceId();
    List<Generation.Member> updatedMembers =
        storedGeneration.members().stream()
            .map(
                each ->
                    instanceId != null && instanceId.equals(each.subscription().instanceId())
                        ? new Generation.Member(
                            member.getId(), each.subscription(), each.assignment())
                        : each)
            .toList();
    if (updatedMembers.equals(storedGeneration.members())) {
      return;
    }
    var updated =
        new Generation(
            storedGeneration.number(),
            storedGeneration.protocolType(),
            storedGeneration.protocolName(),
            updatedMembers);
    isStoringSuccessor = true;
    storeGeneration(
        updated,
        _ -> {
          if (!isClosed && updated.equals(storedGeneration)) {
            isStoringSuccessor = false;
            finishJoinIfComplete();
          }
        });
  }

  private void storeGeneration(Generation generation, Consumer<Errors> callback) {
    storedGeneration = generation;
    writer.storeGeneration(generation, callback);
  }

  private void startRebalance() {
    if (state != State.JOINING) {
      setState(State.JOINING);
      members.listAll().forEach(member -> member.finishSync(Errors.REBALANCE_IN_PROGRESS));
    }
  }

  private void finishJoinIfComplete() {
    if (isStoringSuccessor || !members.listAll().stream().allMatch(GroupMember::isWaiting)) {
      return;
    }
    generationNumber++;
    if (members.isEmpty()) {
      setState(State.EMPTY);
      protocolName = "";
      storeGeneration(getGeneration(), _ -> {});
      return;
    }
    setState(State.SYNCING);
    protocolName = members.selectProtocol();
    members
        .getLeader()
        .finishJoin(createJoinResponse().setMembers(members.describeSubscriptions(protocolName)));
  }

  private JoinGroupResponseData createJoinResponse() {
    return new JoinGroupResponseData()
        .setGenerationId(generationNumber)
        .setProtocolName(protocolName)
        .setLeader(members.getLeader().getId());
  }

  private void storeAssignments(Map<String, Bytes> assignments) {
    members
        .listAll()
        .forEach(
            member -> member.setAssignment(assignments.getOrDefault(member.getId(), Bytes.EMPTY)));
    Generation generation = getGeneration();
    if (generation.estimateBytes() > CatalogChange.MAX_PART_BYTES) {
      finishSync(generation, Errors.UNKNOWN_SERVER_ERROR);
    } else {
      storeGeneration(generation, error -> finishSync(generation, error));
    }
  }

  private void finishSync(Generation stored, Errors error) {
    if (state != State.SYNCING || !stored.equals(getGeneration())) {
      return;
    }
    members.listAll().forEach(member -> member.finishSync(error));
    setState(error == Errors.NONE ? State.STABLE : State.JOINING);
    for (GroupMember member : members.listAll()) {
      member.finishJoin(createJoinResponse().setErrorCode(error.code()));
    }
  }

  private void setState(State next) {
    state = next;
    stateStartNanos = loop.getNanoTime();
  }
}
