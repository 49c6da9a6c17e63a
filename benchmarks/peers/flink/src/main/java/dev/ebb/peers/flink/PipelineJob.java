package dev.ebb.peers.flink;

import dev.ebb.api.Message;
import dev.ebb.peers.common.ChainPlan;
import dev.ebb.peers.common.Handoff;
import dev.ebb.peers.common.KafkaRecords;
import dev.ebb.peers.common.Settings;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.api.java.typeutils.GenericTypeInfo;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Builds the job graph: one fused operator for each chain, with its Kafka sink chained to it. */
final class PipelineJob {
  /** A record of the input topic, with its partition. */
  record Input(int partition, Message message) {}

  private final Settings settings;
  private final ChainPlan plan;
  private final ShardKeys shardKeys;
  private final Map<Integer, DataStream<Handoff>> inputsByChain = new HashMap<>();

  PipelineJob(Settings settings) {
    this.settings = settings;
    this.plan = ChainPlan.getPlan(settings, 0);
    this.shardKeys = new ShardKeys(settings.getInt("partitions"));
  }

  void addOperators(StreamExecutionEnvironment environment) {
    int[] shardsByPartition =
        shardKeys.mapPartitionsToShards(plan.getInputTopic(), environment.getParallelism());
    DataStream<Input> input =
        environment.fromSource(createSource(), WatermarkStrategy.noWatermarks(), "source");
    if (settings.isEnabled("co-partitioned")) {
      ShardKeys keys = shardKeys;
      KeySelector<Input, Integer> selector =
          record -> keys.getKey(shardsByPartition[record.partition()]);
      input = DataStreamUtils.reinterpretAsKeyedStream(input, selector, Types.INT);
    }
    addChain(
        0,
        input,
        (runner, record) ->
            runner.processMessage(shardsByPartition[record.partition()], record.message()));
    for (int chain = 1; chain < plan.getChainCount(); chain++) {
      ShardKeys keys = shardKeys;
      addChain(
          chain,
          Objects.requireNonNull(inputsByChain.get(chain))
              .keyBy(handoff -> keys.getKey(handoff.getShard(keys.getCount())), Types.INT),
          (runner, handoff) -> runner.processHandoff(handoff.getShard(keys.getCount()), handoff));
    }
  }

  private <T> void addChain(
      int chain, DataStream<T> input, ChainOperator.Dispatcher<T> dispatcher) {
    String name = plan.getChainName(chain);
    var operator = new ChainOperator<>(settings, chain, shardKeys, dispatcher);
    SingleOutputStreamOperator<ChainOperator.TopicMessage> stream =
        input
            .transform(name, new GenericTypeInfo<>(ChainOperator.TopicMessage.class), operator)
            .uid(name);
    for (int target : plan.getTargetChains(chain)) {
      DataStream<Handoff> handoffs = stream.getSideOutput(operator.createTag(target));
      inputsByChain.merge(target, handoffs, (left, right) -> left.union(right));
    }
    if (!plan.getOutputTopics(chain).isEmpty()) {
      stream.sinkTo(createSink(chain)).uid(name + "-sink");
    }
  }

  private KafkaSource<Input> createSource() {
    return KafkaSource.<Input>builder()
        .setProperties(settings.getClientProperties("consumer."))
        .setTopics(plan.getInputTopic())
        .setStartingOffsets(OffsetsInitializer.earliest())
        .setDeserializer(new InputSchema())
        .build();
  }

  private KafkaSink<ChainOperator.TopicMessage> createSink(int chain) {
    boolean isExactlyOnce = settings.isEnabled("exactly-once");
    return KafkaSink.<ChainOperator.TopicMessage>builder()
        .setKafkaProducerConfig(settings.getClientProperties("producer."))
        .setDeliveryGuarantee(
            isExactlyOnce ? DeliveryGuarantee.EXACTLY_ONCE : DeliveryGuarantee.NONE)
        .setTransactionalIdPrefix(plan.getChainName(chain))
        .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING)
        .setRecordSerializer(new OutputSchema(plan.getOutputTopics(chain)))
        .build();
  }

  /** With object reuse, Flink serializes nothing between chained operators, so Kryo never runs. */
  private static final class InputSchema implements KafkaRecordDeserializationSchema<Input> {
    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Input> collector) {
      collector.collect(new Input(record.partition(), KafkaRecords.toMessage(record)));
    }

    @Override
    public TypeInformation<Input> getProducedType() {
      return new GenericTypeInfo<>(Input.class);
    }
  }
}
