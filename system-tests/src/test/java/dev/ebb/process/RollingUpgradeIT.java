package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a loaded cluster, one node at a time, to a release whose formats all differ. */
class RollingUpgradeIT {
  private static final String LEVEL = Integer.toString(NextRelease.LEVEL);

  @TempDir private Path directory;

  private ReleasedCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new ReleasedCluster(directory);
    cluster.install();
    Files.copy(directory.resolve("lib/ebb.jar"), directory.resolve("earlier.jar"));
    NextRelease.createJar(directory.resolve("earlier.jar"), directory.resolve("next.jar"));
    cluster.runCommand(
        "bin/ebb", "bench", "fences", "--seed=7", "--trucks=1000", "--output=fences.geojson");
    for (int id = 1; id <= 3; id++) {
      cluster.startCoordinator(id, "node-" + id);
    }
    cluster.waitForText(1, "/status", "\"is_ready\":true");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void keepsResultsExactThroughARollbackAnUpgradeAndARaisedLevel() throws Exception {
    String url = "--url=" + cluster.getUrl(1);
    Path outputFile = directory.resolve("benchmark.txt");
    final Process benchmark =
        cluster.startCommand(
            outputFile,
            "bin/ebb",
            "bench",
            "run",
            "--bootstrap=" + cluster.getBootstrapAddress(),
            "--seed=7",
            "--trucks=1000",
            "--rate=1000",
            "--warm-up=2s",
            "--duration=120s");

    cluster.stopCoordinator(2);
    startNode(2, "next.jar");
    cluster.waitForTasks(2);
    assertThat(runFailingCommand("bin/ebb", "feature-level", LEVEL, url)).contains("feature level");
    assertThat(cluster.runCommand("bin/ebb", "feature-level", url))
        .containsPattern("nodes \\[1, 3.*] do not support level " + LEVEL);
    // The earlier release replays what the next has logged, and opens its disk.
    cluster.killCoordinator(2);
    startNode(2, "earlier.jar");

    for (int id = 3; id >= 1; id--) {
      cluster.stopCoordinator(id);
      startNode(id, "next.jar");
    }
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> cluster.runCommand("bin/ebb", "status", url).contains("ends the upgrade"));
    cluster.runCommand("bin/ebb", "feature-level", LEVEL, url);
    assertThat(runFailingCommand("bin/ebb", "feature-level", "4", url))
        .contains("cannot be lowered");

    // Recoveries now read both levels.
    cluster.killCoordinator(3);
    installJar("earlier.jar");
    cluster.startCoordinator(3, "node-3");
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(directory.resolve("node-3.log"))
                    .content()
                    .contains("needs feature level " + LEVEL));
    cluster.killCoordinator(3);
    startNode(3, "next.jar");
    cluster.runCommand("bin/ebb", "backup", "backup", "--store=store", url);

    assertThat(ReleasedCluster.awaitOutput(benchmark, outputFile)).contains("verdict: CORRECT");
  }

  private void startNode(int id, String jarName) throws Exception {
    installJar(jarName);
    cluster.startCoordinator(id, "node-" + id);
    cluster.waitForText(id, "/ready", "ready\n");
    cluster.waitForText(id, "/status", "\"is_ready\":true");
  }

  /** Running processes keep the file that they have opened. */
  private void installJar(String name) throws IOException {
    Path installed = directory.resolve("lib/ebb.jar");
    Files.delete(installed);
    Files.createLink(installed, directory.resolve(name));
  }

  private String runFailingCommand(String... command) throws Exception {
    Path outputFile = directory.resolve("failure.txt");
    assertThat(cluster.startCommand(outputFile, command).waitFor()).isNotZero();
    return Files.readString(outputFile);
  }
}
