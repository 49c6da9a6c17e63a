package dev.ebb.runtime.operator;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.runtime.eventtime.BatchSender;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.ProducerTracker;
import dev.ebb.runtime.eventtime.SourceTable;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.Watermark;
import java.time.Duration;
import java.util.Collection;

/**
 * Confirms up to which time a partition is complete, for the joins that read it. The records'
 * timestamps take the place of event times, and show when a producer has caught up.
 */
final class InputConfirmation implements PartitionSource {
  static final String TABLE_NAME = "input-confirmation/";

  private static final EventTimeSettings SETTINGS =
      EventTimeSettings.of(Duration.ZERO, Duration.ofMinutes(1));
  private static final Codec<ProducerTracker.State> CODEC =
      new VersionedCodec<>(
          "an input's confirmation", 1, Codecs.ofRecord(ProducerTracker.State.class));

  private final ChainContext chain;
  private final TaskValue<ProducerTracker.State> state;
  private ProducerTracker producers;
  private long addedBatchNumber = -1;

  InputConfirmation(ChainContext chain) {
    this.chain = chain;
    state = new TaskValue<>(chain.state, TABLE_NAME, CODEC, ProducerTracker.State.INITIAL);
    producers = new ProducerTracker(SETTINGS, ProducerTracker.State.INITIAL, chain.timeMs);
  }

  /** Returns the stored value of a new shard, given the {@code values} of all old ones. */
  static byte[] mergeStoredValues(Collection<byte[]> values) {
    return CODEC.toByteArray(
        ProducerTracker.State.mergeShards(
            values.stream().map(CODEC::fromByteArray).toList(), /* eventTimeMs= */ 0));
  }

  @Override
  public Watermark loadWatermark() {
    producers = new ProducerTracker(SETTINGS, state.get(), chain.timeMs);
    return Watermark.INITIAL;
  }

  @Override
  public void applyStall(IngressStall stall) {
    producers.advanceTime(chain.timeMs);
    producers.applyStall(stall, chain.timeMs);
  }

  @Override
  public Watermark updateWatermark() {
    producers.advanceTime(chain.timeMs);
    if (chain.sender instanceof BatchSender.Producer(long id, long timestampMs)
        && chain.batchNumber != addedBatchNumber) {
      addedBatchNumber = chain.batchNumber;
      long timeMs = timestampMs < 0 ? chain.timeMs : Math.min(timestampMs, chain.timeMs);
      producers.addBatch(id, timeMs, chain.timeMs);
    }
    long confirmedTimeMs = producers.getHold().sendTimeMs();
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
