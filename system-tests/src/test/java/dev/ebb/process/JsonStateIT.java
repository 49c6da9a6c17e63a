package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades the JSON keys and state that the third release has left in {@code stored-data/json}. */
class JsonStateIT {
  private static final int KEY_COUNT = 20;
  private static final int ROUND_COUNT = 40;

  @TempDir private Path directory;
  private EbbProcesses ebb;

  @BeforeEach
  void extractArchive() throws Exception {
    ebb = new EbbProcesses(directory);
    ebb.extractArchive(Path.of("json/7cd95514.tar.gz"));
  }

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @Test
  void resumesUpgradeAfterKill() throws Exception {
    ebb.startEbb(List.of("migrate", "--data=data-0", "--workers=2", "--memory=64m"));
    ebb.waitForLog(0, "Upgrading to version 2");
    Path slowFile = Files.createFile(directory.resolve("slow"));
    Thread.sleep(Duration.ofSeconds(2)); // The conversion of the keys begins within one.
    ebb.killProcesses();
    Files.delete(slowFile);

    ebb.startCluster(0);
    ebb.waitForVersion(2);

    finishRounds(30);
  }

  @Test
  void changesShardCountBeforeAndAfterUpgrade() throws Exception {
    ebb.runEbb("restore", "backup", "--store=data-1/store", "--shards=3");
    ebb.startCluster(1);
    ebb.waitForVersion(2);
    // No record has used the map yet, so its keys are still JSON.
    ebb.runEbb("backup", "upgraded-backup", "--store=data-1/store", ebb.getUrlOption());
    ebb.stopProcesses();

    ebb.runEbb("restore", "upgraded-backup", "--store=data-2/store", "--shards=5");
    ebb.startCluster(2);

    finishRounds(20);
  }

  @Test
  void refusesMigrationUntilDeployAndLetsOperatorChooseState() throws Exception {
    ebb.runEbb("restore", "split-keys-backup", "--store=data-1/store");
    assertThat(ebb.runEbb(2, "migrate", "--data=data-1", "--workers=2", "--memory=64m"))
        .contains("until the next 'ebb deploy': the key of stage 'count'", "frozen-engine");
    ebb.setFrozenEngine(true);
    ebb.startCluster(1);
    waitForStatus("until the next 'ebb deploy': the key of stage 'count'");
    produceLines("words", List.of("\"b a\""));
    assertThat(readLines("counts", 6))
        .contains("[a, b] 3")
        .filteredOn("[a, b] 2"::equals)
        .hasSize(2);

    PipelineJars.buildJar(
        directory.resolve("canonical"),
        "JsonPipeline",
        Files.readString(EbbProcesses.STORED_DATA.resolve("json/JsonPipeline.java"))
            .replace("encodeWords(words)", "encodeWords(new TreeSet<>(words))")
            .replace("KeyType.of(codec,", "KeyType.of(Codecs.declareCanonical(codec),"));
    ebb.runEbb(
        "deploy",
        "--pipeline=json",
        "--jar=canonical.jar",
        "--param=split-keys=1",
        ebb.getUrlOption());
    ebb.stopProcesses();
    ebb.setFrozenEngine(false);
    ebb.startCluster(1);
    produceLines("words", List.of("\"a b\"", "\"c d\""));

    assertThat(readLines("counts", 1)).containsExactly("[c, d] 2");
    readLines("dead-letters", 1);
    Matcher choice =
        Pattern.compile("with 1, value state 'count' of stage 'count' has ([23]) instead of [23]")
            .matcher(ebb.runEbb("dead-letters", ebb.getUrlOption()));
    assertThat(choice.find()).isTrue();
    ebb.runEbb("dead-letters", "replay", "--all", "--keep-state=1", ebb.getUrlOption());
    assertThat(readLines("counts", 1))
        .containsExactly("[a, b] " + (Integer.parseInt(choice.group(1)) + 1));
  }

  private void finishRounds(int firstRound) throws Exception {
    Files.createFile(directory.resolve("repaired"));
    ebb.runEbb("dead-letters", "replay", "--all", ebb.getUrlOption());
    produceLines(
        "rounds",
        IntStream.range(firstRound * KEY_COUNT, ROUND_COUNT * KEY_COUNT)
            .mapToObj(
                index ->
                    "{\"key\": %d, \"round\": %d}".formatted(index % KEY_COUNT, index / KEY_COUNT))
            .toList(),
        "--key=key");

    var summaries = new ArrayList<String>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      summaries.add(
          "total=%1$d.00 list=%1$d map=%1$d blob=%2$d"
              .formatted(round * (round + 1) / 2, round / 2));
    }
    // A private field counts from the upgrade on.
    summaries.add(summaries.removeLast() + " updates=" + (ROUND_COUNT - firstRound));
    verifyTopic("summaries", summaries);
    verifyTopic("windows", List.of("595.00"));
    verifyTopic("repairs", List.of("1"));
    List.of("pairs", "lookups", "combined").forEach(topic -> verifyTopic(topic, List.of("7")));
  }

  /** Each line is a key, and one of {@code texts}. */
  private void verifyTopic(String topic, List<String> texts) {
    List<String> expected =
        IntStream.range(0, KEY_COUNT)
            .boxed()
            .flatMap(key -> texts.stream().map(text -> key + " " + text))
            .toList();
    List<String> actual = readLines(topic, expected.size());
    actual.sort(Comparator.comparingInt(line -> Integer.parseInt(line.split(" ", 2)[0])));
    assertThat(actual).as(topic).isEqualTo(expected);
  }

  private List<String> readLines(String topic, int minLineCount) {
    return ebb.awaitLines(topic, "test", minLineCount);
  }

  private void produceLines(String topic, List<String> lines, String... options) throws Exception {
    Files.write(directory.resolve("lines.txt"), lines);
    ebb.runEbb(
        Stream.concat(
                Stream.of("produce", topic, "lines.txt", ebb.getUrlOption()), Stream.of(options))
            .toArray(String[]::new));
  }

  private void waitForStatus(String text) {
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(() -> assertThat(ebb.fetchStatus().toString()).contains(text));
  }
}
