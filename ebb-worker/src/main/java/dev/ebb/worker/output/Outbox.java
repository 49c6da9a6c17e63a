package dev.ebb.worker.output;

import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.handoff.HandoffBuffer;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * A task's channels to other tasks. They share one limit, so a dead target uses up only the room
 * that its own records take, and the other keys continue until then.
 *
 * <p>Channels within the chain, which carry records that arrived at the wrong partition or whose
 * key a deploy has changed, form cycles. They are limited separately, and block ingress but never
 * processing, so that backpressure cannot deadlock.
 *
 * <p>The limit may be minutes of work for a costly stage. While a later task is overloaded, the
 * outbox therefore <em>throttles</em>: any refusal by that task blocks it, and producers wait until
 * their records are admitted there.
 */
public final class Outbox {
  /** Throttled producers have a backlog of their own, which would fill the outbox at once. */
  private static final long THROTTLING_HOLD_MS = 20_000;

  /** The end of a channel at some moment. */
  public record Mark(Channel channel, long endSequence) {
    public boolean isAcknowledged() {
      return channel.getAcknowledgedEnd() >= endSequence;
    }
  }

  private final Executor loop;
  private final TaskId task;
  private final boolean isSingleMachine;
  private final LongSupplier limitBytes;
  private final Consumer<Channel> onChannelReady;
  private final Runnable onProgress;
  private final List<Channel> channels = new ArrayList<>();
  private final OpenHandoffs openHandoffs = new OpenHandoffs();
  private final List<Mark> deferredAcknowledgements = new ArrayList<>();
  private ChannelIndex[] channelsByTarget = {};
  private boolean[] carriesIngressByChain = {};
  private long[] recordCountsByChain = {};
  private long[] bytesByChain = {};
  private SliceGroup sliceGroup = new SliceGroup();
  private Set<Integer> tableChains = Set.of();
  private long downstreamBytes;
  private int congestedCount;
  private boolean isThrottling;
  private long throttlingEndMs;
  private long timeMs;
  private boolean isRetainingSlices;
  private boolean isProgressScheduled;
  private boolean isClosed;

  /**
   * Restores the channels of {@code snapshot}.
   *
   * @param onChannelReady receives a channel when it gets slices to send
   * @param onProgress runs when acknowledged slices have been freed
   */
  public Outbox(
      Executor loop,
      TaskId task,
      Layout layout,
      TaskSnapshot snapshot,
      boolean isSingleMachine,
      LongSupplier limitBytes,
      Consumer<Channel> onChannelReady,
      Runnable onProgress) {
    this.loop = loop;
    this.task = task;
    this.isSingleMachine = isSingleMachine;
    this.limitBytes = limitBytes;
    this.onChannelReady = onChannelReady;
    this.onProgress = onProgress;
    adoptLayout(layout);
    snapshot.channels().forEach(this::openChannel);
  }

  /**
   * Returns whether the tasks of {@code chain} may send on {@code link}. Those of its target chain
   * forward the records and the dead letters whose key another task owns.
   */
  public static boolean canSend(int chain, Layout.Link link) {
    return link.sourceChain() == chain || link.targetChain() == chain;
  }

  /** Makes room for the chains and links that {@code layout} adds. */
  public void adoptLayout(Layout layout) {
    int chainCount = layout.chains().size();
    channelsByTarget = new ChannelIndex[chainCount];
    Arrays.fill(channelsByTarget, new ChannelIndex(0));
    carriesIngressByChain = new boolean[chainCount];
    recordCountsByChain = Arrays.copyOf(recordCountsByChain, chainCount);
    bytesByChain = Arrays.copyOf(bytesByChain, chainCount);
    for (Layout.Link link : layout.links()) {
      if (canSend(task.chain(), link)) {
        channelsByTarget[link.targetChain()] =
            new ChannelIndex(layout.getShardCount(link.targetChain()));
        carriesIngressByChain[link.targetChain()] |=
            link.carriesIngress() && link.sourceChain() == task.chain();
      }
    }
    channels.forEach(this::indexChannel);
  }

  public void append(int targetChain, int targetShard, Encoder record) {
    openHandoffs.addRecord(targetChain, targetShard, record);
    recordCountsByChain[targetChain]++;
  }

  /** {@code handoffs} has at least one record, and all go to one chain. */
  public void appendAll(HandoffBuffer handoffs) {
    openHandoffs.addAll(handoffs);
    recordCountsByChain[handoffs.getTargetChain(0)] += handoffs.getRecordCount();
  }

  /** Turns the finished block's records into slices. */
  public HeldSlices finishBlock(Block block, int version) {
    long originTimeMs = block.sampleOriginTimeMs(Input.class);
    // Only producers' records travel within the chain. A slice's time would circulate there
    // forever.
    long producedTimeMs = block.sampleOriginTimeMs(Input.Produced.class);
    var slices = new HeldSlices(channelsByTarget.length);
    openHandoffs.writeSlices(
        /* packsTexts= */ !isSingleMachine,
        (targetChain, targetShard, recordCount, payload) -> {
          long timeMs = targetChain == task.chain() ? producedTimeMs : originTimeMs;
          slices.addSlice(
              getChannel(targetChain, targetShard)
                  .addSlice(task, version, recordCount, timeMs, payload));
        });
    return slices;
  }

  public void skipAhead() {
    for (int chain = 0; chain < channelsByTarget.length; chain++) {
      for (int shard = 0; shard < channelsByTarget[chain].getShardCount(); shard++) {
        getChannel(chain, shard).skipAhead();
      }
    }
  }

  public boolean blocksProcessing() {
    return isCongested() || downstreamBytes >= limitBytes.getAsLong();
  }

  /** Returns whether an overloaded task has refused some of its slices. */
  public boolean isCongested() {
    return congestedCount > 0;
  }

  public boolean isThrottling() {
    return isThrottling;
  }

  /** Continues the throttling of the previous owner, who does not say which tasks caused it. */
  public void startThrottling() {
    extendThrottling();
    channels.forEach(channel -> channel.setOverloaded(true));
  }

  public void advanceTime(long nowMs) {
    timeMs = nowMs;
    if (isThrottling && nowMs >= throttlingEndMs) {
      isThrottling = false;
      channels.forEach(channel -> channel.setOverloaded(false));
    }
  }

  public long getSizeBytes() {
    return downstreamBytes + bytesByChain[task.chain()];
  }

  /** Returns the size of the slices for other chains. */
  public long getDownstreamBytes() {
    return downstreamBytes;
  }

  public boolean blocksIngress() {
    return bytesByChain[task.chain()] >= limitBytes.getAsLong();
  }

  /**
   * Returns the ends of the channels on which ingress records are still to reach their key's task,
   * and of those to overloaded tasks.
   */
  public List<Mark> markIngressInTransit() {
    if (!hasIngressInTransit() && !isThrottling) {
      return List.of();
    }
    return markChannels(
        channel -> carriesIngressByChain[channel.getTarget().chain()] || channel.isOverloaded());
  }

  /** Returns the ends of the channels that have unacknowledged slices. */
  public List<Mark> markUnacknowledged() {
    return getSizeBytes() == 0 ? List.of() : markChannels(_ -> true);
  }

  /** Sets the chains that get a table's rows, or records that become rows. */
  public void setTableChains(Set<Integer> chains) {
    tableChains = chains;
  }

  /** Returns the ends of all channels to those chains, acknowledged or not. */
  public List<Mark> markTableChannels() {
    return tableChains.isEmpty()
        ? List.of()
        : channels.stream()
            .filter(channel -> tableChains.contains(channel.getTarget().chain()))
            .map(channel -> new Mark(channel, channel.getNextSequence()))
            .toList();
  }

  private List<Mark> markChannels(Predicate<Channel> filter) {
    return channels.stream()
        .filter(filter)
        .map(channel -> new Mark(channel, channel.getNextSequence()))
        .filter(mark -> !mark.isAcknowledged())
        .toList();
  }

  /** Returns the slices that it has taken since the last call, or since and with its snapshot. */
  public SliceGroup closeSliceGroup() {
    SliceGroup closed = sliceGroup;
    sliceGroup = new SliceGroup();
    return closed;
  }

  SliceGroup getOpenSliceGroup() {
    return sliceGroup;
  }

  /** Returns the records sent to each chain since the last call. */
  public List<Long> takeRecordCounts() {
    List<Long> counts = Arrays.stream(recordCountsByChain).boxed().toList();
    Arrays.fill(recordCountsByChain, 0);
    return counts;
  }

  public List<TaskSnapshot.ChannelSnapshot> takeSnapshot() {
    return channels.stream().map(Channel::takeSnapshot).toList();
  }

  /** Returns an {@code earlier} snapshot without the slices that have been acknowledged since. */
  public List<TaskSnapshot.ChannelSnapshot> removeAcknowledgedSlices(
      List<TaskSnapshot.ChannelSnapshot> earlier) {
    var remaining = new ArrayList<TaskSnapshot.ChannelSnapshot>(earlier.size());
    for (TaskSnapshot.ChannelSnapshot channel : earlier) {
      TaskId target = channel.target();
      long endSequence = getChannel(target.chain(), target.shard()).getAcknowledgedEnd();
      remaining.add(
          new TaskSnapshot.ChannelSnapshot(
              target,
              channel.nextSequence(),
              channel.unacknowledged().stream()
                  .filter(slice -> slice.sequence() >= endSequence)
                  .toList()));
    }
    return remaining;
  }

  /** While {@code isRetaining} is true, the channels also keep the slices that get acknowledged. */
  public void setRetainingSlices(boolean isRetaining) {
    isRetainingSlices = isRetaining;
    if (!isRetaining) {
      deferredAcknowledgements.forEach(mark -> mark.channel.onAcknowledged(mark.endSequence - 1));
      deferredAcknowledgements.clear();
    }
  }

  public boolean isRetainingSlices() {
    return isRetainingSlices;
  }

  void deferAcknowledgement(Mark mark) {
    deferredAcknowledgements.add(mark);
  }

  public void close() {
    isClosed = true;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean needsPromptAcknowledgement(int targetChain) {
    return carriesIngressByChain[targetChain]
        || tableChains.contains(targetChain)
        || isThrottling
        || downstreamBytes > limitBytes.getAsLong() / 4;
  }

  void enqueue(Channel channel) {
    onChannelReady.accept(channel);
  }

  void onSliceAdded(int targetChain, long sizeBytes) {
    bytesByChain[targetChain] += sizeBytes;
    if (targetChain != task.chain()) {
      downstreamBytes += sizeBytes;
    }
  }

  boolean isDownstream(Channel channel) {
    return channel.getTarget().chain() != task.chain();
  }

  void addCongestedCount(int difference) {
    congestedCount += difference;
  }

  void extendThrottling() {
    isThrottling = true;
    throttlingEndMs = timeMs + THROTTLING_HOLD_MS;
  }

  void onSlicesFreed(int targetChain, long sizeBytes) {
    onSliceAdded(targetChain, -sizeBytes);
    if (!isProgressScheduled) {
      isProgressScheduled = true;
      loop.execute(this::reportProgress);
    }
  }

  /** Runs once for all the slices that an ack has freed. */
  private void reportProgress() {
    isProgressScheduled = false;
    if (!isClosed) {
      onProgress.run();
    }
  }

  private boolean hasIngressInTransit() {
    for (int chain = 0; chain < bytesByChain.length; chain++) {
      if (carriesIngressByChain[chain] && bytesByChain[chain] > 0) {
        return true;
      }
    }
    return false;
  }

  private Channel getChannel(int targetChain, int targetShard) {
    Channel channel = channelsByTarget[targetChain].findChannel(targetShard);
    return channel != null
        ? channel
        : openChannel(
            new TaskSnapshot.ChannelSnapshot(new TaskId(targetChain, targetShard), 0, List.of()));
  }

  private Channel openChannel(TaskSnapshot.ChannelSnapshot snapshot) {
    var channel = new Channel(this, snapshot);
    channels.add(channel);
    indexChannel(channel);
    return channel;
  }

  private void indexChannel(Channel channel) {
    channelsByTarget[channel.getTarget().chain()].addChannel(channel);
  }
}
