package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneIT {
  /** By node id. The east has three neighbors on the ring, and both nodes that are only workers. */
  private static final List<String> ZONES = List.of("north", "west", "east", "east", "east");

  private static final int KEY_COUNT = 50;

  private EbbProcesses ebb;

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAllRecordsWhenThreeMachinesAreLostTogether(
      boolean isPreemption, @TempDir Path directory) throws Exception {
    ebb = new EbbProcesses(directory);
    startNodes(isPreemption);
    ebb.sendKeyedLines(KEY_COUNT, "first");

    List<ProcessHandle> eastProcesses =
        ebb.fetchStatus()
            .get("nodes")
            .valueStream()
            .filter(node -> ZONES.get(node.get("id").asInt() - 1).equals("east"))
            .map(node -> ProcessHandle.of(node.get("pid").asLong()).orElseThrow())
            .toList();
    assertThat(eastProcesses).hasSize(3);
    eastProcesses.forEach(ProcessHandle::destroyForcibly);
    ebb.sendKeyedLines(KEY_COUNT, "second");

    List<String> expectedLines =
        IntStream.range(0, 2 * KEY_COUNT)
            .mapToObj(index -> "key-" + index / 2 + (index % 2 == 0 ? " first 0 0" : " second 1 1"))
            .toList();
    var lines = new ArrayList<String>();
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .until(
            () -> {
              lines.addAll(ebb.readLines("counted", "reader", _ -> true));
              return lines.size() >= expectedLines.size();
            });
    assertThat(lines).containsExactlyInAnyOrderElementsOf(expectedLines);
  }

  /** For a preemption, the nodes of the east are spot machines, and no node names its zone. */
  private void startNodes(boolean isPreemption) throws IOException {
    Path jar = ebb.writePipelineJar(CountingPipeline.class);
    int kafkaPort = FreePorts.findRange(2 + ZONES.size());
    int httpPort = kafkaPort + 1;
    ebb.setPorts(kafkaPort, httpPort);
    for (int id = 1; id <= ZONES.size(); id++) {
      ebb.startEbb(
          List.of(
              "node",
              "--id=" + id,
              isPreemption
                  ? "--preemptible=" + ZONES.get(id - 1).equals("east")
                  : "--zone=" + ZONES.get(id - 1) + "/machine-" + id,
              "--roles=" + (id <= 3 ? "worker,coordinator" : "worker"),
              "--port=" + (id == 1 ? kafkaPort : 0),
              "--http-port=" + (id == 1 ? httpPort : 0),
              "--internal-port=" + (httpPort + id),
              "--coordinators=1=127.0.0.1:%d,2=127.0.0.1:%d,3=127.0.0.1:%d"
                  .formatted(httpPort + 1, httpPort + 2, httpPort + 3),
              "--data=node-" + id,
              "--store=store",
              "--jar=" + jar,
              "--pipeline=counting",
              "--min-workers=" + ZONES.size(),
              "--max-workers=" + ZONES.size(),
              "--cores=1",
              "--memory=64m"));
    }
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(ebb.fetchStatus().get("nodes").values())
                    .hasSameSizeAs(ZONES)
                    .allMatch(node -> node.get("tasks").asInt() > 0));
  }
}
