package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.Daemon;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisDiskFaultTest {
  /** Ratis's hook at the start of the thread that writes the log. */
  private static final String LOG_WRITER_HOOK = "SegmentedRaftLogWorker.runWorker";

  private static final int LARGE_ENTRY_BYTES = 100_000;

  @TempDir Path directory;

  private final CompletableFuture<Boolean> diskRecovery = new CompletableFuture<>();
  private RatisGroup group;
  private NodeId follower;

  @BeforeEach
  void startGroup() throws IOException {
    group = new RatisGroup(directory);
    group.startStoppedPeers();
    group.commitThrough(5, 8);
    group.waitForAllPeers(5);
    follower = group.listFollowers().getFirst();
  }

  @AfterEach
  void closeGroup() {
    diskRecovery.complete(true);
    CodeInjectionForTesting.remove(LOG_WRITER_HOOK);
    group.close();
  }

  @Test
  void replacesALeaderWhoseDiskHangs() throws IOException {
    group.stopPeer(follower);
    CodeInjectionForTesting.put(LOG_WRITER_HOOK, (_, _, _) -> diskRecovery.join());
    group.startPeer(follower);
    RatisGroup.Peer hung = group.peers.get(follower);
    RatisGroup.createWait().until(() -> hung.describeWait().isEmpty());
    group.waitForAllPeers(5);

    var _ = group.waitForLeader().consensus.transferLeadership(follower);
    waitForReason(hung, "waits for its disk");
    group.commitThrough(10, 8);

    diskRecovery.complete(true);
    group.waitForAllPeers(10);
    RatisGroup.createWait().until(() -> hung.describeWait().isEmpty());
  }

  @Test
  void followerStoresEntriesAgainAfterAFailedWrite() throws IOException {
    List<Path> links = blockNewSegments(follower);
    group.commitThrough(12, LARGE_ENTRY_BYTES);
    waitForReason(group.peers.get(follower), "cannot write its Raft log");

    for (Path link : links) {
      Files.deleteIfExists(link);
    }
    group.waitForAllPeers(12);
    group.stopPeer(
        group.listFollowers().stream().filter(node -> !node.equals(follower)).toList().getFirst());
    group.commitThrough(13, 8);
    group.waitForAllPeers(13);
  }

  /** Ratis closes a leader's failed log. One follower stays down, so no probe could end. */
  @Test
  void leaderStoresEntriesAgainAfterAFailedWrite() throws IOException {
    group.stopPeer(follower);
    RatisGroup.Peer leader = group.waitForLeader();
    List<Path> links = blockNewSegments(leader.node);

    proposeUntilLogFails(leader);
    for (Path link : links) {
      Files.deleteIfExists(link);
    }

    group.commitThrough(6, 8);
    group.waitForAllPeers(6);
  }

  /** Whether a commit update of the leader reads the closed log is a race, so this test throws. */
  @Test
  void exceptionOfARatisThreadIsFatalOnlyWhileTheLogIsOpen() throws Exception {
    RatisGroup.Peer leader = group.waitForLeader();
    String threadName =
        "%s@%s-LeaderStateImpl".formatted(RatisConfig.toPeerId(leader.node), RatisConfig.GROUP_ID);
    ThreadGroup threadGroup =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals(threadName))
            .findFirst()
            .orElseThrow()
            .getThreadGroup();
    assertThat(isExceptionFatal(threadGroup)).isTrue();

    blockNewSegments(leader.node);
    proposeUntilLogFails(leader);

    assertThat(isExceptionFatal(threadGroup)).isFalse();
  }

  /** The former leader stays down, so no probe could end. */
  @Test
  void electsALeaderAfterFailedWritesOfTheVote() throws IOException {
    NodeId leader = group.waitForLeader().node;
    var blockedFiles = new ArrayList<Path>();
    for (NodeId node : group.listFollowers()) {
      Path file = listFiles(node, "raft-meta").getFirst().resolveSibling("raft-meta.tmp");
      // Ratis can neither write nor delete a directory that has content.
      Files.createDirectories(file.resolve("content"));
      blockedFiles.add(file);
    }

    group.stopPeer(leader);
    group.peers.values().forEach(peer -> waitForReason(peer, "cannot write its Raft log"));
    for (Path file : blockedFiles) {
      Files.move(file, Files.createTempDirectory(directory, "moved").resolve("file"));
    }

    group.commitThrough(6, 8);
    group.waitForAllPeers(6);
  }

  @Test
  void reportsAFailedSnapshotAndLeavesNoPartOfIt() throws IOException {
    Path snapshotDirectory = listFiles(follower, "sm").getFirst();
    var blockedFiles = new ArrayList<Path>();
    for (int term = 1; term < 20; term++) {
      for (int index = 1; index < 60; index++) {
        String name = "snapshot.%d_%d.md5.tmp".formatted(term, index);
        blockedFiles.add(Files.createDirectory(snapshotDirectory.resolve(name)));
      }
    }
    RatisGroup.Peer peer = group.peers.get(follower);

    group.commitThrough(25, 8);
    waitForReason(peer, "cannot write its Raft snapshot");
    RatisGroup.createWait()
        .ignoreExceptions()
        .until(() -> listFiles(follower, "snapshot.").size() == blockedFiles.size());

    for (Path file : blockedFiles) {
      Files.delete(file);
    }
    group.commitThrough(26, 8);
    RatisGroup.createWait().until(() -> peer.describeWait().isEmpty());
  }

  @Test
  void leaderReplacesItsCorruptSnapshot() throws IOException {
    group.stopPeer(follower);
    group.commitThrough(40, LARGE_ENTRY_BYTES);
    for (Path file : listFiles(group.waitForLeader().node, "snapshot.")) {
      if (!file.toString().endsWith(".md5")) {
        Files.write(file, new byte[Long.BYTES]);
      }
    }

    group.startPeer(follower);

    group.waitForAllPeers(40);
    assertThat(listFiles(follower, "snapshot-")).isEmpty();
  }

  /** Returns the links that make each new log segment of {@code node} fail. */
  private List<Path> blockNewSegments(NodeId node) throws IOException {
    Path logDirectory = listFiles(node, "log_inprogress_").getFirst().getParent();
    var links = new ArrayList<Path>();
    for (int index = 7; index < 20; index++) {
      // Ratis cannot create a segment through a link into a missing directory.
      links.add(
          Files.createSymbolicLink(
              logDirectory.resolve("log_inprogress_" + index), directory.resolve("missing/file")));
    }
    return links;
  }

  private static void proposeUntilLogFails(RatisGroup.Peer leader) {
    RatisGroup.createWait()
        .until(
            () -> {
              var _ = leader.consensus.propose(new byte[LARGE_ENTRY_BYTES]);
              return leader.describeWait().orElse("").contains("cannot write its Raft log");
            });
  }

  /** Returns whether the exception reaches the default handler, which halts a node. */
  private static boolean isExceptionFatal(ThreadGroup threadGroup) throws InterruptedException {
    Runnable task =
        () -> {
          throw new IllegalStateException("SegmentedRaftLog is expected to be opened");
        };
    Thread thread =
        Daemon.newBuilder().setName("test").setThreadGroup(threadGroup).setRunnable(task).build();
    var failedThreads = new ConcurrentLinkedQueue<Thread>();
    Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((failed, _) -> failedThreads.add(failed));
    try {
      thread.start();
      thread.join();
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previousHandler);
    }
    return failedThreads.contains(thread);
  }

  private static void waitForReason(RatisGroup.Peer peer, String reason) {
    RatisGroup.createWait().until(() -> peer.describeWait().orElse("").contains(reason));
  }

  private List<Path> listFiles(NodeId node, String namePrefix) throws IOException {
    try (var files = Files.walk(group.getDirectory(node))) {
      return files.filter(file -> file.getFileName().toString().startsWith(namePrefix)).toList();
    }
  }
}
