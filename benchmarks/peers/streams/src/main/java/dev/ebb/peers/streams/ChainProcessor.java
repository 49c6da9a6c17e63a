package dev.ebb.peers.streams;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.peers.common.ChainOutput;
import dev.ebb.peers.common.ChainPlan;
import dev.ebb.peers.common.ChainRunner;
import dev.ebb.peers.common.Handoff;
import dev.ebb.peers.common.KafkaRecords;
import dev.ebb.peers.common.Settings;
import dev.ebb.peers.common.ShardStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.apache.kafka.streams.processor.internals.ProcessorNode;
import org.apache.kafka.streams.processor.internals.ProcessorRecordContext;
import org.apache.kafka.streams.state.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Runs one chain for one partition, which is its shard. One Kafka record carries many handoffs.
 * That adds no latency, because the next chain sees nothing before the commit.
 */
@SuppressWarnings("NullAway.Init") // Kafka Streams calls init() first.
final class ChainProcessor
    implements Processor<byte[], byte[], byte[], byte[]>, ChainOutput, ShardStore {
  private final Settings settings;
  private final int chain;
  private final int partitionCount;
  private final int batchBytes;
  private InternalProcessorContext<byte[], byte[]> context;
  private KeyValueStore<byte[], byte[]> store;
  private CommitHook commitHook;
  private Codec<Handoff> codec;
  private ChainRunner runner;
  private int partition;

  /** By target chain and partition. */
  private Encoder[][] batches;

  ChainProcessor(Settings settings, int chain) {
    this.settings = settings;
    this.chain = chain;
    this.partitionCount = settings.getInt("partitions");
    this.batchBytes = settings.getInt("handoff-batch-bytes");
  }

  static String getSinkName(int chain, Object target) {
    return "sink-" + chain + "-" + target;
  }

  @Override
  public void init(ProcessorContext<byte[], byte[]> processorContext) {
    ChainPlan plan = ChainPlan.getPlan(settings, Thread.currentThread());
    context = (InternalProcessorContext<byte[], byte[]>) processorContext;
    partition = context.taskId().partition();
    store = context.getStateStore(plan.getChainName(chain));
    codec = plan.createHandoffCodec();
    batches = new Encoder[plan.getChainCount()][partitionCount];
    Arrays.stream(batches).forEach(encoders -> Arrays.setAll(encoders, _ -> new Encoder()));
    runner = new ChainRunner(plan, chain, this, this);
    runner.restoreTimers(partition);
    context.schedule(
        ChainRunner.TICK_INTERVAL, PunctuationType.WALL_CLOCK_TIME, _ -> runner.advanceTime());
    commitHook = context.getStateStore(CommitHook.getStoreName(plan.getChainName(chain)));
    ProcessorNode<?, ?, ?, ?> node = context.currentNode();
    commitHook.setAction(() -> flushBeforeCommit(node));
  }

  @Override
  public void close() {
    commitHook.clearCache();
  }

  @Override
  public void process(Record<byte[], byte[]> record) {
    if (chain == 0) {
      runner.processMessage(
          partition,
          KafkaRecords.toMessage(
              record.key(), record.value(), record.headers(), record.timestamp()));
      return;
    }
    var decoder = new Decoder(Bytes.wrap(record.value()));
    while (decoder.getRemaining() > 0) {
      runner.processHandoff(partition, codec.decode(decoder));
    }
  }

  @Override
  public void sendHandoff(Handoff handoff) {
    int targetPartition = handoff.getShard(partitionCount);
    Encoder batch = batches[handoff.chain()][targetPartition];
    codec.encode(handoff, batch);
    if (batch.getSize() >= batchBytes) {
      sendBatch(handoff.chain(), targetPartition);
    }
  }

  @Override
  public void sendMessage(String topic, Message message) {
    ProducerRecord<byte[], byte[]> record = KafkaRecords.toProducerRecord(topic, message);
    context.forward(
        new Record<>(record.key(), record.value(), System.currentTimeMillis(), record.headers()),
        getSinkName(chain, topic));
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) {
    return store.get(key);
  }

  @Override
  public void put(int shard, byte[] key, byte @Nullable [] value) {
    store.put(key, value);
  }

  /** Sets up the context as a punctuation does, because a commit has no current node or record. */
  private void flushBeforeCommit(ProcessorNode<?, ?, ?, ?> node) {
    ProcessorNode<?, ?, ?, ?> previousNode = context.currentNode();
    context.setCurrentNode(node);
    context.setRecordContext(
        new ProcessorRecordContext(System.currentTimeMillis(), -1, -1, null, new RecordHeaders()));
    try {
      runner.flush();
      for (int target = 0; target < batches.length; target++) {
        for (int targetPartition = 0; targetPartition < partitionCount; targetPartition++) {
          sendBatch(target, targetPartition);
        }
      }
    } finally {
      context.setCurrentNode(previousNode);
    }
  }

  private void sendBatch(int target, int targetPartition) {
    Encoder batch = batches[target][targetPartition];
    if (batch.getSize() > 0) {
      byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(targetPartition).array();
      context.forward(
          new Record<>(key, batch.toByteArray(), System.currentTimeMillis()),
          getSinkName(chain, target));
      batch.clear();
    }
  }
}
