package dev.ebb.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapWatchdogTest {
  @ParameterizedTest
  @CsvSource({"true, 1", "false, 0"})
  void haltsOnlyAfterAnOutOfMemoryErrorEvenIfItIsCaught(boolean isExhausting, int expectedExitCode)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+UseG1GC",
                "-cp",
                System.getProperty("java.class.path"),
                Allocator.class.getName(),
                Boolean.toString(isExhausting))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    assertThat(output.contains("the heap is exhausted")).isEqualTo(isExhausting);
  }

  static final class Allocator {
    private Allocator() {}

    static void main(String[] arguments) throws InterruptedException {
      boolean isExhausting = Boolean.parseBoolean(arguments[0]);
      HeapWatchdog.start(Duration.ofMillis(200));
      try {
        var arrays = new ArrayDeque<byte[]>();
        for (int count = 0; count < 5000; count++) {
          arrays.add(new byte[100_000]);
          if (!isExhausting && arrays.size() > 100) {
            arrays.remove();
          }
        }
      } catch (OutOfMemoryError _) {
        Thread.sleep(Duration.ofMinutes(1));
      }
      System.gc();
      Thread.sleep(Duration.ofMillis(800));
    }
  }
}
