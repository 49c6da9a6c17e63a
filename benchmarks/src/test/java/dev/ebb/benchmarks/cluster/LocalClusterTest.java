package dev.ebb.benchmarks.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs shell scripts in place of {@code bin/ebb}. */
@EnabledOnOs(OS.LINUX)
class LocalClusterTest {
  /** A supervisor that leaves its node running when it exits. */
  private static final String SUPERVISOR = "sleep 600 & echo $! >> \"$0.pids\"; echo ready; wait";

  @TempDir private Path directory;

  @Test
  void leavesNoProcessOrFileAfterRestartAndClose() throws Exception {
    Path dataDirectory;
    try (LocalCluster cluster = createCluster(SUPERVISOR)) {
      dataDirectory = cluster.getDirectory();
      cluster.start();
      cluster.restart();
      assertThat(readNodePids())
          .extracting(LocalClusterTest::isSleeping)
          .containsExactly(false, true);
    }

    assertThat(readNodePids()).noneMatch(LocalClusterTest::isSleeping);
    assertThat(dataDirectory).doesNotExist();
  }

  @Test
  void killsOnlyItsOwnNodes() throws Exception {
    Process other = new ProcessBuilder("sleep", "600").start();
    try (LocalCluster cluster = createCluster(SUPERVISOR)) {
      cluster.start();

      assertThat(cluster.killNode(other.pid())).isFalse();
      assertThat(cluster.killNode(readNodePids().getFirst())).isTrue();
    } finally {
      other.destroy();
    }
  }

  @Test
  void countsTheCpuTimeOfNodesThatHaveExited() throws Exception {
    // The kernel kills the busy loop once it has used one second of CPU time.
    try (LocalCluster cluster =
        createCluster("(ulimit -t 1; while :; do :; done); " + SUPERVISOR)) {
      cluster.start();

      assertThat(cluster.readCpuSeconds()).isBetween(0.8, 1.5);
    }
  }

  @Test
  void reportsTheOutputOfASupervisorThatFails() throws Exception {
    try (LocalCluster cluster = createCluster("echo 'Unknown option' >&2; exit 2")) {
      assertThatThrownBy(cluster::start).hasMessageContainingAll("exited", "Unknown option");
    }
  }

  private LocalCluster createCluster(String script) throws IOException {
    Path launcher = Files.writeString(directory.resolve("ebb"), "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    return new LocalCluster(
        new LocalCluster.Config(launcher, CpuSet.readAllowed(), List.of(), directory, false));
  }

  private List<Long> readNodePids() throws IOException {
    return Files.readAllLines(directory.resolve("ebb.pids")).stream().map(Long::valueOf).toList();
  }

  /** A zombie has no command. */
  private static boolean isSleeping(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().command()).isPresent();
  }
}
