package dev.ebb.examples.fleet;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Message;
import dev.ebb.api.Parameters;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.codec.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class FleetPipelineTest {
  private static final String POSITION =
      """
      {"truck":1,"seq":0,"ts":0,"lat":0,"lon":0,"speed":0,"waypoint":0}\
      """;

  @ParameterizedTest
  @ValueSource(strings = {"0", "10"})
  void matchesTestVectors(String roundCount) {
    InMemoryRunner runner = createRunner(roundCount);
    for (String line : readLines("input.tsv")) {
      String[] columns = line.split("\t", 2);
      runner.sendMessage(new Message(Bytes.encodeUtf8(columns[0]), Bytes.encodeUtf8(columns[1])));
      runner.advanceTime(Duration.ofMillis(10));
    }
    runner.advanceTime(Duration.ofSeconds(1));

    assertAlerts(parseOutput(runner, "alerts", "depot"));
    var lastRows = new HashMap<List<JsonNode>, JsonNode>();
    parseOutput(runner, "rollups", "region")
        .forEach(row -> lastRows.put(List.of(row.get("region"), row.get("minute")), row));
    assertThat(lastRows.values())
        .containsExactlyInAnyOrderElementsOf(readJsonLines("expected-rollups.jsonl"));
    assertThat(runner.getOutput("rejects"))
        .allSatisfy(
            reject ->
                assertThat(reject.headers())
                    .extracting(Message.Header::name)
                    .containsExactly("error"))
        .map(reject -> reject.key().decodeUtf8() + "\t" + reject.value().decodeUtf8())
        .containsExactlyInAnyOrderElementsOf(readLines("expected-rejects.tsv"));
  }

  @Test
  void emitsRowOncePerDelayAndOnlyIfChanged() {
    InMemoryRunner runner = createRunner("0");
    sendPositionAndWait(runner, Duration.ZERO);
    sendPositionAndWait(runner, Duration.ofMillis(RollupStage.EMIT_DELAY_MS));
    assertThat(listPositionCounts(runner)).containsExactly(2);

    runner.advanceTime(Duration.ofDays(3));
    assertThat(listPositionCounts(runner)).containsExactly(2);
  }

  @Test
  void keepsRowForOneDayAfterItsLastChange() {
    InMemoryRunner runner = createRunner("0");
    for (int index = 0; index < 3; index++) {
      sendPositionAndWait(runner, Duration.ofDays(1).minusMillis(1));
    }
    sendPositionAndWait(runner, Duration.ofDays(2));
    sendPositionAndWait(runner, Duration.ofSeconds(1));

    assertThat(listPositionCounts(runner)).containsExactly(1, 2, 3, 4, 1);
  }

  @Test
  void rejectsNegativeWork() {
    assertThatThrownBy(() -> createRunner("-1"))
        .hasMessage("parameter 'work.parse' must not be negative, but is -1");
  }

  private static void assertAlerts(List<ObjectNode> alerts) {
    var countsByDepot = new HashMap<JsonNode, Integer>();
    for (ObjectNode alert : alerts) {
      assertThat(alert.remove("number").intValue())
          .isEqualTo(countsByDepot.merge(alert.get("depot"), 1, Integer::sum));
    }
    assertThat(groupOrderedAlerts(alerts))
        .isEqualTo(groupOrderedAlerts(readJsonLines("expected-alerts.jsonl")));
  }

  private static Map<List<Object>, List<ObjectNode>> groupOrderedAlerts(List<ObjectNode> alerts) {
    return alerts.stream()
        .collect(
            groupingBy(
                alert -> List.of(alert.get("depot"), alert.get("truck"), alert.has("level"))));
  }

  private static void sendPositionAndWait(InMemoryRunner runner, Duration duration) {
    runner.sendMessage(new Message(null, Bytes.encodeUtf8(POSITION)));
    runner.advanceTime(duration);
  }

  private static List<Integer> listPositionCounts(InMemoryRunner runner) {
    return parseOutput(runner, "rollups", "region").stream()
        .map(row -> row.get("positions").intValue())
        .toList();
  }

  /** Also checks that each record's key is its {@code keyField}. */
  private static List<ObjectNode> parseOutput(
      InMemoryRunner runner, String topic, String keyField) {
    var values = new ArrayList<ObjectNode>();
    for (Message message : runner.getOutput(topic)) {
      values.add(parseObject(message.value().decodeUtf8()));
      assertThat(message.key().decodeUtf8()).isEqualTo(values.getLast().get(keyField).toString());
    }
    return values;
  }

  private static InMemoryRunner createRunner(String roundCount) {
    return new InMemoryRunner(
        ServiceLoader.load(PipelineDefinition.class).findFirst().orElseThrow(),
        new Parameters() {
          @Override
          public Optional<String> getString(String name) {
            return Optional.of(roundCount);
          }

          @Override
          public Optional<byte[]> getFile(String name) {
            return Optional.of(readResource(name + ".geojson"));
          }
        });
  }

  private static List<ObjectNode> readJsonLines(String name) {
    return readLines(name).stream().map(FleetPipelineTest::parseObject).toList();
  }

  private static ObjectNode parseObject(String json) {
    return (ObjectNode) JsonMapper.shared().readTree(json);
  }

  private static List<String> readLines(String name) {
    return List.of(new String(readResource(name), StandardCharsets.UTF_8).split("\n"));
  }

  private static byte[] readResource(String name) {
    try (InputStream input =
        FleetPipelineTest.class.getResourceAsStream("/fleet-vectors/" + name)) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
