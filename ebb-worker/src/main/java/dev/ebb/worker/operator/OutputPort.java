package dev.ebb.worker.operator;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.worker.keyed.BatchKeys;
import dev.ebb.worker.schema.Schemas;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stage's main output or one of its side outputs. It gathers a batch, and then routes it. */
final class OutputPort {
  /** Set in the record count of an encoded batch whose records are packed. */
  private static final long PACKED_FLAG = 1L << Integer.SIZE;

  private final ColumnPacker packer = new ColumnPacker();
  private final List<Router> routers = new ArrayList<>();
  private @Nullable RecordBatch batch;
  private int capacity;
  private long lastCallNumber = -1;
  private int sizeBeforeLastCall;

  void addRouter(Router router) {
    routers.add(router);
  }

  void add(Object record, int keyIndex, long callNumber) {
    RecordBatch target = batch;
    if (target == null) {
      target = new RecordBatch(capacity);
      batch = target;
    }
    if (callNumber != lastCallNumber) {
      lastCallNumber = callNumber;
      sizeBeforeLastCall = target.size();
    }
    target.add(record, keyIndex);
  }

  /** Returns null if no stage reads this output. */
  @Nullable Codec<Object> findCodec() {
    return routers.isEmpty() ? null : routers.getFirst().getCodec();
  }

  void discardBatch() {
    batch = null;
  }

  /** Drops what the call in progress has added. */
  void undoCall(long callNumber) {
    if (batch != null && callNumber == lastCallNumber) {
      batch.truncate(sizeBeforeLastCall);
    }
  }

  /** Returns false if a decoded record could iterate over its maps in another order. */
  boolean preservesOrder() {
    return routers.stream()
        .flatMap(router -> Schemas.listParts(router.getCodec().getSchema()))
        .noneMatch(part -> part instanceof Schema.MapOf || part instanceof Schema.Document);
  }

  /** Appends the batch so far, unless no stage reads it. {@code scratch} must be empty. */
  void encodeBatch(Encoder encoder, Encoder scratch) {
    if (batch == null || routers.isEmpty()) {
      encoder.writeVarLong(0);
      return;
    }
    Codec<Object> codec = routers.getFirst().getCodec();
    var offsets = new int[batch.size() + 1];
    for (int index = 0; index < batch.size(); index++) {
      codec.encode(batch.getRecord(index), scratch);
      offsets[index + 1] = scratch.getSize();
    }
    int startSize = encoder.getSize();
    encoder.writeVarLong(batch.size() | PACKED_FLAG);
    if (!packer.tryPack(scratch.getArray(), offsets, encoder)) {
      encoder.truncate(startSize);
      encoder.writeVarLong(batch.size());
      encoder.writeRaw(scratch.getArray(), 0, scratch.getSize());
    }
  }

  /** Adds what {@link #encodeBatch} wrote, without keys, and returns the number of records. */
  int decodeBatch(Decoder decoder) {
    long header = decoder.readVarLong();
    int recordCount = Math.toIntExact(header & ~PACKED_FLAG);
    Decoder records =
        header == recordCount
            ? decoder
            : new Decoder(ColumnPacker.unpackRecords(decoder, recordCount));
    for (int index = 0; index < recordCount; index++) {
      add(routers.getFirst().getCodec().decode(records), BatchKeys.NO_KEY, 0);
    }
    return recordCount;
  }

  void routeBatch() {
    RecordBatch finished = batch;
    if (finished != null) {
      batch = null;
      lastCallNumber = -1;
      capacity = finished.suggestCapacity();
      for (int index = 0; index < routers.size(); index++) {
        routers.get(index).route(finished, index == routers.size() - 1);
      }
    }
  }
}
