package dev.ebb.peers.flink;

import dev.ebb.api.Message;
import dev.ebb.peers.common.ChainOutput;
import dev.ebb.peers.common.ChainPlan;
import dev.ebb.peers.common.ChainRunner;
import dev.ebb.peers.common.Handoff;
import dev.ebb.peers.common.Settings;
import dev.ebb.peers.common.ShardStore;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.api.common.typeutils.base.array.BytePrimitiveArraySerializer;
import org.apache.flink.runtime.state.CheckpointableKeyedStateBackend;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.FlinkRuntimeException;
import org.apache.flink.util.OutputTag;
import org.jspecify.annotations.Nullable;

/**
 * Runs one chain. Handoffs are side outputs, and the state cache is flushed before each barrier.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open() first.
final class ChainOperator<T> extends AbstractStreamOperator<ChainOperator.TopicMessage>
    implements OneInputStreamOperator<T, ChainOperator.TopicMessage>, ChainOutput, ShardStore {
  record TopicMessage(String topic, Message message) {}

  /** Passes an input record to the runner. */
  interface Dispatcher<T> extends Serializable {
    void dispatchRecord(ChainRunner runner, T record);
  }

  private final Settings settings;
  private final int chain;
  private final ShardKeys shardKeys;
  private final Dispatcher<T> dispatcher;
  private transient List<OutputTag<Handoff>> tagsByChain;
  private transient StreamRecord<Handoff> handoffRecord;
  private transient ChainRunner runner;

  /** The keys are bytes, held in strings because the heap backend compares keys with equals. */
  private transient MapState<String, byte[]> entries;

  ChainOperator(Settings settings, int chain, ShardKeys shardKeys, Dispatcher<T> dispatcher) {
    this.settings = settings;
    this.chain = chain;
    this.shardKeys = shardKeys;
    this.dispatcher = dispatcher;
  }

  OutputTag<Handoff> createTag(int targetChain) {
    return new OutputTag<>(Integer.toString(targetChain), new HandoffSerializer.Type(settings));
  }

  @Override
  public void open() throws Exception {
    ChainPlan plan =
        ChainPlan.getPlan(settings, getRuntimeContext().getTaskInfo().getIndexOfThisSubtask());
    tagsByChain = IntStream.range(0, plan.getChainCount()).mapToObj(this::createTag).toList();
    handoffRecord = new StreamRecord<>(null);
    runner = new ChainRunner(plan, chain, this, this);
    if (getKeyedStateBackend() instanceof CheckpointableKeyedStateBackend<?> backend) {
      entries =
          getPartitionedState(
              new MapStateDescriptor<>(
                  "entries", StringSerializer.INSTANCE, BytePrimitiveArraySerializer.INSTANCE));
      backend.getKeyGroupRange().forEach(runner::restoreTimers);
    }
    long tickMs = ChainRunner.TICK_INTERVAL.toMillis();
    var _ = getProcessingTimeService().scheduleWithFixedDelay(_ -> advanceTime(), tickMs, tickMs);
  }

  /** Saves Flink's selection of the key for each record, which only a cache miss needs. */
  @Override
  public boolean hasKeyContext1() {
    return false;
  }

  @Override
  public void processElement(StreamRecord<T> element) {
    dispatcher.dispatchRecord(runner, element.getValue());
  }

  @Override
  public void processWatermark(Watermark watermark) throws Exception {
    runner.advanceWatermark(watermark.getTimestamp());
    super.processWatermark(watermark);
  }

  private void advanceTime() {
    runner.advanceTime();
    int parallelism = getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks();
    runner
        .findSourceWatermarkMs(shardKeys.getCount() / parallelism)
        .ifPresent(timeMs -> output.emitWatermark(new Watermark(timeMs)));
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    runner.flush();
  }

  @Override
  public void sendHandoff(Handoff handoff) {
    output.collect(tagsByChain.get(handoff.chain()), handoffRecord.replace(handoff));
  }

  @Override
  public void sendMessage(String topic, Message message) {
    output.collect(new StreamRecord<>(new TopicMessage(topic, message)));
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) {
    setCurrentKey(shardKeys.getKey(shard));
    try {
      return entries.get(new String(key, StandardCharsets.ISO_8859_1));
    } catch (Exception e) {
      throw new FlinkRuntimeException("could not read the state of shard " + shard, e);
    }
  }

  @Override
  public void put(int shard, byte[] key, byte @Nullable [] value) {
    setCurrentKey(shardKeys.getKey(shard));
    String mapKey = new String(key, StandardCharsets.ISO_8859_1);
    try {
      if (value == null) {
        entries.remove(mapKey);
      } else {
        entries.put(mapKey, value);
      }
    } catch (Exception e) {
      throw new FlinkRuntimeException("could not write the state of shard " + shard, e);
    }
  }
}
