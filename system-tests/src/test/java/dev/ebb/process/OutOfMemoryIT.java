package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks what {@code bin/jvm.options} does after an {@link OutOfMemoryError}. */
class OutOfMemoryIT {
  private static final int SIGKILL_EXIT_CODE = 137;
  private static final String SOURCE =
      """
      void main(String[] arguments) throws Exception {
        try (var _ = new ServerSocket(Integer.parseInt(arguments[0]), 1, InetAddress.getLoopbackAddress())) {
          try {
            var _ = new long[1 << 30];
          } catch (OutOfMemoryError _) {
            Thread.sleep(Long.parseLong(arguments[1]));
          }
        }
      }
      """;

  @TempDir private Path directory;

  @Test
  void releasesThePortsOfAProcessThatExitsAndKillsOneThatDoesNot() throws Exception {
    int port = FreePorts.findRange(1);

    assertThat(runServer(port, /* exitDelayMs= */ 0)).isZero();
    assertThat(runServer(port, EbbProcesses.TIMEOUT.toMillis())).isEqualTo(SIGKILL_EXIT_CODE);
  }

  private int runServer(int port, long exitDelayMs) throws Exception {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + Path.of(System.getProperty("ebb.home"), "bin", "jvm.options"),
            Files.writeString(directory.resolve("Server.java"), SOURCE).toString(),
            Integer.toString(port),
            Long.toString(exitDelayMs))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }
}
