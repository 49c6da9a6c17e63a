package dev.ebb.worker.input;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.topic.RecordFingerprint;
import org.jspecify.annotations.Nullable;

/** Archives producers in a table of their task's state, which exists once the first is stored. */
public final class StoredProducers implements ProducerArchive {
  public static final String TABLE_NAME = "producers";
  private static final Codec<ProducerPosition> CODEC = Codecs.ofRecord(ProducerPosition.class);

  /** What follows the producer id, where a position's key has at most a partition index. */
  private static final int LAST_RECORD_KEY_BYTES = 2 * Integer.BYTES + Long.BYTES;

  private static final Codec<ArchiveEntry.Queued> QUEUED_CODEC =
      Codecs.ofRecord(ArchiveEntry.Queued.class);

  /** Starts the keys of the trim queue. No archived producer has a negative id. */
  private static final long QUEUE_PREFIX = -1;

  private final TaskState state;

  public StoredProducers(TaskState state) {
    this.state = state;
  }

  @Override
  public @Nullable ProducerPosition findPosition(long producerId) {
    if (!state.getTableNames().contains(TABLE_NAME)) {
      return null;
    }
    return selectPosition(producerId).get(CODEC);
  }

  @Override
  public void storePosition(ProducerPosition position) {
    selectPosition(position.producerId()).put(CODEC, position);
    state.getStore().commit();
  }

  @Override
  public void storeLastRecord(long producerId, int epoch, RecordFingerprint lastRecord) {
    selectLastRecord(producerId, epoch, lastRecord).putRaw(new byte[1], 1);
    state.getStore().commit();
  }

  @Override
  public boolean containsLastRecord(long producerId, int epoch, RecordFingerprint record) {
    return state.getTableNames().contains(TABLE_NAME)
        && selectLastRecord(producerId, epoch, record).getRaw() != null;
  }

  @Override
  public void removeEntry(ArchiveEntry entry) {
    if (entry.lastRecord() == null) {
      selectPosition(entry.producerId()).remove();
    } else {
      selectLastRecord(entry.producerId(), entry.epoch(), entry.lastRecord()).remove();
    }
    state.getStore().commit();
  }

  @Override
  public void storeQueued(long index, ArchiveEntry.Queued queued) {
    selectQueued(index).put(QUEUED_CODEC, queued);
    state.getStore().commit();
  }

  @Override
  public ArchiveEntry.Queued getQueued(long index) {
    return selectQueued(index).getExisting(QUEUED_CODEC);
  }

  @Override
  public void removeQueued(long index) {
    selectQueued(index).remove();
    state.getStore().commit();
  }

  private TaskState selectPosition(long producerId) {
    state.beginKey(state.openTable(TABLE_NAME)).writeVarLong(producerId);
    return state;
  }

  private TaskState selectQueued(long index) {
    Encoder key = state.beginKey(state.openTable(TABLE_NAME));
    key.writeVarLong(QUEUE_PREFIX);
    key.writeVarLong(index);
    return state;
  }

  private TaskState selectLastRecord(long producerId, int epoch, RecordFingerprint record) {
    Encoder key = state.beginKey(state.openTable(TABLE_NAME));
    key.writeVarLong(producerId);
    key.writeInt(epoch);
    key.writeLong(record.timestampMs());
    key.writeInt(record.checksum());
    return state;
  }

  /** Keeps a position in a {@code partition} that a restore has removed, for a later restore. */
  public void storeRemovedPosition(int partition, ProducerPosition position) {
    Encoder key = state.beginKey(state.openTable(TABLE_NAME));
    key.writeVarLong(position.producerId());
    key.writeVarLong(partition);
    state.put(CODEC, position);
    state.getStore().commit();
  }

  /** Passes an entry of the table of {@code shard} to {@code resharder}. */
  public static void exportEntry(int shard, Bytes key, Bytes value, ProducerResharder resharder) {
    var decoder = new Decoder(key);
    decoder.readVarLong(); // The table number.
    long producerId = decoder.readVarLong();
    if (producerId == QUEUE_PREFIX) {
      return; // Each new partition gets a new queue.
    }
    if (decoder.getRemaining() == LAST_RECORD_KEY_BYTES) {
      resharder.addLastRecord(producerId, decoder.readInt(), decoder.readLong());
      return;
    }
    int partition = decoder.getRemaining() > 0 ? (int) decoder.readVarLong() : shard;
    resharder.addPosition(partition, CODEC.decode(new Decoder(value)));
  }
}
