package dev.ebb.worker.operator;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.worker.keyed.BatchKeys;
import dev.ebb.worker.packing.RecordPacker;
import dev.ebb.worker.packing.UnpackedRecords;
import dev.ebb.worker.schema.Schemas;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stage's main output or one of its side outputs. It gathers a batch, and then routes it. */
final class OutputPort {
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

  /** Appends the batch so far, unless no stage reads it. */
  void encodeBatch(Encoder encoder) {
    RecordPacker packer = RecordPacker.getEmptyPacker();
    Codec<Object> codec = findCodec();
    if (batch != null && codec != null) {
      for (int index = 0; index < batch.size(); index++) {
        packer.addRecord(codec, batch.getRecord(index));
      }
    }
    packer.writeRecords(encoder);
  }

  /** Adds what {@link #encodeBatch} wrote, without keys, and returns the number of records. */
  int decodeBatch(Decoder decoder) {
    UnpackedRecords unpacked = UnpackedRecords.readRecords(decoder);
    int recordCount = unpacked.getRecordCount();
    var records = new Decoder(unpacked.getRecords(0, recordCount));
    for (int index = 0; index < recordCount; index++) {
      records.readLength();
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
