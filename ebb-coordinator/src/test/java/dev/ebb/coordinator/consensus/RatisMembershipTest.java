package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
