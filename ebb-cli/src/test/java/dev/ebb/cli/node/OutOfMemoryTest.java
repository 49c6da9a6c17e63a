package dev.ebb.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OutOfMemoryTest {
  private static final int SIGKILL_EXIT_CODE = 128 + 9;

  @Test
  void jvmOptionsEndAProcessThatHasCaughtTheError() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../bin/jvm.options",
                "-cp",
                System.getProperty("java.class.path"),
                Allocator.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isEqualTo(SIGKILL_EXIT_CODE);
    assertThat(output).contains("caught");
  }

  static final class Allocator {
    private Allocator() {}

    static void main() throws InterruptedException {
      try {
        System.out.println(new long[1 << 30].length);
      } catch (OutOfMemoryError _) {
        System.out.println("caught");
        Thread.sleep(Duration.ofMinutes(1));
      }
    }
  }
}
