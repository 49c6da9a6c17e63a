package dev.ebb.worker.output;

import dev.ebb.api.codec.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The records that the current block has sent to other tasks, in one sequence. Appending each to
 * its channel would miss the CPU's cache, since other tasks run between a block's batches.
 */
final class OpenHandoffs {
  private static final int MAX_RETAINED_BYTES = 128 << 10;
  private static final int INTS_PER_RECORD = 3;

  @FunctionalInterface
  interface ChannelTable {
    Channel getChannel(int targetChain, int targetShard);
  }

  /** Each record after its length. */
  private Encoder records = new Encoder();

  /** Each record's target chain, target shard and end in {@link #records}. */
  private int[] headers = {};

  private int headerCount;

  void addRecord(int targetChain, int targetShard, Encoder record) {
    records.writeVarLong(record.getSize());
    records.writeRaw(record.getArray(), 0, record.getSize());
    int index = headerCount;
    if (index == headers.length) {
      headers = Arrays.copyOf(headers, 2 * index + INTS_PER_RECORD);
    }
    headers[index] = targetChain;
    headers[index + 1] = targetShard;
    headers[index + 2] = records.getSize();
    headerCount = index + INTS_PER_RECORD;
  }

  /** Moves the records to their channels, and returns those in the order of their first records. */
  List<Channel> distributeRecords(ChannelTable table) {
    var channels = new ArrayList<Channel>();
    for (int index = 0, start = 0; index < headerCount; index += INTS_PER_RECORD) {
      Channel channel = table.getChannel(headers[index], headers[index + 1]);
      if (channel.reserveBytes(headers[index + 2] - start)) {
        channels.add(channel);
      }
      start = headers[index + 2];
    }
    for (int index = 0, start = 0; index < headerCount; index += INTS_PER_RECORD) {
      table
          .getChannel(headers[index], headers[index + 1])
          .appendRecord(records.getArray(), start, headers[index + 2] - start);
      start = headers[index + 2];
    }
    if (records.getSize() + Integer.BYTES * headerCount > MAX_RETAINED_BYTES) {
      records = new Encoder();
      headers = new int[0];
    }
    records.clear();
    headerCount = 0;
    return channels;
  }
}
