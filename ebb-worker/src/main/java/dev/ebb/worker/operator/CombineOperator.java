package dev.ebb.worker.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.worker.keyed.BatchKeys;
import dev.ebb.worker.schema.SchemaConversion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Merges the records of each group, and emits all groups after a delay in logged time. */
final class CombineOperator extends Operator {
  private static final int MAX_GROUP_COUNT = 4096;

  private final Stage.Combine combine;
  private final Codec<Object> codec;
  private final Schema schema;
  private final Map<Object, Object> groups = new LinkedHashMap<>();
  private long flushTimeMs = Long.MAX_VALUE;

  CombineOperator(ChainContext chain, Stage stage, Stage.Combine combine) {
    super(chain, stage);
    this.combine = combine;
    codec = stage.inputs().getFirst().codec();
    schema = codec.getSchema();
  }

  @Override
  void process(Object record, int keyIndex) {
    groups.merge(combine.groupSelector().apply(record), record, this::mergeRecords);
    if (groups.size() >= MAX_GROUP_COUNT) {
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
    routeOutputs();
    return true;
  }

  CombineBuffer takeSnapshot() {
    // A task that logs effects does this after each block. A view outlives the encoder's growth.
    var encoder = new Encoder(32 * groups.size());
    var records = new ArrayList<Bytes>(groups.size());
    for (Object record : groups.values()) {
      int offset = encoder.getSize();
      codec.encode(record, encoder);
      records.add(new Bytes(encoder.getArray(), offset, encoder.getSize() - offset));
    }
    return new CombineBuffer(stage.name(), flushTimeMs, schema, records);
  }

  void restore(CombineBuffer buffer) {
    flushTimeMs = buffer.flushTimeMs();
    Function<Decoder, Object> reader = SchemaConversion.createReader(buffer.schema(), codec);
    for (Bytes encoded : buffer.records()) {
      try {
        Object record = reader.apply(new Decoder(encoded));
        groups.merge(combine.groupSelector().apply(record), record, this::mergeRecords);
      } catch (Exception | AssertionError e) {
        rejectInput(encoded, e);
      }
    }
  }

  /** A null result would make {@link Map#merge} drop the group. */
  private Object mergeRecords(Object earlier, Object later) {
    return Objects.requireNonNull(
        combine.merger().apply(earlier, later), "the merged record is null");
  }

  private void flushGroups() {
    beginCall(BatchKeys.NO_KEY);
    groups.values().forEach(this::emit);
    groups.clear();
    flushTimeMs = Long.MAX_VALUE;
  }
}
