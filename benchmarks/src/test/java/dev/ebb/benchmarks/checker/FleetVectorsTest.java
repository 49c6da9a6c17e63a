package dev.ebb.benchmarks.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.benchmarks.testing.TelemetryParser;
import dev.ebb.benchmarks.workload.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Validates the reference against the specification's test vectors, which it did not produce. */
class FleetVectorsTest {
  private static final Path VECTORS = Path.of("../examples/fleet/src/test/resources/fleet-vectors");

  @Test
  void acceptsExactlyTheExpectedOutput() throws IOException {
    List<Event> events =
        readFields("input.tsv")
            .map(fields -> TelemetryParser.parseEvent(fields[0], fields[1]))
            .toList();
    var input =
        new ListInput(TelemetryParser.parseFences(VECTORS.resolve("fences.geojson")), events);
    var records = new ArrayList<OutputRecord>();
    records.addAll(readJsonRecords("expected-alerts.jsonl", Outputs.ALERTS, "depot"));
    records.addAll(readJsonRecords("expected-rollups.jsonl", Outputs.ROLLUPS, "region"));
    readFields("expected-rejects.tsv")
        .forEach(fields -> records.add(new OutputRecord(Outputs.REJECTS, fields[0], fields[1])));

    Verdict verdict = OutputRecord.verifyRecords(input, OutputRecord.numberAlerts(records));

    assertThat(verdict.examples()).isEmpty();
    assertThat(verdict.expected()).isEqualTo(verdict.received());
    assertThat(verdict.expected().rejectCount()).isEqualTo(12);
  }

  private static Stream<String[]> readFields(String name) throws IOException {
    return Files.readAllLines(VECTORS.resolve(name)).stream().map(line -> line.split("\t", 2));
  }

  private static List<OutputRecord> readJsonRecords(String name, String topic, String keyField)
      throws IOException {
    return Files.readAllLines(VECTORS.resolve(name)).stream()
        .map(
            line ->
                new OutputRecord(
                    topic, JsonMapper.shared().readTree(line).get(keyField).asString(), line))
        .toList();
  }
}
