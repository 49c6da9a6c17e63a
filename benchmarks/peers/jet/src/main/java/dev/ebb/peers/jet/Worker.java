package dev.ebb.peers.jet;

import com.hazelcast.config.Config;
import com.hazelcast.config.JoinConfig;
import com.hazelcast.config.NetworkConfig;
import com.hazelcast.config.SerializerConfig;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.jet.config.JobConfig;
import com.hazelcast.jet.config.ProcessingGuarantee;
import com.hazelcast.jet.core.DAG;
import com.hazelcast.jet.core.Edge;
import com.hazelcast.jet.core.EventTimePolicy;
import com.hazelcast.jet.core.Vertex;
import com.hazelcast.jet.kafka.KafkaProcessors;
import com.hazelcast.nio.serialization.ByteArraySerializer;
import dev.ebb.api.codec.Codec;
import dev.ebb.peers.common.ChainPlan;
import dev.ebb.peers.common.Handoff;
import dev.ebb.peers.common.KafkaRecords;
import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A Hazelcast member. Arguments: the settings file, and the worker's index. */
public final class Worker {
  private static final String HOST = "127.0.0.1";

  private Worker() {}

  public static void main(String[] args) throws IOException {
    Settings settings = Settings.readFile(Path.of(args[0]));
    int index = Integer.parseInt(args[1]);
    ChainPlan plan = ChainPlan.getPlan(settings, 0);
    HazelcastInstance member = Hazelcast.newHazelcastInstance(createConfig(settings, plan, index));
    if (index == 0) {
      var job =
          new JobConfig()
              .setProcessingGuarantee(
                  settings.isEnabled("exactly-once")
                      ? ProcessingGuarantee.EXACTLY_ONCE
                      : ProcessingGuarantee.NONE)
              .setSnapshotIntervalMillis(settings.getInt("snapshot-interval-ms"))
              .setMetricsEnabled(false);
      member.getJet().newJob(createDag(settings, plan), job);
    }
  }

  private static Config createConfig(Settings settings, ChainPlan plan, int index) {
    int firstPort = settings.getInt("port");
    var config = new Config().setClusterName("fleet-" + firstPort);
    settings.getSection("jet.").values().forEach(config::setProperty);
    // A member talks only to the listed members on the loopback interface.
    config
        .setProperty("hazelcast.phone.home.enabled", "false")
        .setProperty("hazelcast.socket.bind.any", "false")
        .setProperty("hazelcast.initial.min.cluster.size", settings.getString("workers"));
    NetworkConfig network = config.getNetworkConfig();
    network.setPort(firstPort + index).setPortAutoIncrement(false);
    network.getInterfaces().setEnabled(true).addInterface(HOST);
    JoinConfig join = network.getJoin();
    join.getAutoDetectionConfig().setEnabled(false);
    join.getMulticastConfig().setEnabled(false);
    join.getTcpIpConfig().setEnabled(true).addMember(HOST + ":" + firstPort);

    config.getMetricsConfig().setEnabled(false);
    config
        .getJetConfig()
        .setEnabled(true)
        .setCooperativeThreadCount(settings.getInt("threads"))
        .setScaleUpDelayMillis(settings.getInt("scale-up-delay-ms"))
        .setFlowControlPeriodMs(settings.getInt("flow-control-period-ms"))
        .getDefaultEdgeConfig()
        .setQueueSize(settings.getInt("queue-size"));
    config
        .getSerializationConfig()
        .addSerializerConfig(
            new SerializerConfig()
                .setTypeClass(Handoff.class)
                .setImplementation(new HandoffSerializer(plan.createHandoffCodec())));
    return config;
  }

  private static DAG createDag(Settings settings, ChainPlan plan) {
    var dag = new DAG();
    int threadCount = settings.getInt("threads");
    Vertex source =
        dag.newVertex(
                "source",
                KafkaProcessors.streamKafkaP(
                    settings.getClientProperties("consumer."),
                    (ConsumerRecord<byte[], byte[]> record) -> KafkaRecords.toMessage(record),
                    EventTimePolicy.noEventTime(),
                    plan.getInputTopic()))
            .localParallelism(threadCount);
    Vertex sink =
        dag.newVertex(
                "sink",
                KafkaProcessors.writeKafkaP(
                    settings.getClientProperties("producer."),
                    (ProducerRecord<byte[], byte[]> record) -> record,
                    settings.isEnabled("exactly-once")))
            .localParallelism(1);
    List<Vertex> vertices =
        IntStream.range(0, plan.getChainCount())
            .mapToObj(
                chain ->
                    dag.newVertex(
                            plan.getChainName(chain), () -> new ChainProcessor(settings, chain))
                        .localParallelism(threadCount))
            .toList();
    dag.edge(Edge.between(source, vertices.getFirst()).isolated());
    for (int chain = 0; chain < vertices.size(); chain++) {
      int ordinal = 0;
      for (int target : plan.getTargetChains(chain)) {
        dag.edge(
            createEdge(dag, vertices.get(chain), ordinal++, vertices.get(target))
                .distributed()
                .partitioned(
                    (Handoff handoff) -> ChainProcessor.getShard(handoff), new ShardPartitioner()));
      }
      if (!plan.getOutputTopics(chain).isEmpty()) {
        dag.edge(createEdge(dag, vertices.get(chain), ordinal, sink));
      }
    }
    return dag;
  }

  private static Edge createEdge(DAG dag, Vertex source, int ordinal, Vertex target) {
    return Edge.from(source, ordinal).to(target, dag.getInboundEdges(target.getName()).size());
  }

  private record HandoffSerializer(Codec<Handoff> codec) implements ByteArraySerializer<Handoff> {
    @Override
    public byte[] write(Handoff handoff) {
      return codec.toByteArray(handoff);
    }

    @Override
    public Handoff read(byte[] bytes) {
      return codec.fromByteArray(bytes);
    }

    @Override
    public int getTypeId() {
      return 1;
    }
  }
}
