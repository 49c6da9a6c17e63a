package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.SelfDescribingCodec;
import dev.ebb.runtime.call.RecordPositions;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.operator.CombineGroups.Group;
import dev.ebb.runtime.schema.HistoryDecoder;
import dev.ebb.runtime.schema.SchemaConversion;
import dev.ebb.runtime.schema.Schemas;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Merges the records of each group, and emits all groups after a delay in logged time. */
final class CombineOperator extends Operator {
  private static final int MAX_GROUP_COUNT = 4096;

  /** A larger buffer is due at once, since every checkpoint and handover holds all of it. */
  private static final long MAX_BUFFER_BYTES = 4 << 20;

  /** Ends the name of a buffer that describes unencodable groups. No stage's name has a slash. */
  static final String REJECTED_SUFFIX = "/rejected";

  /** Ends the name of a buffer with each group's origin, or none. It precedes the groups'. */
  static final String ORIGINS_SUFFIX = "/origins";

  private final Stage.Combine combine;
  private final Codec<Object> codec;
  private final Schema schema;
  private final boolean hasMutableParts;

  /** The {@link EmitCheck} covers all records but those that an earlier combining stage merges. */
  private final boolean hasCheckedInputs;

  private final Decoder decoder;
  private final String bufferName;
  private final CombineGroups groups;
  private final GroupMerger merger;
  private long flushTimeMs = Long.MAX_VALUE;
  private List<Bytes> restoredOrigins = List.of();

  /** It stays true, since a block that changes the list of buffers has no changelog. */
  private boolean hasOrigins;

  CombineOperator(ChainContext chain, Stage stage, Stage.Combine combine) {
    super(chain, stage);
    decoder = chain.state.getBuffers().createCopyingDecoder();
    this.combine = combine;
    codec = SelfDescribingCodec.enableWithin(stage.inputs().getFirst().codec());
    schema = codec.getSchema();
    hasMutableParts = Schemas.hasMutableParts(schema);
    hasCheckedInputs =
        chain.topology.getChain(chain.task).stages().stream()
            .takeWhile(earlier -> earlier.index() != stage.index())
            .noneMatch(earlier -> earlier.operation() instanceof Stage.Combine);
    // A schema shows neither nested JSON fields nor the form, so each version must encode such
    // records again.
    int version = chain.topology.getVersion();
    bufferName =
        chain.topology.layout().firstBinaryVersion() > 1
                || (version > 1
                    && Schemas.listParts(schema).anyMatch(Schema.Document.class::isInstance))
            ? stage.name() + CombineBuffer.VERSION_SEPARATOR + version
            : stage.name();
    groups = new CombineGroups(chain, this, combine);
    merger = GroupMerger.create(combine, groups);
  }

  @Override
  boolean canAwaitExternalValues() {
    return false;
  }

  @Override
  CallLoop createLoop() {
    return CallLoop.create(this, (record, _) -> process(record));
  }

  private void process(Object record) {
    if (chain.isTracingKeys()) {
      byte[] encoded = codec.toByteArray(record);
      emit(combine.merger().apply(codec.fromByteArray(encoded), codec.fromByteArray(encoded)));
      return;
    }
    RecordOrigin origin = storesOrigins() ? deriveStoredOrigin() : null;
    hasOrigins |= origin != null;
    merger.addInput(
        chain.isSpeculative ? record : isolateRecord(record), getCallPosition(), origin);
    if (groups.getGroups().size() >= MAX_GROUP_COUNT) {
      flushGroups();
    } else if (flushTimeMs == Long.MAX_VALUE) {
      flushTimeMs = chain.timeMs + combine.maxDelay().toMillis();
    }
  }

  @Override
  long getWakeupTimeMs() {
    return flushTimeMs;
  }

  @Override
  boolean fireTimers(BooleanSupplier shouldYield) {
    if (flushTimeMs > chain.timerClockMs) {
      return false;
    }
    flushGroups();
    finishCall();
    outputs.routeRecords();
    return true;
  }

  void finishBlock() {
    if (!chain.isSpeculative && groups.hasChanges()) {
      groups.encodeChangedGroups(getBufferPosition());
      long sizeBytes = 0;
      for (Group group : groups.getGroups()) {
        sizeBytes += Objects.requireNonNull(group.encoded).length();
      }
      if (sizeBytes > getMaxBufferBytes()) {
        flushTimeMs = Math.min(flushTimeMs, chain.timeMs);
      }
    }
  }

  List<CombineBuffer> takeSnapshot() {
    var records = new ArrayList<Bytes>(groups.getGroups().size());
    var rejected = new ArrayList<Bytes>();
    for (Group group : groups.getGroups()) {
      if (group.encoded != null) {
        records.add(group.encoded);
      } else {
        UserCode.tryCall(() -> Bytes.wrap(codec.toByteArray(group.record)))
            .ifPresentOrElse(
                records::add, () -> rejected.add(DeadLetters.describeRecord(group.record)));
      }
    }
    var buffer = new CombineBuffer(bufferName, flushTimeMs, schema, records);
    if (!rejected.isEmpty()) {
      return List.of(
          buffer, new CombineBuffer(stage.name() + REJECTED_SUFFIX, 0, schema, rejected));
    }
    return hasOrigins ? List.of(createOriginBuffer(), buffer) : List.of(buffer);
  }

  private CombineBuffer createOriginBuffer() {
    List<Bytes> origins =
        groups.getGroups().stream()
            .map(group -> group.origin == null ? Bytes.EMPTY : group.origin.toBytes())
            .toList();
    return new CombineBuffer(
        stage.name() + ORIGINS_SUFFIX, 0, Codecs.BYTE_ARRAY.getSchema(), origins);
  }

  void discardGroups() {
    groups.clear();
    flushTimeMs = Long.MAX_VALUE;
  }

  /** Restores {@code buffer}, or returns false if it is another stage's. */
  boolean tryRestore(CombineBuffer buffer) {
    if (buffer.stageName().equals(stage.name() + REJECTED_SUFFIX)) {
      var cause = new IllegalArgumentException("the stage's codec rejects this merged record");
      buffer.records().forEach(description -> rejectInput(description, cause));
      return true;
    }
    if (buffer.stageName().equals(stage.name() + ORIGINS_SUFFIX)) {
      restoredOrigins = buffer.records();
      hasOrigins = true;
      return true;
    }
    if (!buffer.getNameWithoutVersion().equals(stage.name())) {
      return false;
    }
    flushTimeMs = buffer.flushTimeMs();
    boolean isConverted = !buffer.schema().equals(schema) || !buffer.stageName().equals(bufferName);
    Function<Decoder, Object> reader =
        HistoryDecoder.bindForm(
            chain.topology.layout().hasLegacyForm(buffer.getMinVersion()),
            buffer.schema(),
            SchemaConversion.createReader(buffer.schema(), codec));
    Iterator<Bytes> origins = restoredOrigins.iterator();
    restoredOrigins = List.of();
    for (Bytes encoded : buffer.records()) {
      Bytes origin = origins.hasNext() ? origins.next() : Bytes.EMPTY;
      try {
        groups.addRestoredRecord(
            Objects.requireNonNull(reader.apply(new Decoder(encoded))),
            isConverted ? null : encoded,
            origin.length() == 0 ? null : RecordOrigin.decode(new Decoder(origin)));
      } catch (Exception | AssertionError e) {
        rejectInput(encoded, e);
      }
    }
    return true;
  }

  /**
   * Returns a record that shares no mutable object with another. Whether two do can differ in a
   * replay, and would show in the merged record's bytes, or through a merger that modifies it. A
   * record that its codec rejects fails here, and not with the rest of its group.
   */
  private Object isolateRecord(Object record) {
    if (!hasMutableParts && hasCheckedInputs) {
      return record;
    }
    Encoder encoded = chain.beginRecord();
    codec.encode(record, encoded);
    if (!hasMutableParts) {
      return record;
    }
    decoder.reset(encoded.getArray(), 0, encoded.getSize());
    return Objects.requireNonNull(codec.decode(decoder));
  }

  /** The block's logged share of the worker's memory bounds the buffers of all tasks together. */
  private long getMaxBufferBytes() {
    return Math.min(MAX_BUFFER_BYTES, chain.output.getMaxBlockBytes());
  }

  private long getBufferPosition() {
    return RecordPositions.Origin.COMBINE_BUFFER.createPosition(stage.index(), flushTimeMs);
  }

  private void flushGroups() {
    long bufferPosition = getBufferPosition();
    int index = 0;
    for (Group group : groups.getGroups()) {
      beginCall(BatchKeys.NO_KEY, CombineGroups.getPosition(group, bufferPosition, index++));
      setCallOrigin(group.origin);
      emit(group.record);
    }
    discardGroups();
  }
}
