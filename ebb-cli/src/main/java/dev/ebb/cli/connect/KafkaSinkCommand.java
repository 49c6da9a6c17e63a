package dev.ebb.cli.connect;

import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ebb connect sink}. */
@Command(name = "sink", description = "Copy an output topic into a Kafka topic.")
final class KafkaSinkCommand implements Callable<Integer> {

  @Parameters(paramLabel = "TOPIC", description = "An output topic.")
  private String topic = "";

  @Mixin private KafkaOptions kafka = new KafkaOptions();

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "The Kafka ports of Ebb's workers. Default: ${DEFAULT-VALUE}.")
  private String bootstrapServers = "127.0.0.1:9092";

  @Option(
      names = "--client-config",
      paramLabel = "FILE",
      description = "Client properties for Ebb, if it is secured.")
  private @Nullable Path clientConfigFile;

  @Option(
      names = "--allow-duplicates",
      description =
          "Start although another cluster's sink may have copied the same records, as before a"
              + " restore.")
  private boolean allowsDuplicates;

  @Option(
      names = "--skip",
      split = ",",
      paramLabel = "ID",
      description = "Skip these records, as 3:17, if Kafka rejects them.")
  private Set<String> skippedIds = new HashSet<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!skippedIds.stream().allMatch(id -> id.matches("\\d+:\\d+"))) {
      throw new ConfigurationException("--skip takes PARTITION:OFFSET, but has " + skippedIds);
    }
    Map<String, Object> ebbConfig = KafkaOptions.loadConfig(bootstrapServers, clientConfigFile);
    Map<String, Object> kafkaConfig = kafka.loadConfig();
    try (var ebbAdmin = Admin.create(ebbConfig);
        var kafkaAdmin = Admin.create(kafkaConfig)) {
      List<TopicPartition> partitions =
          KafkaClients.listPartitions(KafkaClients.describeTopic(ebbAdmin, topic));
      int targetPartitionCount =
          KafkaClients.describeTopic(kafkaAdmin, kafka.getTopic()).partitions().size();
      var progress =
          new SinkProgress(ebbAdmin.describeCluster().clusterId().get(), topic, kafka.getTopic());
      ebbConfig.put("group.id", progress.getSinkId());
      var producerConfig = new HashMap<>(kafkaConfig);
      producerConfig.put("transactional.id", progress.getSinkId());
      var clusterCheck = new ClusterCheck(progress.clusterId());
      try (var consumer = KafkaClients.createConsumer(ebbConfig, clusterCheck);
          var producer =
              new KafkaProducer<>(
                  producerConfig, new ByteArraySerializer(), new ByteArraySerializer())) {
        producer.initTransactions();
        SequencedMap<String, SinkProgress.Position> positions =
            progress.readPositions(kafkaAdmin, kafkaConfig);
        Map<Integer, Long> offsets =
            new SinkStart(
                    group -> readGroupOffsets(ebbAdmin, group),
                    allowsDuplicates,
                    kafka.isLossAllowed())
                .findOffsets(progress.getSinkId(), positions);
        consumer.assign(partitions);
        if (offsets.isEmpty()) {
          consumer.seekToBeginning(partitions);
        } else {
          partitions.forEach(
              each -> kafka.resumeAt(consumer, each, offsets.getOrDefault(each.partition(), 0L)));
        }
        var group = new SinkGroup(consumer, topic);
        var writer =
            new SinkWriter(
                producer,
                kafkaAdmin,
                progress,
                group,
                targetPartitionCount,
                id -> kafka.isLossAllowed() || skippedIds.contains(id));
        new KafkaSink(topic, consumer, clusterCheck, group, writer)
            .copyUntilFailure(
                positions.getOrDefault(progress.getSinkId(), SinkProgress.Position.ABSENT));
        return 0;
      }
    } catch (KafkaException e) {
      throw KafkaClients.describeFailure(e);
    } catch (ExecutionException e) {
      throw new IOException("cannot describe the Ebb cluster: " + e.getMessage(), e);
    }
  }

  private static Map<TopicPartition, OffsetAndMetadata> readGroupOffsets(
      Admin admin, String groupId) throws IOException, InterruptedException {
    try {
      return admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata().get();
    } catch (ExecutionException e) {
      throw new IOException("cannot read the group " + groupId + ": " + e.getMessage(), e);
    }
  }
}
