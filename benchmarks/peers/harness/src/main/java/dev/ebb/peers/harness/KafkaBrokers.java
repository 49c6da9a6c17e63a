package dev.ebb.peers.harness;

import dev.ebb.benchmarks.cluster.FreePorts;
import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Three Kafka processes that are both broker and controller, with the pipeline's topics. */
final class KafkaBrokers implements AutoCloseable {
  private static final int BROKER_COUNT = 3;
  private static final String HOST = "127.0.0.1";
  private static final String CONSUMER_GROUP = "fleet";

  private final Settings settings;
  private final int firstPort = FreePorts.findRange(2 * BROKER_COUNT);
  private final Admin admin;

  KafkaBrokers(Settings settings) throws IOException {
    this.settings = settings;
    this.admin =
        Admin.create(Map.of("bootstrap.servers", getBootstrap(), "enable.metrics.push", false));
  }

  String getBootstrap() {
    return joinBrokers(id -> HOST + ":" + (firstPort + id));
  }

  void start(Processes processes) throws IOException, InterruptedException, ExecutionException {
    String clusterId = Uuid.randomUuid().toString();
    for (int id = 0; id < BROKER_COUNT; id++) {
      Path file = Path.of(settings.getString("directory"), "broker-" + id + ".properties");
      createBrokerSettings(id).writeFile(file);
      processes.startProcess(
          "broker-" + id,
          Installation.createJavaCommand(
              "broker",
              "Broker",
              settings.getWords("broker-jvm-options"),
              file.toString(),
              clusterId));
    }
    while (admin.describeCluster().nodes().get().size() < BROKER_COUNT) {
      processes.throwIfAnyFailed();
      Thread.sleep(100);
    }
    var topics = new ArrayList<NewTopic>();
    topics.add(
        new NewTopic(
            settings.getString("input-topic"),
            settings.getInt("partitions"),
            (short) BROKER_COUNT));
    // One partition for each output topic makes the fewest requests and transaction markers.
    settings
        .getWords("output-topics")
        .forEach(topic -> topics.add(new NewTopic(topic, 1, (short) BROKER_COUNT)));
    admin.createTopics(topics).all().get();
  }

  /** Returns the number of input records after the offsets that the engine has committed. */
  long fetchConsumerLag() throws InterruptedException, ExecutionException {
    Map<TopicPartition, OffsetSpec> request =
        IntStream.range(0, settings.getInt("partitions"))
            .mapToObj(partition -> new TopicPartition(settings.getString("input-topic"), partition))
            .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
    Map<TopicPartition, OffsetAndMetadata> committed =
        admin.listConsumerGroupOffsets(CONSUMER_GROUP).partitionsToOffsetAndMetadata().get();
    return admin.listOffsets(request).all().get().entrySet().stream()
        .mapToLong(
            end ->
                end.getValue().offset()
                    - committed.getOrDefault(end.getKey(), new OffsetAndMetadata(0)).offset())
        .sum();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private Settings createBrokerSettings(int id) {
    int controllerPort = firstPort + BROKER_COUNT;
    return settings
        .getSection("broker.")
        .withOverrides(
            Map.of(
                "node.id", Integer.toString(id),
                "process.roles", "broker,controller",
                "controller.listener.names", "CONTROLLER",
                "controller.quorum.voters",
                    joinBrokers(voter -> voter + "@" + HOST + ":" + (controllerPort + voter)),
                "listeners",
                    "PLAINTEXT://%s:%d,CONTROLLER://%s:%d"
                        .formatted(HOST, firstPort + id, HOST, controllerPort + id),
                "num.partitions", settings.getString("partitions"),
                "log.dirs", settings.getString("directory") + "/broker-" + id));
  }

  private static String joinBrokers(IntFunction<String> formatter) {
    return IntStream.range(0, BROKER_COUNT).mapToObj(formatter).collect(Collectors.joining(","));
  }
}
