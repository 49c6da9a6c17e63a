package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.checker.Checker;
import dev.ebb.benchmarks.checker.PipelineOutput;
import dev.ebb.benchmarks.cluster.Credentials;
import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.generator.KcatProducer;
import dev.ebb.benchmarks.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Creates the Kafka clients, with settings that ride through a failover. */
final class ClientOptions {
  private static final double POSITIONS_PER_SECOND_PER_THREAD = 300_000;
  private static final int MAX_THREADS = 256;

  private static final Map<String, Object> COMMON_SETTINGS =
      Map.of(
          CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, 1_500,
          CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG, 20,
          CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG, 100,
          CommonClientConfigs.RECONNECT_BACKOFF_MS_CONFIG, 20,
          CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG, 200,
          CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, 1_000,
          CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG, 1_000,
          CommonClientConfigs.METADATA_MAX_AGE_CONFIG, 10_000,
          CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, false);

  private static final Map<String, Object> PRODUCER_SETTINGS =
      Map.of(
          ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG,
          true,
          ProducerConfig.COMPRESSION_TYPE_CONFIG,
          "lz4",
          ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION,
          2,
          ProducerConfig.LINGER_MS_CONFIG,
          10,
          ProducerConfig.BATCH_SIZE_CONFIG,
          128 << 10,
          ProducerConfig.BUFFER_MEMORY_CONFIG,
          128 << 20,
          ProducerConfig.SEND_BUFFER_CONFIG,
          -1,
          ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
          300_000,
          ProducerConfig.MAX_BLOCK_MS_CONFIG,
          120_000);

  private static final Map<String, Object> CONSUMER_SETTINGS =
      Map.of(
          ConsumerConfig.ISOLATION_LEVEL_CONFIG,
          "read_committed",
          ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
          "none",
          ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG,
          false,
          ConsumerConfig.RECEIVE_BUFFER_CONFIG,
          -1,
          ConsumerConfig.MAX_POLL_RECORDS_CONFIG,
          10_000);

  @Option(
      names = "--threads",
      description = "Generator threads, each with a producer. Default: one per 300000 positions/s.")
  private @Nullable Integer threadCount;

  @Option(
      names = "--all-partitions",
      description = "Each producer writes to every partition. Default: to as few as possible.")
  private boolean usesAllPartitions;

  @Option(
      names = "--kcat-property",
      paramLabel = "<key=value>",
      description = "Generates through kcat, with this setting of librdkafka.")
  private List<String> kcatProperties = new ArrayList<>();

  @Option(
      names = "--producer-property",
      paramLabel = "<key=value>",
      description = "Overrides a producer setting.")
  private Map<String, String> producerOverrides = new LinkedHashMap<>();

  @Option(
      names = "--consumer-property",
      paramLabel = "<key=value>",
      description = "Overrides a consumer setting.")
  private Map<String, String> consumerOverrides = new LinkedHashMap<>();

  @Option(
      names = "--straggler-timeout",
      description = "How long after the load all output must have arrived. Default: 2m.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private Duration stragglerTimeout = Duration.ofMinutes(2);

  @Option(
      names = "--credentials",
      description =
          "For a secured cluster: the directory of a user who may produce, consume and monitor.")
  private @Nullable Path credentialsDirectory;

  Credentials getCredentials() {
    return new Credentials(credentialsDirectory);
  }

  Generator createGenerator(String bootstrap, Workload workload, Generator.Slice slice) {
    List<Producer<byte[], byte[]>> producers =
        Stream.generate(() -> createGeneratorProducer(bootstrap))
            .limit(getThreadCount(workload.getProfile().getPeakRate() / slice.count()))
            .toList();
    return new Generator(workload, slice, producers, usesAllPartitions);
  }

  Generator createIdleGenerator(String bootstrap, Workload workload) {
    try (Producer<byte[], byte[]> producer = createProducer(bootstrap, Map.of())) {
      return Generator.createIdle(workload, producer);
    }
  }

  Checker createChecker(String bootstrap, Workload workload) {
    return new Checker(PipelineOutput.of(workload), createConsumer(bootstrap));
  }

  KafkaProducer<byte[], byte[]> createProducer(String bootstrap, Map<String, Object> changes) {
    var defaults = new HashMap<>(PRODUCER_SETTINGS);
    defaults.putAll(changes);
    Map<String, Object> settings = mergeSettings(bootstrap, defaults, producerOverrides);
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  KafkaConsumer<byte[], byte[]> createConsumer(String bootstrap) {
    Map<String, Object> settings = mergeSettings(bootstrap, CONSUMER_SETTINGS, consumerOverrides);
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  Checker.Timeouts getTimeouts() {
    return Checker.Timeouts.ofStragglers(stragglerTimeout);
  }

  private Producer<byte[], byte[]> createGeneratorProducer(String bootstrap) {
    KafkaProducer<byte[], byte[]> producer = createProducer(bootstrap, Map.of());
    if (kcatProperties.isEmpty()) {
      return producer;
    }
    var options = new ArrayList<>(List.of("-b", bootstrap, "-X", "enable.idempotence=true"));
    if (credentialsDirectory != null) {
      options.addAll(List.of("-F", credentialsDirectory.resolve("kcat.conf").toString()));
    }
    kcatProperties.forEach(property -> options.addAll(List.of("-X", property)));
    try (producer) {
      return new KcatProducer(options, producer);
    }
  }

  private int getThreadCount(double peakRate) {
    if (threadCount != null) {
      return OptionChecks.requireInRange("--threads", threadCount, 1, MAX_THREADS);
    }
    long neededCount = (long) Math.ceil(peakRate / POSITIONS_PER_SECOND_PER_THREAD);
    return Math.clamp(neededCount, 1, Runtime.getRuntime().availableProcessors());
  }

  private Map<String, Object> mergeSettings(
      String bootstrap, Map<String, Object> clientSettings, Map<String, String> overrides) {
    var settings = new HashMap<>(COMMON_SETTINGS);
    settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrap);
    settings.putAll(clientSettings);
    settings.putAll(getCredentials().readKafkaSettings());
    settings.putAll(overrides);
    return settings;
  }
}
