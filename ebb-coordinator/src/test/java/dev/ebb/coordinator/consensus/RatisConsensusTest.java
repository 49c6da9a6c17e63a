package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisConsensusTest {
  @TempDir Path directory;

  private RatisGroup group;

  @BeforeEach
  void createGroup() throws IOException {
    group = new RatisGroup(directory);
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  @Test
  void survivesLeaderLossAndRestartsFromSnapshots() throws IOException {
    group.startStoppedPeers();
    group.commitThrough(5, 8);
    group.waitForAllPeers(5);
    NodeId firstLeader = group.waitForLeader().node;
    group.stopPeer(firstLeader);

    // These entries fill several log segments, so the stopped peer's successors are purged.
    group.commitThrough(100, 100_000);
    group.startPeer(firstLeader);
    group.waitForAllPeers(100);
    assertThat(group.peers.get(firstLeader).restoredCount).isPositive();
    try (var files = Files.walk(group.getDirectory(group.waitForLeader().node))) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(7_000_000);
    }

    group.stopPeers();
    group.startStoppedPeers();
    group.waitForAllPeers(100);
    assertThat(group.peers.values()).allMatch(peer -> peer.restoredCount > 0);
    group.commitThrough(101, 8);
    group.waitForAllPeers(101);
  }

  @Test
  void reportsAnUnusableDirectory() throws IOException {
    var node = new NodeId(0);
    Path file = Files.createFile(group.getDirectory(node));
    assertThatThrownBy(() -> group.startPeer(node))
        .hasMessageContaining("cannot start Raft in " + file);
  }
}
