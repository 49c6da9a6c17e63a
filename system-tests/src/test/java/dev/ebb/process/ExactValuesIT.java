package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code stored-data/values/ValuesPipeline.java}. Release 0.1.0 has processed {@code
 * events.jsonl} once, with wrong results, and the cluster starts by replaying that log.
 */
class ExactValuesIT {
  private static final Path FIXTURES =
      Path.of(System.getProperty("ebb.home"), "system-tests/stored-data/values");

  @TempDir private static Path directory;
  private static EbbProcesses ebb;

  @BeforeAll
  static void startCluster() throws Exception {
    var tar =
        new ProcessBuilder(
            "tar",
            "--extract",
            "--file=" + FIXTURES.resolve("0.1.0.tar.gz"),
            "--directory=" + directory);
    assertThat(tar.start().waitFor()).isZero();
    ebb = new EbbProcesses(directory);
    ebb.startCluster(0);
  }

  @AfterAll
  static void stopProcesses() {
    ebb.stopProcesses();
  }

  @Test
  void givesEachKeyItsOwnDefaultValue() throws Exception {
    List<String> keys = IntStream.range(0, 9).mapToObj(Integer::toString).toList();
    Files.write(directory.resolve("keys.txt"), keys);

    ebb.runEbb("produce", "visitors", "keys.txt", ebb.getUrlOption());

    assertThat(readLines("visits", keys.size()))
        .containsExactlyInAnyOrderElementsOf(keys.stream().map(key -> "1 [" + key + "]").toList());
  }

  @Test
  void keepsNewValuesExactAndRepeatsLoggedResults() throws Exception {
    ebb.runEbb(
        "produce", "events", FIXTURES.resolve("events.jsonl").toString(), ebb.getUrlOption());

    assertThat(readLines("descriptions", 4))
        .containsExactlyInAnyOrder(
            "d800 2026-04-01T02:30:15Z 1.2345678901234567E9 Integer:1",
            "d801 2026-04-01T02:30:15Z 0.5 Integer:2",
            "d800 2026-03-31T21:30:15-05:00 1234567890.123456789 Long:1",
            "d801 2026-03-31T21:30:15-05:00 0.5 Long:1");
  }

  private static List<String> readLines(String topic, int minLineCount) {
    var lines = new ArrayList<String>();
    await(topic)
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(
            () -> {
              lines.addAll(ebb.readLines(topic, "test", _ -> true));
              assertThat(lines).hasSizeGreaterThanOrEqualTo(minLineCount);
            });
    return lines;
  }
}
