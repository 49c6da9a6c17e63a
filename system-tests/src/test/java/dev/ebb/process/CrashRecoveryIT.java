package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills real processes under load. The benchmark's checker verifies every alert and rollup. */
class CrashRecoveryIT {
  private static final Path LAUNCHER = Path.of(System.getProperty("ebb.home"), "bin", "ebb");

  @Test
  void losesAndRepeatsNothingWhenWorkerLeaderAndClusterAreKilled(@TempDir Path directory)
      throws Exception {
    Path outputFile = directory.resolve("output.txt");
    Process benchmark =
        new ProcessBuilder(
                LAUNCHER.toString(),
                "bench",
                "fleet",
                "--workers=4",
                "--trucks=2000",
                "--legs=4",
                "--rate=2000",
                "--warm-up=5s",
                "--duration=60s",
                "--fault=5:kill-worker",
                "--fault=25:kill-leader",
                "--fault=45:restart-cluster",
                "--straggler-timeout=4m",
                "--temp-directory=" + directory)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(benchmark.waitFor(Duration.ofMinutes(10)))
          .as(() -> readOutput(outputFile))
          .isTrue();
    } finally {
      benchmark.destroy();
    }

    assertThat(readOutput(outputFile))
        .contains("kill-worker", "kill-leader", "restart-cluster", "verdict: CORRECT")
        .endsWith("events per CPU-second\n");
    assertThat(benchmark.exitValue()).isZero();
  }

  private static String readOutput(Path outputFile) {
    try {
      return Files.readString(outputFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
