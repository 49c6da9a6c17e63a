package dev.ebb.coordinator.consensus;

import static dev.ebb.coordinator.consensus.RatisGroup.copyFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that return with an old or an empty disk. */
class RatisRejoinTest {
  /** Longer than an election takes. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofMillis(1800);

  @TempDir Path directory;
  @TempDir Path backupDirectory;

  private RatisGroup group;

  @BeforeEach
  void startGroup() throws IOException {
    group = new RatisGroup(directory);
    group.startStoppedPeers();
    group.commitThrough(3, 8);
    group.waitForAllPeers(3);
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheOnlyMemberThatHasTheCommittedEntries(boolean isDiskEmpty) throws IOException {
    NodeId leader = group.waitForLeader().node;
    NodeId lagging = group.listFollowers().getFirst();
    NodeId restored = group.listFollowers().getLast();
    if (!isDiskEmpty) {
      copyFiles(group.getDirectory(restored), backupDirectory);
    }
    group.stopPeer(lagging);
    group.commitThrough(8, 8);
    group.stopPeers();
    restoreBackup(restored);

    group.startPeer(lagging);
    group.startPeer(restored);
    RatisGroup.createWait()
        .during(OBSERVATION_PERIOD)
        .until(() -> group.peers.values().stream().noneMatch(peer -> peer.isLeader));
    assertThat(group.peers.get(restored).describeWait().orElseThrow())
        .endsWith("no answer from [" + leader + "]");

    // The other two are a quorum whose logs agree, but both now know of a longer one.
    group.startPeer(leader);
    assertThat(group.waitForLeader().node).isEqualTo(leader);
    group.waitForAllPeers(8);
  }

  @Test
  void catchesUpUnderALiveLeaderAndVotesAgain() throws IOException {
    // The backup ends with an entry that is never committed, and that a later term overwrites.
    RatisGroup.Peer firstLeader = group.waitForLeader();
    NodeId restored = firstLeader.node;
    group.listFollowers().forEach(group::stopPeer);
    assertThatThrownBy(() -> firstLeader.consensus.propose(new byte[Long.BYTES]).join());
    group.stopPeers();
    copyFiles(group.getDirectory(restored), backupDirectory);
    FileUtils.deleteFully(group.getDirectory(restored));

    group.startStoppedPeers();
    group.commitThrough(8, 8);
    group.waitForAllPeers(8);
    NodeId leader = group.waitForLeader().node;

    group.stopPeer(restored);
    restoreBackup(restored);
    group.startPeer(restored);
    group.commitThrough(9, 8);
    group.waitForAllPeers(9);
    assertThat(group.peers.get(restored).describeWait()).isEmpty();

    group.stopPeer(leader);
    group.commitThrough(10, 8);
    group.waitForAllPeers(10);
  }

  /** The higher count is beyond the first snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {4, 40})
  void electsTheOnlyMemberThatHasKeptItsDisk(int entryCount) throws IOException {
    group.commitThrough(entryCount, 8);
    group.waitForAllPeers(entryCount);
    List<NodeId> followers = group.listFollowers();
    for (NodeId follower : followers) {
      group.stopPeer(follower);
      FileUtils.deleteFully(group.getDirectory(follower));
    }
    RatisGroup.createWait()
        .until(() -> group.peers.values().stream().noneMatch(peer -> peer.isLeader));

    group.startStoppedPeers();

    assertThat(group.waitForLeader().node).isNotIn(followers);
    group.commitThrough(entryCount + 1, 8);
    group.waitForAllPeers(entryCount + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheQuorumThroughRestartsWhileAMemberIsDown(boolean isLeaderRestarted)
      throws IOException {
    group.stopPeer(group.listFollowers().getFirst());
    for (int count = 4; count <= 5; count++) {
      NodeId restarted =
          isLeaderRestarted ? group.waitForLeader().node : group.listFollowers().getFirst();
      group.stopPeer(restarted);
      group.startPeer(restarted);
      group.commitThrough(count, 8);
      group.waitForAllPeers(count);
    }
  }

  @Test
  void waitsForAllMembersAfterAReboot() throws IOException {
    NodeId absent = group.listFollowers().getFirst();
    NodeId rebooted = group.listFollowers().getLast();
    group.stopPeer(absent);
    group.stopPeer(rebooted);
    FileUtils.deleteFully(group.getMemoryDirectory(rebooted));

    group.startPeer(rebooted);

    RatisGroup.createWait()
        .during(OBSERVATION_PERIOD)
        .until(
            () ->
                group
                    .peers
                    .get(rebooted)
                    .describeWait()
                    .orElse("")
                    .endsWith("no answer from [" + absent + "]"));
  }

  @Test
  void discardsALogFromBeforeARecovery() throws IOException {
    NodeId restored = replaceAllDisks();
    group.commitNumber(RatisGroup.RECOVERED_COUNT, 8);
    group.waitForAllPeers(RatisGroup.RECOVERED_COUNT);

    group.stopPeer(restored);
    restoreBackup(restored);
    group.startPeer(restored);

    group.waitForAllPeers(RatisGroup.RECOVERED_COUNT);
    group.stopPeer(group.waitForLeader().node);
    group.commitThrough(RatisGroup.RECOVERED_COUNT + 1, 8);
    group.waitForAllPeers(RatisGroup.RECOVERED_COUNT + 1);
  }

  @Test
  void keepsALogThatReturnsBeforeARecovery() throws IOException {
    NodeId restored = replaceAllDisks();
    // Its term and index are those of the lost entry 1, and it leaves the count at 0.
    assertThat(group.waitForLeader().consensus.propose(new byte[Long.BYTES]).join()).isNotNull();

    group.stopPeer(restored);
    restoreBackup(restored);
    group.startPeer(restored);

    group.waitForAllPeers(4);
  }

  /** Returns the member whose earlier disk, with four entries of two terms, is in the backup. */
  private NodeId replaceAllDisks() throws IOException {
    group.stopPeer(group.waitForLeader().node);
    group.commitThrough(4, 8);
    NodeId leader = group.waitForLeader().node;
    group.stopPeers();
    copyFiles(group.getDirectory(leader), backupDirectory);
    for (NodeId node : group.addresses.keySet()) {
      FileUtils.deleteFully(group.getDirectory(node));
    }
    group.startStoppedPeers();
    return leader;
  }

  private void restoreBackup(NodeId node) throws IOException {
    FileUtils.deleteFully(group.getDirectory(node));
    copyFiles(backupDirectory, group.getDirectory(node));
  }
}
