package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The synthetic pipelines and their checker share no code, and must agree on a real cluster. */
class SyntheticPipelineIT {
  private static final Path LAUNCHER = Path.of(System.getProperty("ebb.home"), "bin", "ebb");

  @Test
  void fanOutGivesExpectedOutput(@TempDir Path directory) throws Exception {
    Path outputFile = directory.resolve("output.txt");
    Process benchmark =
        new ProcessBuilder(
                LAUNCHER.toString(),
                "bench",
                "fleet",
                "--pipeline=fan-out",
                "--workers=1",
                "--trucks=100",
                "--rate=2000",
                "--warm-up=0s",
                "--duration=2s",
                "--temp-directory=" + directory)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      benchmark.waitFor(Duration.ofMinutes(5));
    } finally {
      benchmark.destroy();
    }

    assertThat(Files.readString(outputFile)).contains("verdict: CORRECT");
  }
}
