package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Continues from the files that earlier builds have left in {@code system-tests/stored-data}. The
 * script {@code create} there shows what they contain.
 */
class StoredDataIT {
  private static final int KEY_COUNT = 20;
  private static final int FIRST_ROUND_OF_VERSION_2 = 100;
  private static final int ROUND_COUNT = 400;

  /** They have JSON in their keys and state, and fewer stages than later archives. */
  private static final Set<String> ARCHIVES_BEFORE_0_4_0 =
      Set.of("0.1.0.tar.gz", "312eaa11.tar.gz", "7cd95514.tar.gz", "ef116280.tar.gz");

  @TempDir private Path directory;
  private EbbProcesses ebb;

  static List<Path> listArchives() throws IOException {
    try (var files = Files.list(EbbProcesses.STORED_DATA)) {
      return files.filter(file -> file.toString().endsWith(".tar.gz")).sorted().toList();
    }
  }

  @BeforeEach
  void createProcesses() {
    ebb = new EbbProcesses(directory);
  }

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void resumesKilledCluster(Path archive) throws Exception {
    ebb.extractArchive(archive);

    ebb.startCluster(0);
    sendRounds(archive, 300);

    verifyOutputs(archive, List.of("1", "2"));
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void restoresBackupWithAnotherShardCount(Path archive) throws Exception {
    ebb.extractArchive(archive);

    ebb.runEbb("restore", "backup", "--store=data-1/store", "--shards=3");
    ebb.startCluster(1);
    sendRounds(archive, 200);

    verifyOutputs(archive, List.of("1"));
  }

  private static boolean isBefore040(Path archive) {
    return ARCHIVES_BEFORE_0_4_0.contains(archive.getFileName().toString());
  }

  /**
   * Sends some before or during an older cluster's own deploy of the binary form, and the others
   * after it.
   */
  private void sendRounds(Path archive, int firstRound) throws Exception {
    int middleRound = (firstRound + ROUND_COUNT) / 2;
    sendRounds(firstRound, middleRound);
    ebb.waitForVersion(isBefore040(archive) ? 3 : 2);
    sendRounds(middleRound, ROUND_COUNT);
  }

  private void sendRounds(int firstRound, int endRound) throws Exception {
    Files.write(
        directory.resolve("rounds.jsonl"),
        IntStream.range(firstRound * KEY_COUNT, endRound * KEY_COUNT)
            .mapToObj(
                index ->
                    "{\"key\": %d, \"round\": %d}".formatted(index % KEY_COUNT, index / KEY_COUNT))
            .toList());
    ebb.runEbb("produce", "rounds", "rounds.jsonl", "--key=key", ebb.getUrlOption());
  }

  private void verifyOutputs(Path archive, List<String> notes) throws Exception {
    verifyTopic("summaries", "new", key -> listSummaries(key, 0));
    verifyTopic("summaries", "readers", key -> listSummaries(key, FIRST_ROUND_OF_VERSION_2));
    verifyTopic("windows", "new", _ -> List.of("0 150", "150 150"));
    verifyTopic("sessions", "new", _ -> List.of("0 350"));
    verifyTopic("pairs", "new", _ -> notes);
    verifyTopic("combined", "new", _ -> notes);
    verifyTopic(
        "reminders", "new", _ -> notes.stream().map(note -> note + " expired=true").toList());
    assertThat(ebb.readLines("dead-letters", "new", _ -> true))
        .containsExactly("{\"key\": \"malformed\"}");
    assertThat(ebb.runEbb("topics", ebb.getUrlOption())).containsPattern("summaries .*876000h");
    if (!isBefore040(archive)) {
      verifyLaterStages(notes);
    }
  }

  private void verifyLaterStages(List<String> notes) throws Exception {
    verifyTopic("sliding", "new", _ -> List.of("-120 120", "0 240", "120 240"));
    verifyTopic("updates", "new", _ -> List.of("ON_TIME 350"));
    verifyTopic("intervals", "new", _ -> List.of("150", "250"));
    verifyTopic("versions", "new", _ -> List.of("250"));
    verifyTopic("unique", "new", _ -> List.of("0", "50", "100", "399"));
    verifyTopic("indexes", "new", _ -> List.of("range=59850 total=79800"));
    verifyTopic("calls", "new", _ -> notes);
    verifyTopic("lookups", "new", _ -> List.of(notes.getLast()));
    assertThat(ebb.runEbb("dead-letters", ebb.getUrlOption())).contains("discarded");
    assertThat(ebb.fetchMetrics())
        .containsPattern("pipeline_counter_total\\{.*\"rounds\".*} 8000\\b");
  }

  /**
   * Compares what {@code group} has not read yet, by key and without the key at each line's start.
   */
  private void verifyTopic(String topic, String group, IntFunction<List<String>> expectedByKey) {
    List<String> expected =
        IntStream.range(0, KEY_COUNT)
            .boxed()
            .flatMap(key -> expectedByKey.apply(key).stream().map(text -> key + " " + text))
            .toList();
    List<String> actual = ebb.awaitLines(topic, group, expected.size());
    actual.sort(Comparator.comparingInt(line -> Integer.parseInt(line.split(" ", 2)[0])));
    assertThat(actual).as(topic).isEqualTo(expected);
  }

  private static List<String> listSummaries(int key, int firstRound) {
    return IntStream.range(firstRound, ROUND_COUNT)
        .mapToObj(
            round ->
                "Origin[%s] count=%d list=%d map=%d blob=%d"
                    .formatted(
                        round < FIRST_ROUND_OF_VERSION_2
                            ? "removed=text, key=" + key
                            : "key=" + key + ", added=0",
                        round + 1,
                        IntStream.rangeClosed(Math.max(0, round - 149), round).sum(),
                        round * (round + 1),
                        round / 2))
        .toList();
  }
}
