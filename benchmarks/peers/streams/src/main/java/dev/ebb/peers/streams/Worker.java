package dev.ebb.peers.streams;

import dev.ebb.peers.common.ChainPlan;
import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.StreamPartitioner;
import org.apache.kafka.streams.state.KeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.Stores;

/** A Kafka Streams instance. Arguments: the settings file, and the worker's index. */
public final class Worker {
  @SuppressWarnings("removal") // The interface has no other abstract method.
  private static final StreamPartitioner<byte[], byte[]> HANDOFF_PARTITIONER =
      (_, key, _, _) -> Optional.of(Set.of(ByteBuffer.wrap(key).getInt()));

  private Worker() {}

  public static void main(String[] args)
      throws IOException, InterruptedException, ExecutionException {
    Settings settings = Settings.readFile(Path.of(args[0]));
    ChainPlan plan = ChainPlan.getPlan(settings, Worker.class);
    createHandoffTopics(settings, plan);
    Properties properties = settings.getClientProperties("streams.");
    properties.putAll(
        Map.of(
            StreamsConfig.NUM_STREAM_THREADS_CONFIG, settings.getInt("threads"),
            StreamsConfig.STATE_DIR_CONFIG, settings.getString("directory") + "/state-" + args[1],
            StreamsConfig.DEFAULT_KEY_SERDE_CLASS_CONFIG, Serdes.ByteArraySerde.class,
            StreamsConfig.DEFAULT_VALUE_SERDE_CLASS_CONFIG, Serdes.ByteArraySerde.class,
            StreamsConfig.ROCKSDB_CONFIG_SETTER_CLASS_CONFIG, RocksDbTuning.class));
    new KafkaStreams(createTopology(settings, plan), properties).start();
  }

  /** Returns the name of the topic that {@code chain} reads. */
  private static String getTopic(ChainPlan plan, int chain) {
    return chain == 0 ? plan.getInputTopic() : "handoffs-" + plan.getChainName(chain);
  }

  private static void createHandoffTopics(Settings settings, ChainPlan plan)
      throws InterruptedException, ExecutionException {
    List<NewTopic> topics =
        IntStream.range(1, plan.getChainCount())
            .mapToObj(
                chain -> new NewTopic(getTopic(plan, chain), Optional.empty(), Optional.empty()))
            .toList();
    try (Admin admin = Admin.create(settings.getClientProperties("admin."))) {
      admin.createTopics(topics).all().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof TopicExistsException)) {
        throw e;
      }
    }
  }

  private static Topology createTopology(Settings settings, ChainPlan plan) {
    var topology = new Topology();
    for (int chain = 0; chain < plan.getChainCount(); chain++) {
      addChain(topology, settings, plan, chain);
    }
    return topology;
  }

  private static void addChain(Topology topology, Settings settings, ChainPlan plan, int chain) {
    String name = plan.getChainName(chain);
    KeyValueBytesStoreSupplier store =
        settings.isEnabled("rocksdb")
            ? Stores.persistentKeyValueStore(name)
            : Stores.inMemoryKeyValueStore(name);
    topology
        .addSource(name + "-source", getTopic(plan, chain))
        .addProcessor(name, () -> new ChainProcessor(settings, chain), name + "-source")
        .addStateStore(
            Stores.keyValueStoreBuilder(store, Serdes.ByteArray(), Serdes.ByteArray()), name)
        .addStateStore(new CommitHook.Builder(name), name);
    for (int target : plan.getTargetChains(chain)) {
      topology.addSink(
          ChainProcessor.getSinkName(chain, target),
          getTopic(plan, target),
          HANDOFF_PARTITIONER,
          name);
    }
    for (String topic : plan.getOutputTopics(chain)) {
      topology.addSink(ChainProcessor.getSinkName(chain, topic), topic, name);
    }
  }
}
