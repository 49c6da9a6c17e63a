package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Carries a pipeline through four clusters, each restored from a backup that was taken of the one
 * before under load. A line is {@code KEY CLUSTER SEQUENCE}, and the pipeline appends two counts.
 */
class BackupIT {
  private static final Duration TIMEOUT = EbbProcesses.TIMEOUT;
  private static final List<Integer> SHARD_COUNTS = List.of(4, 4, 10, 3);
  private static final int KEY_COUNT = 50;

  @TempDir private Path directory;

  private EbbProcesses ebb;

  /** For each cluster, the lines per key that its backup must include. */
  private final List<Integer> acknowledgedCounts = new ArrayList<>();

  @BeforeEach
  void createProcesses() {
    ebb = new EbbProcesses(directory);
  }

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @Test
  void continuesExactlyWithTheSameMoreAndFewerShards() throws Exception {
    var groupLines = new ArrayList<String>();
    var crossingGroupLines = List.of(new ArrayList<String>(), new ArrayList<String>());
    ebb.startCluster(
        0,
        "--pipeline=counting",
        "--jar=" + ebb.writePipelineJar(CountingPipeline.class),
        "--shards=4");
    ebb.runEbb("topics", "counted", "--retention=12h", ebb.getUrlOption());
    var restoreOutput = new StringBuilder();
    for (int cluster = 0; cluster < SHARD_COUNTS.size() - 1; cluster++) {
      try (var load = new Load(cluster)) {
        await().atMost(TIMEOUT).until(() -> load.getAcknowledgedCount() >= 50);
        groupLines.addAll(ebb.readLines("counted", "group", _ -> true));
        if (cluster == 0) {
          crossingGroupLines
              .get(0)
              .addAll(ebb.readLines("copies", "crossing-0", partition -> partition == 0));
          crossingGroupLines
              .get(1)
              .addAll(ebb.readLines("copies", "crossing-1", partition -> partition == 1));
        }
        acknowledgedCounts.add(load.getAcknowledgedCount());
        ebb.runEbb(
            "backup",
            "backup-" + cluster,
            "--store=data-" + cluster + "/store",
            ebb.getUrlOption());
      }
      stopProcesses();
      restoreOutput.append(
          ebb.runEbb(
              "restore",
              "backup-" + cluster,
              "--store=data-" + (cluster + 1) + "/store",
              "--shards=" + SHARD_COUNTS.get(cluster + 1)));
      ebb.startCluster(cluster + 1);
    }
    var load = new Load(SHARD_COUNTS.size() - 1);
    try (load) {
      await().atMost(TIMEOUT).until(() -> load.getAcknowledgedCount() >= 10);
    }
    acknowledgedCounts.add(load.getAcknowledgedCount());

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              groupLines.addAll(ebb.readLines("counted", "group", _ -> true));
              verifyLines(groupLines);
            });
    List<String> allLines = ebb.readLines("counted", "new-group", _ -> true);
    verifyLines(allLines);
    for (int group = 0; group < 2; group++) {
      crossingGroupLines.get(group).addAll(ebb.readLines("copies", "crossing-" + group, _ -> true));
      assertThat(Set.copyOf(crossingGroupLines.get(group))).isEqualTo(Set.copyOf(allLines));
    }
    int reportedRepeatCount =
        Pattern.compile("will read (\\d+) records again")
            .matcher(restoreOutput)
            .results()
            .mapToInt(match -> Integer.parseInt(match.group(1)))
            .sum();
    assertThat(crossingGroupLines.stream().mapToInt(List::size).sum())
        .isEqualTo(2 * allLines.size() + reportedRepeatCount);
    assertThat(ebb.runEbb("topics", ebb.getUrlOption()))
        .containsPattern("lines +input +3")
        .containsPattern("counted .*12h");
    assertThat(ebb.runEbb(1, "restore", "backup-0", "--store=data-0/store"))
        .contains("must be empty");
    assertThat(ebb.runEbb(1, "backup", "backup-0", "--store=data-3/store", ebb.getUrlOption()))
        .contains("must be empty");
    assertThat(ebb.runEbb(2, "backup", "other", "--store=data-0/store", ebb.getUrlOption()))
        .contains("not the object store of cluster");
    assertThat(
            startNode("--id=9", "--store=data-2/store", "--coordinators=" + ebb.listCoordinators()))
        .contains("not the object store of cluster");
    assertThat(
            startNode(
                "--id=1",
                "--store=backup-0",
                "--roles=coordinator",
                "--coordinators=1=127.0.0.1:" + FreePorts.findRange(1)))
        .contains("the object store is a backup");
  }

  /** Returns the output of a node that must refuse to start. */
  private String startNode(String... options) throws Exception {
    return ebb.runEbb(
        2,
        Stream.concat(
                Stream.of("node", "--data=node", "--port=0", "--http-port=0", "--internal-port=0"),
                Stream.of(options))
            .toArray(String[]::new));
  }

  /**
   * Sends a line for every key each few milliseconds, mostly to a partition that must hand it on.
   */
  private final class Load implements AutoCloseable {
    private final KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", ebb.getBootstrapAddress()),
            new StringSerializer(),
            new StringSerializer());
    private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();
    private final AtomicIntegerArray countsByKey = new AtomicIntegerArray(KEY_COUNT);
    private int sequence;

    Load(int cluster) {
      sender.scheduleWithFixedDelay(() -> sendLines(cluster), 0, 20, TimeUnit.MILLISECONDS);
    }

    int getAcknowledgedCount() {
      return IntStream.range(0, KEY_COUNT).map(countsByKey::get).min().orElseThrow();
    }

    @Override
    public void close() {
      sender.close();
      producer.close();
      assertThat(getAcknowledgedCount()).isEqualTo(sequence);
    }

    private void sendLines(int cluster) {
      IntStream.range(0, KEY_COUNT)
          .forEach(
              key ->
                  producer.send(
                      new ProducerRecord<>(
                          "lines", key % 3, null, key + " " + cluster + " " + sequence),
                      (_, failure) -> countsByKey.addAndGet(key, failure == null ? 1 : 0)));
      sequence++;
    }
  }

  /** Each key must have a long enough prefix of each cluster's lines, in order and counted once. */
  private void verifyLines(List<String> lines) {
    Map<String, List<String>> linesByKey =
        lines.stream().collect(Collectors.groupingBy(CountingPipeline::getKey));
    assertThat(linesByKey.keySet()).hasSize(KEY_COUNT);
    linesByKey.forEach(
        (key, actual) -> {
          var expected = new ArrayList<String>();
          for (int cluster = 0; cluster < acknowledgedCounts.size(); cluster++) {
            String prefix = key + " " + cluster + " ";
            long count = actual.stream().filter(line -> line.startsWith(prefix)).count();
            for (int sequence = 0;
                sequence < Math.max(count, acknowledgedCounts.get(cluster));
                sequence++) {
              expected.add(prefix + sequence + " " + expected.size() + " " + expected.size());
            }
          }
          assertThat(actual).isEqualTo(expected);
        });
  }
}
