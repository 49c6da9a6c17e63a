package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.compat.Revision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * An archive of {@code system-tests/stored-data}, and the outputs that its pipeline must have after
 * the remaining rounds. The script {@code create} there shows what it contains.
 */
record RoundsArchive(Path archive, EbbProcesses ebb, Path directory) {
  private static final int KEY_COUNT = 20;
  private static final int FIRST_ROUND_OF_VERSION_2 = 100;
  private static final int ROUND_COUNT = 400;

  /** They have JSON in their keys and state, and fewer stages than later archives. */
  private static final Set<String> ARCHIVES_BEFORE_0_4_0 =
      Set.of("0.1.0.tar.gz", "312eaa11.tar.gz", "7cd95514.tar.gz");

  static List<Path> listArchives() throws IOException {
    try (var files = Files.list(EbbProcesses.STORED_DATA)) {
      return files.filter(file -> file.toString().endsWith(".tar.gz")).sorted().toList();
    }
  }

  static RoundsArchive extract(Path archive, EbbProcesses ebb, Path directory) throws Exception {
    ebb.extractArchive(archive);
    return new RoundsArchive(archive, ebb, directory);
  }

  boolean isBefore040() {
    return ARCHIVES_BEFORE_0_4_0.contains(archive.getFileName().toString());
  }

  /** An older cluster must have its own deploy of the binary form behind it. */
  void sendRounds(int firstRound) throws Exception {
    JsonNode status = ebb.fetchStatus();
    assertThat(status.at("/pipeline/version").asInt()).isEqualTo(isBefore040() ? 3 : 2);
    assertThat(status.at("/pipeline/outdated_tasks").asInt()).isZero();
    assertThat(status.at("/feature_level/current").asInt()).isEqualTo(Revision.LATEST.getNumber());
    Files.write(
        directory.resolve("rounds.jsonl"),
        IntStream.range(firstRound * KEY_COUNT, ROUND_COUNT * KEY_COUNT)
            .mapToObj(
                index ->
                    "{\"key\": %d, \"round\": %d}".formatted(index % KEY_COUNT, index / KEY_COUNT))
            .toList());
    ebb.runEbb("produce", "rounds", "rounds.jsonl", "--key=key", ebb.getUrlOption());
  }

  void verifyOutputs(List<String> notes) throws Exception {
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
    if (!isBefore040()) {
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
