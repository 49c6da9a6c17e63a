package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.TaskState;

/**
 * The stored progress of a {@link StoreRewrite}. Without it, each legacy table is scanned again.
 */
record RewriteProgress(TaskState state, int version) {
  private static final int SCANS = 0;
  private static final int PARTIAL_LISTS = 1;

  /** A finished scan, and whether it has left entries, which a later version may convert. */
  private record Scan(int version, boolean hasRemainder) {}

  private static final Codec<Scan> SCAN_CODEC = Codecs.ofRecord(Scan.class);

  boolean needsScan(String legacyTable) {
    Scan scan = selectScan(legacyTable).get(SCAN_CODEC);
    return scan == null || (scan.hasRemainder && scan.version != version);
  }

  /** Returns whether {@code legacyTable} is known to have no entry. */
  boolean isEmpty(String legacyTable) {
    if (!state.getTable(legacyTable).exists()) {
      return true;
    }
    Scan scan = selectScan(legacyTable).get(SCAN_CODEC);
    return scan != null && !scan.hasRemainder;
  }

  void finishScan(String legacyTable, boolean hasRemainder) {
    selectScan(legacyTable).put(SCAN_CODEC, new Scan(version, hasRemainder));
  }

  void requestScan(String legacyTable) {
    selectScan(legacyTable).remove();
  }

  /** Returns whether the legacy list with {@code headerKey} has begun to move. */
  boolean isListPartial(Bytes headerKey) {
    return selectList(headerKey).getRaw() != null;
  }

  void setListPartial(Bytes headerKey, boolean isPartial) {
    if (isPartial) {
      selectList(headerKey).putRaw(Bytes.EMPTY);
    } else {
      selectList(headerKey).remove();
    }
  }

  private TaskState selectScan(String legacyTable) {
    Codecs.STRING.encode(legacyTable, beginKey(SCANS));
    return state;
  }

  private TaskState selectList(Bytes headerKey) {
    beginKey(PARTIAL_LISTS).writeBytes(headerKey);
    return state;
  }

  private Encoder beginKey(int section) {
    Encoder key = state.beginKey(state.openTable(LegacyTables.PROGRESS_TABLE));
    key.writeByte(section);
    return key;
  }
}
