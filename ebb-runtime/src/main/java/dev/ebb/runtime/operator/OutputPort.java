package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DryRun;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.SinkEncoding;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.packing.BatchPacker;
import dev.ebb.runtime.schema.Schemas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A stage's main output or one of its side outputs. It gathers a batch, and then routes it. */
final class OutputPort {
  private static final Object[] NO_RECORDS = {};
  private static final int MIN_CAPACITY = 16;

  /** One record in 16 is encoded to estimate a batch's size, starting with the sixth. */
  private static final int SAMPLE_BITS = 4;

  private static final int SAMPLE_OFFSET = 8;
  private static final int FIRST_SAMPLE_INDEX = 5;

  /** An object's header, and its slot in a batch. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  private final List<Partitioner> routers = new ArrayList<>();
  private final ChainContext chain;
  private @Nullable DryRun dryRun;

  private boolean needsEmitCheck;
  private @Nullable DryRun emitCheck;

  private Object[] records = NO_RECORDS;
  private int[] keyIndexes = {};
  private long[] positions = {};

  /** Those of the first records, or null while none has one. */
  private @Nullable List<@Nullable RecordOrigin> origins;

  private int size;
  private int previousSize;
  private int expectedSize = ChainExecutor.BATCH_SIZE;
  private int nextSampleIndex = FIRST_SAMPLE_INDEX;
  private long estimatedBytes;

  /** The class of the last measured record, and its {@link FlatSizes size}. */
  private @Nullable Class<?> measuredClass;

  private int flatSize;
  private long lastCallNumber = -1;
  private int sizeBeforeLastCall;
  private @Nullable BatchPacker packer;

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

  /** The check is created within the first block, since a task may never run one. */
  void beginBlock() {
    if (needsEmitCheck && emitCheck == null) {
      emitCheck = getDryRun();
    }
  }

  /** Announces the calls of the next batch, most of which add at most one record. */
  void expectCalls(int callCount) {
    expectedSize = Math.min(callCount, ChainExecutor.BATCH_SIZE);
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

  /** Sets the origin of the record that was added last. */
  void setLastOrigin(RecordOrigin origin) {
    if (origins == null) {
      origins = new ArrayList<>();
    }
    while (origins.size() < size - 1) {
      origins.add(null);
    }
    origins.add(origin);
  }

  /** Returns the form of {@code record} that a replay repeats, or nothing if it has none. */
  Optional<Encoder> encodeNormalized(Object record) {
    return UserCode.tryCall(
        () -> {
          Encoder encoded = chain.beginRecord();
          SinkEncoding.runStep(() -> routers.getFirst().getCodec().encode(record, encoded));
          return encoded;
        });
  }

  boolean hasReaders() {
    return !routers.isEmpty();
  }

  int size() {
    return size;
  }

  /** Returns about how much of the heap the batch so far takes. Call it between calls. */
  long estimateBatchBytes() {
    for (; nextSampleIndex < size; nextSampleIndex = findNextSample(nextSampleIndex)) {
      estimatedBytes += measureRecord(records[nextSampleIndex]) << SAMPLE_BITS;
    }
    return estimatedBytes;
  }

  /** Unlike {@link #estimateBatchBytes}, this measures a single record too, and changes nothing. */
  long estimateHeldBytes(HeldRecordSizes sizes) {
    return size == 0 || routers.isEmpty()
        ? 0
        : sizes.estimateBytes(
            size, index -> records[index], _ -> routers.getFirst().getEdge().id());
  }

  /** Returns the sampled index that follows the sampled {@code index}. */
  static int findNextSample(int index) {
    // Multiples of the golden ratio fall evenly on each phase of any period in the sizes.
    // Those in one sixteenth of the range are 8, 13 or 21 apart.
    return isSampled(index + 8) ? index + 8 : isSampled(index + 13) ? index + 13 : index + 21;
  }

  static boolean isSampled(int index) {
    return ((index + SAMPLE_OFFSET) * 0x9E3779B9) >>> (Integer.SIZE - SAMPLE_BITS) == 0;
  }

  /** Returns about how much of the heap {@code record} takes. */
  long measureRecord(Object record) {
    try {
      return RECORD_OVERHEAD_BYTES + (routers.isEmpty() ? 0 : measureContent(record));
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable _) {
      return RECORD_OVERHEAD_BYTES; // The record fails where it is encoded.
    }
  }

  /** Like {@link #measureRecord}, for all records that the call in progress has added. */
  long measureLastCall() {
    return Arrays.stream(records, sizeBeforeLastCall, size).mapToLong(this::measureRecord).sum();
  }

  void discardBatch() {
    origins = null;
    records = NO_RECORDS;
    size = 0;
    nextSampleIndex = FIRST_SAMPLE_INDEX;
    estimatedBytes = 0;
    lastCallNumber = -1;
  }

  /** Drops what the call in progress has added. */
  void undoCall(long callNumber) {
    if (callNumber == lastCallNumber) {
      size = sizeBeforeLastCall;
      if (origins != null && origins.size() > size) {
        origins.subList(size, origins.size()).clear();
      }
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
    boolean isLogged = !routers.isEmpty() && size > 0;
    encoder.writeByte(isLogged ? 1 : 0);
    if (isLogged) {
      getPacker().writeBatch(records, size, encoder);
    }
  }

  /** Adds what {@link #encodeBatch} wrote, without keys, and returns the number of records. */
  int decodeBatch(Decoder decoder, LongSupplier nextPosition) {
    int previousCount = size;
    if (decoder.readByte() != 0) {
      getPacker()
          .readBatch(decoder, record -> add(record, BatchKeys.NO_KEY, nextPosition.getAsLong(), 0));
    }
    return size - previousCount;
  }

  void routeBatch() {
    if (records.length == 0) {
      return;
    }
    var batch = new RecordBatch(records, keyIndexes, positions, size);
    for (int index = 0; origins != null && index < origins.size(); index++) {
      batch.setOrigin(index, origins.get(index));
    }
    previousSize = size;
    discardBatch();
    for (int index = 0; index < routers.size(); index++) {
      routers.get(index).route(batch, index == routers.size() - 1);
    }
  }

  private long measureContent(Object record) {
    if (record.getClass() != measuredClass) {
      flatSize = FlatSizes.getSize(record.getClass());
      measuredClass = record.getClass();
    }
    return flatSize != FlatSizes.NOT_FLAT ? flatSize : getDryRun().measureValue(record);
  }

  private DryRun getDryRun() {
    if (dryRun == null) {
      dryRun =
          chain.topology.callInForm(
              () ->
                  new DryRun(
                      routers.getFirst().getCodec(), chain.state.getBuffers().createEncoder()));
    }
    return dryRun;
  }

  private BatchPacker getPacker() {
    if (packer == null) {
      packer = new BatchPacker(routers.getFirst().getCodec());
    }
    return packer;
  }

  private void grow() {
    if (size == 0) {
      int capacity = Math.max(Math.min(2 * previousSize, expectedSize), MIN_CAPACITY);
      records = new Object[capacity];
      keyIndexes = new int[capacity];
      positions = new long[capacity];
    } else {
      int capacity = 2 * size;
      records = Arrays.copyOf(records, capacity);
      keyIndexes = Arrays.copyOf(keyIndexes, capacity);
      positions = Arrays.copyOf(positions, capacity);
    }
  }
}
