package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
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
  private static final Path FIXTURES = EbbProcesses.STORED_DATA.resolve("values");

  private static final String CODES_SOURCE =
      """
      import com.fasterxml.jackson.annotation.*;
      import dev.ebb.api.*;

      public class Codes implements PipelineDefinition {
        static class Code {
          @JsonValue final String text;
          @JsonCreator Code(String text) { this.text = text; }
        }
        record Coded(Code code, java.util.concurrent.atomic.AtomicReference<String> reference) {}

        public String getName() { return "codes"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("codes").map("parse", message -> {
                String text = Format.TEXT.readValue(message);
                return new Coded(text.equals("2") ? new Code(text) {} : new Code(text), null);
              }, dev.ebb.json.Json.createFormat(Coded.class))
              .startNewChain()
              .map("describe", coded -> coded.code().text + coded.code().getClass().getSimpleName() + " isNull=" + (coded.reference() == null),
                  Format.TEXT)
              .sinkTo("decoded", Format.TEXT::toMessage);
        }
      }
      """;

  @TempDir private static Path directory;
  private static EbbProcesses ebb;

  @BeforeAll
  static void startCluster() throws Exception {
    ebb = new EbbProcesses(directory);
    ebb.extractArchive(FIXTURES.resolve("0.1.0.tar.gz"));
    ebb.startCluster(0);
    ebb.waitForVersion(2);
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

    assertThat(readLines(ebb, "visits", keys.size()))
        .containsExactlyInAnyOrderElementsOf(keys.stream().map(key -> "1 [" + key + "]").toList());
  }

  @Test
  void keepsNewValuesExactAndRepeatsLoggedResults() throws Exception {
    ebb.runEbb(
        "produce", "events", FIXTURES.resolve("events.jsonl").toString(), ebb.getUrlOption());

    assertThat(readLines(ebb, "descriptions", 4))
        .containsExactlyInAnyOrder(
            "d800 2026-04-01T02:30:15Z 1.2345678901234567E9 Integer:1",
            "d801 2026-04-01T02:30:15Z 0.5 Integer:2",
            "d800 2026-03-31T21:30:15-05:00 1234567890.123456789 Long:3",
            "d801 2026-03-31T21:30:15-05:00 0.5 Long:4");

    // The keys above share the state that 0.1.0 stored under "?". These have none under "?new".
    Files.writeString(
        directory.resolve("new-keys.jsonl"),
        Files.readString(FIXTURES.resolve("events.jsonl")).replace("\", \"time", "new\", \"time"));
    ebb.runEbb("produce", "events", "new-keys.jsonl", ebb.getUrlOption());

    assertThat(readLines(ebb, "descriptions", 2))
        .containsExactlyInAnyOrder(
            "d800 2026-03-31T21:30:15-05:00 1234567890.123456789 Long:1",
            "d801 2026-03-31T21:30:15-05:00 0.5 Long:1");
  }

  @Test
  void keepsAtomicReferencesAndSubclassesWithCustomForms(@TempDir Path clusterDirectory)
      throws Exception {
    PipelineJars.buildJar(clusterDirectory.resolve("codes"), "Codes", CODES_SOURCE);
    Files.write(clusterDirectory.resolve("codes.txt"), List.of("1", "2"));
    var cluster = new EbbProcesses(clusterDirectory);
    try {
      cluster.startCluster(0, "--pipeline=codes", "--jar=codes.jar", "--shards=1");
      cluster.runEbb("produce", "codes", "codes.txt", cluster.getUrlOption());

      assertThat(readLines(cluster, "decoded", 2))
          .containsExactly("1Code isNull=true", "2 isNull=true");
    } finally {
      cluster.stopProcesses();
    }
  }

  private static List<String> readLines(EbbProcesses cluster, String topic, int minLineCount) {
    return cluster.awaitLines(topic, "test", minLineCount);
  }
}
