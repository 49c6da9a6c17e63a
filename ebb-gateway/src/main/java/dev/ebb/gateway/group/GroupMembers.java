package dev.ebb.gateway.group;

import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.Generation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A group's members in the order in which they joined. The first is the leader. */
final class GroupMembers {
  /** The leader's SyncGroup request has two strings for each, and a request at most 1,024. */
  static final int MAX_COUNT = 500;

  private final LinkedHashMap<String, GroupMember> members = new LinkedHashMap<>();

  void add(GroupMember member) {
    members.put(member.getId(), member);
  }

  void remove(GroupMember member) {
    members.remove(member.getId());
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  List<GroupMember> listAll() {
    return List.copyOf(members.values());
  }

  GroupMember getLeader() {
    return members.firstEntry().getValue();
  }

  /** Returns the member with {@code instanceId} if that is set, else the one with {@code id}. */
  @Nullable GroupMember find(String id, @Nullable String instanceId) {
    return instanceId == null
        ? members.get(id)
        : members.values().stream()
            .filter(member -> instanceId.equals(member.getSubscription().instanceId()))
            .findAny()
            .orElse(null);
  }

  /** Returns whether {@code subscription} can be added, in the place of {@code replaced}. */
  Errors checkSubscription(Generation.Subscription subscription, @Nullable GroupMember replaced) {
    var subscriptions = new ArrayList<>(List.of(subscription));
    members.values().stream()
        .filter(member -> !member.equals(replaced))
        .forEach(member -> subscriptions.add(member.getSubscription()));
    // The other half is for the assignments.
    if (subscriptions.size() > MAX_COUNT
        || subscriptions.stream().mapToInt(Generation.Subscription::estimateBytes).sum()
            > CatalogChange.MAX_PART_BYTES / 2) {
      return Errors.GROUP_MAX_SIZE_REACHED;
    }
    return findCommonProtocol(subscriptions).isEmpty()
        ? Errors.INCONSISTENT_GROUP_PROTOCOL
        : Errors.NONE;
  }

  String selectProtocol() {
    return findCommonProtocol(members.values().stream().map(GroupMember::getSubscription).toList())
        .orElseThrow();
  }

  /** Returns what the leader needs in order to compute the assignments. */
  List<JoinGroupResponseMember> describeSubscriptions(String protocolName) {
    return members.values().stream()
        .map(
            member ->
                new JoinGroupResponseMember()
                    .setMemberId(member.getId())
                    .setGroupInstanceId(member.getSubscription().instanceId())
                    .setMetadata(
                        Objects.requireNonNull(member.getSubscription().findMetadata(protocolName))
                            .toByteArray()))
        .toList();
  }

  long getRebalanceTimeoutNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        members.values().stream()
            .mapToInt(member -> member.getSubscription().rebalanceTimeoutMs())
            .max()
            .orElse(0));
  }

  /** Returns the first subscription's most preferred assignor among those that all have. */
  private static Optional<String> findCommonProtocol(List<Generation.Subscription> subscriptions) {
    return subscriptions.getFirst().protocols().stream()
        .map(Generation.Assignor::name)
        .filter(name -> subscriptions.stream().allMatch(other -> other.findMetadata(name) != null))
        .findFirst();
  }
}
