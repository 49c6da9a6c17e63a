package dev.ebb.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutOfMemoryTest {
  /** Exit code 137 is that of SIGKILL. */
  @ParameterizedTest
  @CsvSource({"true, 137", "false, 0"})
  void jvmOptionsEndAProcessOnlyAfterTheErrorEvenIfItIsCaught(
      boolean isExhausting, int expectedExitCode) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../bin/jvm.options",
                "-Xms32m",
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                Allocator.class.getName(),
                Boolean.toString(isExhausting))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    assertThat(output.contains("caught")).as(output).isEqualTo(isExhausting);
  }

  static final class Allocator {
    private Allocator() {}

    static void main(String[] arguments) throws InterruptedException {
      try {
        allocateArrays(Boolean.parseBoolean(arguments[0]));
      } catch (OutOfMemoryError _) {
        System.out.println("caught");
        Thread.sleep(Duration.ofMinutes(1));
      }
      System.gc();
      Thread.sleep(Duration.ofSeconds(5)); // Longer than the delay of the kill.
    }

    private static void allocateArrays(boolean isExhausting) {
      var arrays = new ArrayDeque<byte[]>();
      for (int count = 0; count < 5000; count++) {
        arrays.add(new byte[100_000]);
        if (!isExhausting && arrays.size() > 100) {
          arrays.remove();
        }
      }
    }
  }
}
