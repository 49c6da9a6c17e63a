package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.cluster.LocalCluster;
import dev.ebb.benchmarks.records.HttpRecordWriter;
import dev.ebb.benchmarks.records.KafkaRecordWriter;
import dev.ebb.benchmarks.records.RecordWriter;
import dev.ebb.benchmarks.records.RecordsLoad;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.ProducerConfig;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the throughput of a local cluster for one kind of client, record and state. */
@Command(
    name = "records",
    description = "Saturate a local cluster with synthetic records, and verify each key's digest.")
public final class RecordsCommand implements Callable<Integer> {
  private static final int MIN_NODE_COUNT = 3;
  private static final int MAX_BATCH_OVERHEAD_BYTES = 100;

  /** Exceeds the sum of the slide and the disorder of the pipeline's windows. */
  private static final Duration WINDOW_CLOSING_DELAY = Duration.ofSeconds(8);

  enum Stage {
    DIGEST,
    LIST,
    OVERWRITE,
    TIMER,
    MAP,
    TTL_VALUE,
    TTL_MAP,
    TTL_LIST,
    TUMBLING,
    SLIDING,
    UPDATING,
    INTERVAL_JOIN,
    TEMPORAL_JOIN,
    DEDUPLICATE,
    DEDUPLICATE_EVENT_TIME,
    ASYNC,
    COPY;

    boolean awaitsWatermark() {
      return EnumSet.of(TUMBLING, SLIDING, UPDATING, INTERVAL_JOIN, TEMPORAL_JOIN).contains(this);
    }
  }

  enum Client {
    KAFKA,
    UNBATCHED,
    OTHER_PARTITIONER,
    HTTP
  }

  private record Sample(long nanoTime, double cpuSeconds, long recordCount) {}

  @Option(names = "--stage", description = "What the pipeline does: ${COMPLETION-CANDIDATES}.")
  private Stage stage = Stage.DIGEST;

  @Option(names = "--client", description = "How records are sent: ${COMPLETION-CANDIDATES}.")
  private Client client = Client.KAFKA;

  @Option(names = "--writers", description = "Clients, each with its own connections and keys.")
  private int writerCount = 2;

  @Option(names = "--keys", description = "The number of keys.")
  private int keyCount = 100_000;

  @Option(names = "--record-bytes", description = "The size of a record's value.")
  private int recordBytes = 100;

  @Option(names = "--workers", description = "The number of workers.")
  private int workerCount = 1;

  @Option(
      names = "--warm-up",
      description = "The load before the timed phase.",
      defaultValue = "20s")
  private Duration warmUp = Duration.ZERO;

  @Option(names = "--duration", description = "The timed phase.", defaultValue = "10s")
  private Duration duration = Duration.ZERO;

  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final ClientOptions clients = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    OptionChecks.requireInRange("--keys", keyCount, 1, RecordsLoad.MAX_KEY_COUNT);
    OptionChecks.requireInRange("--writers", writerCount, 1, Math.min(keyCount, 4096));
    OptionChecks.requireInRange("--record-bytes", recordBytes, 64, 1_000_000);
    OptionChecks.requireInRange("--workers", workerCount, 1, 64);
    LocalCluster.Config config =
        clusterOptions.createConfig(
            "records",
            Math.max(workerCount, MIN_NODE_COUNT),
            List.of(
                "--workers=" + workerCount,
                "--param=stage=" + stage.name().toLowerCase(Locale.ROOT)));
    try (var cluster = new LocalCluster(config, clients.getCredentials())) {
      cluster.start();
      CpuSet clientCpus = CpuSet.readAllowed().subtract(config.cpus());
      if (!clientCpus.cpus().isEmpty()) {
        clientCpus.pinCurrentProcess();
      }
      runLoad(cluster);
    }
    return CommandLine.ExitCode.OK;
  }

  private void runLoad(LocalCluster cluster) throws InterruptedException, ExecutionException {
    var load = new RecordsLoad(keyCount, recordBytes, writerCount, () -> createWriter(cluster));
    load.awaitPreload();
    Thread.sleep(warmUp);
    Sample writeStart = takeSample(cluster, load.getRecordCount());
    Thread.sleep(duration);
    Sample writeEnd = takeSample(cluster, load.getRecordCount());
    load.finish(stage.awaitsWatermark() ? WINDOW_CLOSING_DELAY : Duration.ZERO);
    try (var consumer = clients.createConsumer(cluster.getBootstrapAddress())) {
      Sample readStart = takeSample(cluster, 0);
      Sample readEnd = takeSample(cluster, load.verifyResults(consumer, stage == Stage.COPY));
      Report.printLine("verdict: CORRECT, %,d digests", keyCount);
      printRate("written", writeStart, writeEnd);
      if (stage == Stage.COPY) {
        printRate("read", readStart, readEnd);
      }
    }
  }

  private RecordWriter createWriter(LocalCluster cluster) {
    if (client == Client.HTTP) {
      return new HttpRecordWriter(cluster.getAdminUri());
    }
    // The buffers are small, so that a record counts at about the time of its acknowledgement.
    int singleBatchBytes = recordBytes + MAX_BATCH_OVERHEAD_BYTES;
    Map<String, Object> settings =
        client == Client.UNBATCHED
            ? Map.ofEntries(
                Map.entry(ProducerConfig.COMPRESSION_TYPE_CONFIG, "none"),
                Map.entry(ProducerConfig.BATCH_SIZE_CONFIG, 0),
                Map.entry(ProducerConfig.LINGER_MS_CONFIG, 0),
                Map.entry(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 5),
                Map.entry(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, singleBatchBytes),
                Map.entry(ProducerConfig.BUFFER_MEMORY_CONFIG, 5 * singleBatchBytes))
            : Map.of(
                ProducerConfig.BUFFER_MEMORY_CONFIG,
                8 << 20,
                ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION,
                5);
    return new KafkaRecordWriter(
        clients.createProducer(cluster.getBootstrapAddress(), settings),
        client == Client.OTHER_PARTITIONER);
  }

  private static Sample takeSample(LocalCluster cluster, long recordCount) {
    return new Sample(System.nanoTime(), cluster.readCpuSeconds(), recordCount);
  }

  private void printRate(String label, Sample start, Sample end) {
    long recordCount = end.recordCount - start.recordCount;
    double rate = recordCount * 1e9 / (end.nanoTime - start.nanoTime);
    Report.printLine(
        "%s: %,.0f records/s, %,.0f MB/s, %,.2f CPU-microseconds per record in all nodes",
        label,
        rate,
        rate * recordBytes / 1e6,
        (end.cpuSeconds - start.cpuSeconds) * 1e6 / recordCount);
  }
}
