package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsyncedEntryTest {
  /** Ratis's hook at the start of the thread that writes the log. */
  private static final String LOG_WRITER_HOOK = "SegmentedRaftLogWorker.runWorker";

  @Test
  void electsALeaderAfterARollingRestartLosesAnUnsyncedEntry(@TempDir Path directory)
      throws IOException {
    try (var group = new RatisGroup(directory)) {
      group.startStoppedPeers();
      group.commitThrough(5, 8);
      group.waitForAllPeers(5);
      group.stopPeers();
      // The next leader's first entry stays in memory.
      CodeInjectionForTesting.put(
          LOG_WRITER_HOOK,
          (_, _, _) -> {
            throw new IllegalStateException("the log writer is stopped");
          });
      group.startStoppedPeers();
      for (NodeId node : group.addresses.keySet()) {
        RatisGroup.createWait().until(() -> getReason(group, node).contains("waits for its disk"));
      }
      CodeInjectionForTesting.remove(LOG_WRITER_HOOK);

      for (NodeId node : group.addresses.keySet()) {
        group.stopPeer(node);
        group.startPeer(node);
        RatisGroup.createWait().until(() -> !getReason(group, node).contains("does not vote"));
      }

      assertThatCode(group::waitForLeader)
          .as(() -> getReason(group, new NodeId(0)))
          .doesNotThrowAnyException();
      group.commitThrough(6, 8);
      group.waitForAllPeers(6);
    } finally {
      CodeInjectionForTesting.remove(LOG_WRITER_HOOK);
    }
  }

  private static String getReason(RatisGroup group, NodeId node) {
    return group.peers.get(node).describeWait().orElse("");
  }
}
