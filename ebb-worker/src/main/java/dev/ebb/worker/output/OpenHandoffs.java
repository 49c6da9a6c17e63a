package dev.ebb.worker.output;

import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.operator.HandoffBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The records that the current block has sent to other tasks, in one sequence. Appending each to
 * its channel would miss the CPU's cache, since other tasks run between a block's batches.
 */
final class OpenHandoffs {

  @FunctionalInterface
  interface ChannelTable {
    Channel getChannel(int targetChain, int targetShard);
  }

  private final HandoffBuffer records = new HandoffBuffer();

  void addRecord(int targetChain, int targetShard, Encoder record) {
    records.beginRecord().writeRaw(record.getArray(), 0, record.getSize());
    records.finishRecord(targetChain, targetShard);
  }

  void addAll(HandoffBuffer handoffs) {
    records.addAll(handoffs);
  }

  /** Moves the records to their channels, and returns those in the order of their first records. */
  List<Channel> distributeRecords(ChannelTable table) {
    var channels = new ArrayList<Channel>();
    int recordCount = records.getRecordCount();
    for (int index = 0; index < recordCount; index++) {
      Channel channel =
          table.getChannel(records.getTargetChain(index), records.getTargetShard(index));
      if (channel.reserveRecord(records.getLength(index))) {
        channels.add(channel);
      }
    }
    byte[] array = records.getContent().array();
    for (int index = 0, offset = 0; index < recordCount; index++) {
      int length = records.getLength(index);
      table
          .getChannel(records.getTargetChain(index), records.getTargetShard(index))
          .appendRecord(array, offset, length);
      offset += length;
    }
    records.clear();
    return channels;
  }
}
