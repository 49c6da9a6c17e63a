package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.state.BlobState;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.keyed.DeadlineQueue;
import dev.ebb.runtime.keyed.EncodedState;
import dev.ebb.runtime.keyed.IndexedMap;
import dev.ebb.runtime.keyed.KeyTimers;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.StoredList;
import dev.ebb.runtime.keyed.TaskState;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Moves entries of one legacy encoding to their key's live tables, within one transaction. */
final class KeyMove {
  /**
   * What the moves from one legacy table share.
   *
   * @param names null if the table's names keep their bytes
   * @param expiredThroughMs entries with no later deadline are deleted
   */
  record Context(
      TaskState state,
      EncodedState source,
      EncodedState target,
      DeadlineQueue expiry,
      KeyConflicts conflicts,
      ConvertedKeys convertedKeys,
      String legacyTable,
      @Nullable KeyConverter<?> names,
      long expiredThroughMs) {}

  private final Context context;
  private final TaskState state;
  private final EncodedState target;
  private final Bytes legacyKey;
  private final Bytes key;

  KeyMove(Context context, Bytes legacyKey, Bytes key) {
    this.context = context;
    this.legacyKey = legacyKey;
    this.key = key;
    state = context.state;
    target = context.target;
    context.source.selectKey(legacyKey);
    target.selectKey(key);
  }

  /** Copies a value, or merges timers. Returns false if the cell must stay. */
  boolean copyCell(EncodedState.Cell cell) {
    String path = LegacyTables.getPath(cell.tableName());
    KeyTimers timers = KeyTimers.decodeCell(cell);
    if (timers != null) {
      timers
          .listTimers()
          .forEach(timer -> target.openTimers(path).add(timer.timeMs(), timer.getDueTimeMs() - 1));
      return true;
    }
    String tableName = "value/" + path;
    Bytes current = target.findValue(path);
    return copyEntry(
        tableName,
        Bytes.EMPTY,
        Bytes.EMPTY,
        current == null ? null : describeValues(tableName, cell.value(), current),
        () -> target.setValue(path, cell.value()));
  }

  void copyOverflowTimer(String stageName, long timeMs, long dueTimeMs) {
    if (dueTimeMs > timeMs) {
      target.openTimers(stageName).addDeferred(timeMs, dueTimeMs - 1);
    } else {
      target.openTimers(stageName).add(timeMs);
    }
  }

  /** Returns false if the mapping must stay. */
  boolean copyMapping(String tableName, Bytes legacyName, Bytes value) {
    IndexedMap<Bytes, Bytes> map = target.openMap(tableName);
    return copyNamedEntry(
        tableName,
        legacyName,
        name -> {
          Bytes current = map.get(name);
          return current == null ? null : describeValues(tableName, value, current);
        },
        name -> map.put(name, value));
  }

  /** Returns false if the blob must stay. */
  boolean copyBlob(String tableName, Bytes legacyName, Bytes content) {
    BlobState<Bytes> blobs = target.openBlobs(tableName);
    return copyNamedEntry(
        tableName,
        legacyName,
        name -> {
          int length = blobs.read(name, 0, new byte[0], 0);
          return length < 0 ? null : "%d bytes instead of %d".formatted(content.length(), length);
        },
        name -> blobs.put(name, content.toByteArray()));
  }

  /** Copies the entry of {@link LegacyKeySelector#markExactKey}. */
  void copyBlobMarker(String tableName) {
    StateExpiry.REMAINING_BYTES.encode(key, state.beginKey(state.openTable(tableName)));
    state.putRaw(Bytes.EMPTY);
  }

  /** Empties the live list or the legacy one, and returns false if both must stay. */
  boolean prepareList(String tableName) {
    StoredList<Bytes> legacy = context.source.openList(context.legacyTable);
    StoredList<Bytes> list = target.openList(tableName);
    if (list.size() == 0) {
      return true;
    }
    KeyConflicts.Resolution resolution =
        addConflict(tableName, "%d elements instead of %d".formatted(legacy.size(), list.size()));
    switch (resolution) {
      case REPLACE -> list.clear();
      case DISCARD -> legacy.clear();
      case UNDECIDED -> {}
    }
    return resolution != KeyConflicts.Resolution.UNDECIDED;
  }

  /** Moves up to {@code maxCount} elements, and returns whether the legacy list is empty. */
  boolean moveElements(String tableName, int maxCount) {
    StoredList<Bytes> legacy = context.source.openList(context.legacyTable);
    StoredList<Bytes> list = target.openList(tableName);
    for (int count = 0; count < maxCount && legacy.size() > 0; count++) {
      Long deadlineMs = findLegacyDeadline(tableName, encodePosition(legacy.getStartPosition()));
      Bytes element = Bytes.wrap(legacy.removeFirst().toByteArray());
      if (!hasExpired(deadlineMs)) {
        setDeadline(tableName, encodePosition(list.getEndPosition()), deadlineMs);
        list.add(element);
      }
    }
    return legacy.size() == 0;
  }

  private boolean copyNamedEntry(
      String tableName,
      Bytes legacyName,
      Function<Bytes, @Nullable String> conflictFinder,
      Consumer<Bytes> writer) {
    Bytes name;
    try {
      name = context.names == null ? legacyName : context.names.convertKey(new Decoder(legacyName));
    } catch (RuntimeException e) {
      String conflict =
          "the name %s, which any choice deletes, since it cannot be converted: %s"
              .formatted(describeName(tableName, legacyName), e);
      return hasExpired(findLegacyDeadline(tableName, legacyName))
          || addConflict(tableName, conflict) != KeyConflicts.Resolution.UNDECIDED;
    }
    if (context.names != null) {
      context.convertedKeys.addName(key, tableName, name);
    }
    String conflict = conflictFinder.apply(name);
    return copyEntry(
        tableName,
        legacyName,
        name,
        conflict == null ? null : conflict + " under " + describeName(tableName, legacyName),
        () -> writer.accept(name));
  }

  /** {@code conflict} is null if the live table has no such entry. */
  private boolean copyEntry(
      String tableName, Bytes legacyName, Bytes name, @Nullable String conflict, Runnable writer) {
    Long deadlineMs = findLegacyDeadline(tableName, legacyName);
    if (hasExpired(deadlineMs)) {
      return true;
    }
    KeyConflicts.Resolution resolution =
        conflict == null ? KeyConflicts.Resolution.REPLACE : addConflict(tableName, conflict);
    if (resolution == KeyConflicts.Resolution.REPLACE) {
      writer.run();
      setDeadline(tableName, name, deadlineMs);
    }
    return resolution != KeyConflicts.Resolution.UNDECIDED;
  }

  private KeyConflicts.Resolution addConflict(String tableName, String difference) {
    String[] parts = tableName.split("/", 3);
    String description =
        "%s of stage '%s' has %s"
            .formatted(Layout.StateDescriptor.formatName(parts[0], parts[2]), parts[1], difference);
    return context.conflicts.addConflict(
        key, context.legacyTable, tableName, legacyKey, description);
  }

  private boolean hasExpired(@Nullable Long deadlineMs) {
    return deadlineMs != null && deadlineMs <= context.expiredThroughMs;
  }

  private @Nullable Long findLegacyDeadline(String tableName, Bytes legacyName) {
    TaskState.Table deadlines =
        state.getTable(LegacyTables.toLegacy(LegacyTables.getDeadlineTable(tableName)));
    return deadlines.exists()
        ? selectDeadline(deadlines, legacyKey, legacyName).get(Codecs.LONG)
        : null;
  }

  private void setDeadline(String tableName, Bytes name, @Nullable Long deadlineMs) {
    TaskState.Table deadlines = state.getTable(LegacyTables.getDeadlineTable(tableName));
    if (deadlineMs != null) {
      selectDeadline(deadlines, key, name).put(Codecs.LONG, deadlineMs);
      context.expiry.restoreWakeup(deadlines.open(), target.encodeWakeupKey(), name, deadlineMs);
    } else if (deadlines.exists()) {
      selectDeadline(deadlines, key, name).remove();
    }
  }

  private TaskState selectDeadline(TaskState.Table deadlines, Bytes owner, Bytes name) {
    Encoder storeKey = state.beginKey(deadlines.open());
    StateExpiry.REMAINING_BYTES.encode(owner, storeKey);
    storeKey.writeBytes(name);
    return state;
  }

  private String describeValues(String tableName, Bytes legacy, Bytes current) {
    Schema schema = state.getSchemas().findLatestSchema(tableName).orElseGet(Schema.Opaque::new);
    return ValueText.describeTagged(schema, legacy)
        + " instead of "
        + ValueText.describeTagged(schema, current);
  }

  private String describeName(String tableName, Bytes legacyName) {
    return ValueText.describe(
        state.getSchemas().findFirstKeySchema(tableName).orElseGet(Schema.Opaque::new), legacyName);
  }

  private static Bytes encodePosition(long position) {
    return Bytes.wrap(Codecs.LONG.toByteArray(position));
  }
}
