package dev.ebb.worker.output;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The records that the current block has sent to other tasks, in one sequence. Appending each to
 * its channel would miss the CPU's cache, since other tasks run between a block's batches.
 */
final class OpenHandoffs {
  private static final int MAX_RETAINED_BYTES = 128 << 10;

  @FunctionalInterface
  interface ChannelTable {
    Channel getChannel(int targetChain, int targetShard);
  }

  /** Each record after its length. */
  private Encoder records = new Encoder();

  /** Each record's target chain, target shard and size, as ints. */
  private Encoder headers = new Encoder();

  void addRecord(int targetChain, int targetShard, Encoder record) {
    int offset = records.getSize();
    records.writeVarLong(record.getSize());
    records.writeRaw(record.getArray(), 0, record.getSize());
    headers.writeInt(targetChain);
    headers.writeInt(targetShard);
    headers.writeInt(records.getSize() - offset);
  }

  /** Moves the records to their channels, and returns those in the order of their first records. */
  List<Channel> distributeRecords(ChannelTable table) {
    var channels = new ArrayList<Channel>();
    for (var decoder = new Decoder(headers.asBytes()); decoder.getRemaining() > 0; ) {
      Channel channel = table.getChannel(decoder.readInt(), decoder.readInt());
      if (channel.reserveBytes(decoder.readInt())) {
        channels.add(channel);
      }
    }
    int offset = 0;
    for (var decoder = new Decoder(headers.asBytes()); decoder.getRemaining() > 0; ) {
      Channel channel = table.getChannel(decoder.readInt(), decoder.readInt());
      int size = decoder.readInt();
      channel.appendRecord(records.getArray(), offset, size);
      offset += size;
    }
    if (records.getSize() + headers.getSize() > MAX_RETAINED_BYTES) {
      records = new Encoder();
      headers = new Encoder();
    }
    records.clear();
    headers.clear();
    return channels;
  }
}
