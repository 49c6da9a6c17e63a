package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the members of a real Raft group. */
class RatisMembershipTest {
  private RatisGroup group;

  /** Commits so much that a new member needs a snapshot. */
  @BeforeEach
  void startGroup(@TempDir Path directory) throws IOException {
    group = new RatisGroup(directory);
    group.startStoppedPeers();
    group.commitThrough(40, 100_000);
    group.waitForAllPeers(40);
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  @Test
  void survivesTwoFailuresAfterGrowingToFive() throws IOException {
    addMember();
    addMember();

    group.stopPeer(group.waitForLeader().node);
    group.stopPeer(group.peers.keySet().iterator().next());

    group.commitThrough(41, 8);
    group.waitForAllPeers(41);
  }

  @Test
  void rebootsWithoutAMemberThatWasReplacedWhileItWasDown() throws IOException {
    NodeId lost = group.listFollowers().getFirst();
    group.stopPeer(lost);
    addMember();
    changeMembers(members -> members.remove(lost));
    List<NodeId> remaining = List.copyOf(group.peers.keySet());

    group.stopPeers();
    for (NodeId node : remaining) {
      FileUtils.deleteFully(group.getMemoryDirectory(node));
      group.startPeer(node);
    }

    group.commitThrough(41, 8);
    group.waitForAllPeers(41);
  }

  @Test
  void addsARemovedMemberAgain() {
    NodeId node = group.listFollowers().getFirst();
    changeMembers(members -> members.remove(node));
    group.commitThrough(41, 8);
    RatisGroup.createWait()
        .until(
            () -> group.peers.get(node).describeWait().orElse("").contains("ebb coordinators add"));
    assertThat(group.peers.get(node).count).isLessThan(41);

    changeMembers(members -> members.put(node, group.addresses.get(node)));
    group.stopPeer(group.waitForLeader().node);

    group.commitThrough(42, 8);
    group.waitForAllPeers(42);
    assertThat(group.peers.get(node).describeWait()).isEmpty();
  }

  @Test
  void findsOnlyTheFollowersThatStoreTheLatestEntry() {
    NodeId stopped = group.listFollowers().getFirst();
    group.stopPeer(stopped);
    group.commitThrough(41, 8);
    RatisGroup.Peer leader = group.waitForLeader();
    NodeId running = group.listFollowers().getFirst();

    Set<NodeId> current =
        CompletableFuture.completedFuture(Set.of(stopped, running))
            .thenComposeAsync(leader.consensus::findCurrentFollowers, leader.loop)
            .join();

    assertThat(current).containsExactly(running);
  }

  @Test
  void confirmsTheRestartOfOneAddedMemberByAnother() throws IOException {
    NodeId first = shrinkToLeader();
    // Both finish their probes while they are no members.
    NodeId second = startCandidate(first);
    NodeId third = startCandidate(first);
    changeMembers(members -> members.put(second, group.addresses.get(second)));
    changeMembers(members -> members.put(third, group.addresses.get(third)));
    group.waitForTokens();

    group.stopPeer(first);
    group.stopPeer(second);
    group.startPeer(second, listRunningAddresses(second));

    group.commitThrough(41, 8);
  }

  @Test
  void votesAgainAfterBothOtherMembersWereReplaced() throws IOException {
    NodeId absent = group.listFollowers().getFirst();
    group.stopPeer(absent);
    for (NodeId replaced : List.copyOf(group.peers.keySet())) {
      NodeId added = startCandidate(group.waitForLeader().node);
      changeMembers(members -> members.put(added, group.addresses.get(added)));
      changeMembers(members -> members.remove(replaced));
      group.stopPeer(replaced);
    }

    group.startPeer(absent, listRunningAddresses(absent));
    group.commitThrough(41, 8);
    group.waitForAllPeers(41);

    group.stopPeer(group.listFollowers().getLast());
    group.commitThrough(42, 8);
  }

  @Test
  void catchesUpWithADiskFromWhenItWasTheOnlyMember(@TempDir Path backup) throws IOException {
    NodeId first = shrinkToLeader();
    group.stopPeer(first);
    RatisGroup.copyFiles(group.getDirectory(first), backup);
    group.startPeer(first, listRunningAddresses(first));
    for (int count = 41; count <= 42; count++) {
      NodeId added = startCandidate(first);
      changeMembers(members -> members.put(added, group.addresses.get(added)));
      group.commitThrough(count, 8);
    }
    group.stopPeer(first);
    group.commitThrough(43, 8);
    Map<NodeId, Address> members = listRunningAddresses(first);
    group.stopPeers();

    FileUtils.deleteFully(group.getDirectory(first));
    RatisGroup.copyFiles(backup, group.getDirectory(first));
    group.startPeer(first, members);
    RatisGroup.createWait()
        .during(Duration.ofMillis(1500))
        .until(() -> !group.peers.get(first).isLeader);

    for (NodeId node : members.keySet()) {
      if (!node.equals(first)) {
        group.startPeer(node, members);
      }
    }
    group.commitThrough(44, 8);
    group.waitForAllPeers(44);
  }

  private NodeId shrinkToLeader() {
    for (NodeId follower : group.listFollowers()) {
      changeMembers(members -> members.remove(follower));
      group.stopPeer(follower);
    }
    return group.waitForLeader().node;
  }

  private Map<NodeId, Address> listRunningAddresses(NodeId starting) {
    var addresses = new TreeMap<>(group.addresses);
    addresses.keySet().removeIf(node -> !node.equals(starting) && !group.peers.containsKey(node));
    return addresses;
  }

  private NodeId startCandidate(NodeId contact) throws IOException {
    NodeId node = group.allocateNode();
    group.startPeer(node, Map.of(contact, group.addresses.get(contact)));
    RatisGroup.createWait()
        .until(
            () -> group.peers.get(node).describeWait().orElse("").contains("ebb coordinators add"));
    return node;
  }

  private void addMember() throws IOException {
    // A node can hear the leader's list before it starts Raft.
    Map<NodeId, Address> announced = Map.copyOf(group.addresses);
    NodeId node = group.allocateNode();
    group.startPeer(node, announced);
    changeMembers(members -> members.put(node, group.addresses.get(node)));
  }

  private void changeMembers(Consumer<Map<NodeId, Address>> change) {
    RatisGroup.createWait()
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              RatisGroup.Peer leader = group.waitForLeader();
              CompletableFuture.supplyAsync(leader.consensus::getMembers, leader.loop)
                  .thenComposeAsync(
                      members -> {
                        change.accept(members);
                        return leader.consensus.changeMembers(members);
                      },
                      leader.loop)
                  .join();
            });
  }
}
