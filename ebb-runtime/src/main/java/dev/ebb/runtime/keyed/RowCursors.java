package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.KeyList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last cell that was found in each row of a batch. Stages mostly use a row's cells in their
 * stored order, so a search from there takes constant time, however many stages the chain has.
 */
final class RowCursors {
  /** Repeats of a key share one, since a write through either moves the later cells. */
  static final class Cursor {
    int cell;

    /** The cursor is valid only for a row of this length. */
    int rowLength;
  }

  private final KeyList keys;
  private final Map<Bytes, Cursor> cursorsByKey = new HashMap<>();
  private @Nullable Cursor[] cursorsByRow = {};

  RowCursors(KeyList keys) {
    this.keys = keys;
  }

  boolean isEmpty() {
    return cursorsByRow.length == 0;
  }

  Cursor openCursor(int row) {
    if (row >= cursorsByRow.length) {
      cursorsByRow = Arrays.copyOf(cursorsByRow, Math.max(keys.getIndexLimit(), 2 * row));
    }
    Cursor cursor = cursorsByRow[row];
    if (cursor == null) {
      var key = new Bytes(keys.getArray(), keys.getOffset(row), keys.getLength(row));
      cursor = cursorsByKey.computeIfAbsent(key, _ -> new Cursor());
      cursorsByRow[row] = cursor;
    }
    return cursor;
  }

  void clear() {
    if (!isEmpty()) {
      cursorsByKey.clear();
      cursorsByRow = new Cursor[0];
    }
  }
}
