package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DryRun;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.packing.RecordPacker;
import dev.ebb.runtime.packing.UnpackedRecords;
import dev.ebb.runtime.schema.Schemas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A stage's main output or one of its side outputs. It gathers a batch, and then routes it. */
final class OutputPort {
  private static final Object[] NO_RECORDS = {};
  private static final int MIN_CAPACITY = 16;

  /** One record in 16 is encoded to estimate a batch's size, starting with the sixth. */
  private static final int SAMPLE_BITS = 4;

  private static final int SAMPLE_OFFSET = 8;

  /** An object's header, and its slot in a batch. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  /** Any other header counts the unpacked records that follow, as release 0.1.0 logged them. */
  private static final long PACKED_HEADER = 1L << Integer.SIZE;

  private final List<Partitioner> routers = new ArrayList<>();
  private final ChainContext chain;
  private @Nullable DryRun dryRun;
  private boolean needsEmitCheck;

  /** Null unless the current block checks the records. */
  private @Nullable DryRun emitCheck;

  private Object[] records = NO_RECORDS;
  private int[] keyIndexes = {};
  private long[] positions = {};
  private int size;
  private int previousSize;
  private int estimatedCount;
  private long estimatedBytes;
  private long lastCallNumber = -1;
  private int sizeBeforeLastCall;

  OutputPort(ChainContext chain) {
    this.chain = chain;
  }

  void addPartitioner(Partitioner partitioner) {
    routers.add(partitioner);
    needsEmitCheck |= partitioner.needsEmitCheck();
  }

  /** Throws if {@code record} will need its codec, and that refuses it. See {@link EmitCheck}. */
  void checkRecord(Object record) {
    if (emitCheck != null) {
      emitCheck.checkValue(record);
    }
  }

  void beginBlock() {
    emitCheck = needsEmitCheck && !chain.follows(ReplayRules.UNCHECKED_EMITS) ? getDryRun() : null;
  }

  /** Returns the number of records that the call has added. */
  int add(Object record, int keyIndex, long position, long callNumber) {
    if (size == records.length) {
      grow();
    }
    int index = size++;
    if (callNumber != lastCallNumber) {
      lastCallNumber = callNumber;
      sizeBeforeLastCall = index;
    }
    int callRecordCount = size - sizeBeforeLastCall;
    keyIndexes[index] = keyIndex;
    positions[index] = position;
    records[index] = record;
    return callRecordCount;
  }

  /** Returns null if no stage reads this output. */
  @Nullable Codec<Object> findCodec() {
    return routers.isEmpty() ? null : routers.getFirst().getCodec();
  }

  int size() {
    return size;
  }

  /** Returns about how much of the heap the batch so far takes. Call it between calls. */
  long estimateBatchBytes() {
    for (; estimatedCount < size; estimatedCount++) {
      // Multiples of the golden ratio fall evenly on each phase of any period in the sizes.
      if (((estimatedCount + SAMPLE_OFFSET) * 0x9E3779B9) >>> (Integer.SIZE - SAMPLE_BITS) == 0) {
        estimatedBytes += measureRecord(records[estimatedCount]) << SAMPLE_BITS;
      }
    }
    return estimatedBytes;
  }

  /** Returns about how much of the heap {@code record} takes. */
  long measureRecord(Object record) {
    Long contentBytes =
        routers.isEmpty() ? null : UserCode.tryCall(() -> measureContent(record)).orElse(null);
    return RECORD_OVERHEAD_BYTES + (contentBytes == null ? 0 : contentBytes);
  }

  void discardBatch() {
    records = NO_RECORDS;
    size = 0;
    estimatedCount = 0;
    estimatedBytes = 0;
    lastCallNumber = -1;
  }

  /** Drops what the call in progress has added. */
  void undoCall(long callNumber) {
    if (callNumber == lastCallNumber) {
      size = sizeBeforeLastCall;
    }
  }

  /** Returns false if a decoded record could iterate in another order, or share other objects. */
  boolean preservesOrder() {
    return routers.stream()
        .flatMap(partitioner -> Schemas.listParts(partitioner.getCodec().getSchema()))
        .noneMatch(
            part ->
                part instanceof Schema.MapOf
                    || part instanceof Schema.ObjectOf
                    || part instanceof Schema.Dynamic
                    || part instanceof Schema.Document
                    || part instanceof Schema.Opaque);
  }

  /** Appends the batch so far, unless no stage reads it. */
  void encodeBatch(Encoder encoder) {
    Codec<Object> codec = findCodec();
    if (codec == null || size == 0) {
      encoder.writeVarLong(0);
      return;
    }
    RecordPacker packer = RecordPacker.getEmptyPacker();
    for (int index = 0; index < size; index++) {
      packer.addRecord(codec, records[index]);
    }
    encoder.writeVarLong(PACKED_HEADER);
    packer.writeRecords(encoder);
  }

  /** Adds what {@link #encodeBatch} wrote, without keys, and returns the number of records. */
  int decodeBatch(Decoder decoder, LongSupplier nextPosition) {
    long header = decoder.readVarLong();
    if (header != PACKED_HEADER) {
      int recordCount = Math.toIntExact(header);
      for (int index = 0; index < recordCount; index++) {
        addDecodedRecord(decoder, nextPosition);
      }
      return recordCount;
    }
    UnpackedRecords unpacked = UnpackedRecords.readRecords(decoder);
    int recordCount = unpacked.getRecordCount();
    var encodedRecords = new Decoder(unpacked.getRecords(0, recordCount));
    for (int index = 0; index < recordCount; index++) {
      encodedRecords.readLength();
      addDecodedRecord(encodedRecords, nextPosition);
    }
    return recordCount;
  }

  void routeBatch() {
    if (records.length == 0) {
      return;
    }
    var batch = new RecordBatch(records, keyIndexes, positions, size);
    previousSize = size;
    discardBatch();
    for (int index = 0; index < routers.size(); index++) {
      routers.get(index).route(batch, index == routers.size() - 1);
    }
  }

  private long measureContent(Object record) {
    if (!chain.follows(ReplayRules.ENCODED_SIZE_SAMPLES)) {
      return getDryRun().measureValue(record);
    }
    Encoder encoded = chain.beginRecord();
    routers.getFirst().getCodec().encode(record, encoded);
    return encoded.getSize();
  }

  private DryRun getDryRun() {
    if (dryRun == null) {
      dryRun = chain.topology.callInForm(() -> new DryRun(routers.getFirst().getCodec()));
    }
    return dryRun;
  }

  private void addDecodedRecord(Decoder decoder, LongSupplier nextPosition) {
    add(
        routers.getFirst().getCodec().decode(decoder),
        BatchKeys.NO_KEY,
        nextPosition.getAsLong(),
        0);
  }

  private void grow() {
    int capacity =
        size > 0 ? 2 * size : Math.clamp(2L * previousSize, MIN_CAPACITY, ChainExecutor.BATCH_SIZE);
    records = Arrays.copyOf(records, capacity);
    keyIndexes = size > 0 ? Arrays.copyOf(keyIndexes, capacity) : new int[capacity];
    positions = size > 0 ? Arrays.copyOf(positions, capacity) : new long[capacity];
  }
}
