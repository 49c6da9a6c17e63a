package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.EncodedState;
import dev.ebb.runtime.keyed.IndexedMap;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.PrefixScan;
import java.util.ArrayList;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One scan that empties a legacy table, except for the entries that cannot move. Each step leaves
 * the store consistent, so a new scan continues where an interrupted one has stopped.
 */
final class TableRewrite {
  private static final Logger LOG = LoggerFactory.getLogger(TableRewrite.class);
  private static final int LIST_ELEMENTS_PER_STEP = 16;

  private enum Outcome {
    REMOVED,
    RETAINED,
    UNFINISHED
  }

  private final KeyMove.Context context;
  private final TaskState state;
  private final KeyConverter<Object> keys;
  private final RewriteProgress progress;
  private final String tableName;
  private final String kind;
  private final TableScan scan;

  /** The steps that the current entry has had. */
  private int stepCount;

  private boolean hasRemainder;
  private boolean hasFailure;

  TableRewrite(KeyMove.Context context, KeyConverter<Object> keys, RewriteProgress progress) {
    this.context = context;
    this.keys = keys;
    this.progress = progress;
    state = context.state();
    tableName = LegacyTables.toLive(context.legacyTable());
    kind = LegacyTables.getKind(tableName);
    scan = new TableScan(state, context.legacyTable());
  }

  /** Takes a short step, and returns whether it was the last. */
  boolean runStep() {
    if (!scan.isFinished()) {
      scan.runStep(this::visitEntry);
      return false;
    }
    progress.finishScan(context.legacyTable(), hasRemainder);
    state.getStore().commit();
    return true;
  }

  private boolean visitEntry(PrefixScan.Entry entry) {
    Outcome outcome;
    try {
      outcome = LegacyTables.KEYED_KINDS.contains(kind) ? moveEntry(entry) : removeEntry(entry);
      context.target().commit();
    } catch (RuntimeException e) {
      context.target().rollback();
      recordFailure(e);
      outcome = Outcome.RETAINED;
    } catch (Error e) {
      context.target().rollback();
      throw e;
    }
    hasRemainder |= outcome == Outcome.RETAINED;
    stepCount = outcome == Outcome.UNFINISHED ? stepCount + 1 : 0;
    return outcome != Outcome.UNFINISHED;
  }

  private void recordFailure(RuntimeException failure) {
    state.openTable(LegacyTables.UNCONVERTED_MARKER);
    if (!hasFailure) {
      hasFailure = true;
      LOG.warn(
          "Table '{}' has keys that cannot be converted; their entries and timers wait for a"
              + " version that can: {}",
          tableName,
          failure.toString());
    }
  }

  private Outcome moveEntry(PrefixScan.Entry entry) {
    var suffix = new Decoder(entry.key());
    suffix.readVarLong();
    int keyOffset = entry.key().length() - suffix.getRemaining();
    Bytes key = keys.convertKey(suffix);
    int keyLength = entry.key().length() - suffix.getRemaining() - keyOffset;
    if (!keys.isIdentity()) {
      context.convertedKeys().addKey(key);
    }
    var move =
        new KeyMove(
            context,
            new Bytes(entry.key().array(), entry.key().offset() + keyOffset, keyLength),
            key);
    if (suffix.getRemaining() == 0) {
      return moveKeyEntry(entry, move);
    }
    suffix.readByte(); // The section.
    return switch (kind) {
      case "blob" ->
          move.copyBlob(tableName, suffix.readRaw(suffix.getRemaining()), entry.value())
              ? removeEntry(entry)
              : Outcome.RETAINED;
      case "timer-overflow" -> {
        move.copyOverflowTimer(
            LegacyTables.getPath(tableName),
            Codecs.LONG.decode(suffix),
            Codecs.LONG.decode(new Decoder(entry.value())));
        yield removeEntry(entry);
      }
      case "map", "list" -> Outcome.REMOVED; // It moves with its key's entry.
      default ->
          throw new DecodingException("the key's codec has read only a part of its encoding");
    };
  }

  /** Moves an entry that is named by its key alone. */
  private Outcome moveKeyEntry(PrefixScan.Entry entry, KeyMove move) {
    return switch (kind) {
      case "map" -> moveMapping(Codecs.INT.decode(new Decoder(entry.value())), move);
      case "list" -> moveElements(entry.key(), move);
      case "blob" -> {
        move.copyBlobMarker(tableName);
        yield removeEntry(entry);
      }
      default -> moveCells(entry, move);
    };
  }

  private Outcome moveCells(PrefixScan.Entry entry, KeyMove move) {
    var cells = new ArrayList<>(EncodedState.listCells(state, tableName, entry.value()));
    boolean hasMovedCell = cells.removeIf(move::copyCell);
    if (cells.isEmpty()) {
      return removeEntry(entry);
    }
    if (hasMovedCell) {
      selectEntry(entry).putRaw(EncodedState.encodeRow(state, cells));
    }
    return Outcome.RETAINED;
  }

  /**
   * A removal would reorder the map's keys. So a first pass only empties the values that it has
   * copied, which no stored value is, and a second removes those mappings from the end.
   */
  private Outcome moveMapping(int size, KeyMove move) {
    IndexedMap<Bytes, Bytes> legacy = context.source().openMap(context.legacyTable());
    boolean isFirstPass = stepCount < size;
    Bytes name = legacy.getKey(isFirstPass ? stepCount : 2 * size - 1 - stepCount);
    Bytes value = Objects.requireNonNull(legacy.get(name));
    if (isFirstPass) {
      if (value.length() > 0 && move.copyMapping(tableName, name, value)) {
        legacy.put(name, Bytes.EMPTY);
      }
    } else if (value.length() == 0) {
      legacy.remove(name);
    }
    if (stepCount < 2 * size - 1) {
      return Outcome.UNFINISHED;
    }
    return legacy.size() == 0 ? Outcome.REMOVED : Outcome.RETAINED;
  }

  private Outcome moveElements(Bytes headerKey, KeyMove move) {
    boolean wasPartial = progress.isListPartial(headerKey);
    if (!wasPartial && !move.prepareList(tableName)) {
      return Outcome.RETAINED;
    }
    boolean isPartial = !move.moveElements(tableName, LIST_ELEMENTS_PER_STEP);
    if (isPartial != wasPartial) {
      progress.setListPartial(headerKey, isPartial);
    }
    return isPartial ? Outcome.UNFINISHED : Outcome.REMOVED;
  }

  private Outcome removeEntry(PrefixScan.Entry entry) {
    selectEntry(entry).remove();
    return Outcome.REMOVED;
  }

  private TaskState selectEntry(PrefixScan.Entry entry) {
    var key = new Decoder(entry.key());
    Encoder storeKey = state.beginKey((int) key.readVarLong());
    StateExpiry.REMAINING_BYTES.encode(key.readRaw(key.getRemaining()), storeKey);
    return state;
  }
}
