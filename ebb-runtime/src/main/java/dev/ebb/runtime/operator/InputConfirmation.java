package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Codec;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.runtime.eventtime.BatchSender;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.SendTimeTracker;
import dev.ebb.runtime.eventtime.SourceTable;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.Watermark;
import java.util.Collection;

/** Confirms up to which time a partition is complete, for the joins and deduplications after it. */
final class InputConfirmation implements PartitionSource {
  static final String TABLE_PREFIX = "input-confirmation/";

  private static final Codec<SendTimeTracker.State> CODEC =
      new VersionedCodec<>("an input's confirmation", 1, SendTimeTracker.State.class);

  private final ChainContext chain;
  private final boolean feedsJoin;
  private final TaskValue<SendTimeTracker.State> state;
  private SendTimeTracker producers;
  private long addedBatchNumber = -1;

  /** Only a join needs the times that a blocked producer's timestamps hide. */
  InputConfirmation(ChainContext chain, String tableSuffix, boolean feedsJoin) {
    this.chain = chain;
    this.feedsJoin = feedsJoin;
    state =
        new TaskValue<>(
            chain.state, TABLE_PREFIX + tableSuffix, CODEC, SendTimeTracker.State.INITIAL);
    producers = new SendTimeTracker(SendTimeTracker.State.INITIAL, chain.timeMs);
  }

  /** Returns the stored value of a new shard, given the {@code values} of all old ones. */
  static byte[] mergeStoredValues(Collection<byte[]> values) {
    return CODEC.toByteArray(
        SendTimeTracker.State.mergeShards(values.stream().map(CODEC::fromByteArray).toList()));
  }

  @Override
  public Watermark loadWatermark() {
    producers = new SendTimeTracker(state.get(), chain.timeMs);
    return Watermark.INITIAL;
  }

  @Override
  public void applyStall(IngressStall stall) {
    producers.advanceTime(chain.timeMs);
    producers.applyStall(stall);
  }

  @Override
  public Watermark updateWatermark() {
    producers.advanceTime(chain.timeMs);
    if (chain.sender instanceof BatchSender.Producer batch
        && chain.batchNumber != addedBatchNumber) {
      addedBatchNumber = chain.batchNumber;
      producers.addBatch(batch);
    }
    long confirmedTimeMs = feedsJoin ? producers.getSendTimeMs() : producers.getTimestampMs();
    for (SourceTable.Entry source : chain.listSources()) {
      confirmedTimeMs =
          Math.min(confirmedTimeMs, SourceTable.toConfirmedTimeMs(source.caughtUpTimeMs()));
    }
    return Watermark.ofConfirmation(confirmedTimeMs);
  }

  @Override
  public void finishBlock() {
    state.set(producers.takeSnapshot());
  }

  @Override
  public long getUpdateTimeMs() {
    return state.peek() == null ? 0 : producers.getUpdateTimeMs();
  }
}
