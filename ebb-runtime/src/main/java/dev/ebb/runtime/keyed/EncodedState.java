package dev.ebb.runtime.keyed;

import static dev.ebb.runtime.keyed.StateExpiry.REMAINING_BYTES;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.state.BlobState;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import dev.ebb.state.Cells;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Accesses keyed state by its stored bytes, without the pipeline's codecs. A state's <em>path</em>
 * is its stage's name, a slash, and its own name.
 */
public final class EncodedState {
  /** A stored value, with the name of its column or table. */
  public record Cell(String tableName, Bytes value) {}

  private final TaskState state;
  private final BatchKeys keys;
  private final Map<String, StageTimers> timersByStage = new HashMap<>();

  /** {@code keySchema} is that of the chain's keys. */
  public EncodedState(TaskState state, Schema keySchema) {
    this.state = state;
    keys = new BatchKeys(state, new CanonicalKeys(state, new EncodedKeyCodec(keySchema)));
  }

  /** Returns the cells of {@code value} if it is a row of {@code tableName}, and else itself. */
  public static List<Cell> listCells(TaskState state, String tableName, Bytes value) {
    if (!tableName.equals(BatchKeys.ROW_TABLE)) {
      return List.of(new Cell(tableName, value));
    }
    var cells = new ArrayList<Cell>();
    for (var row = new Decoder(value); row.getRemaining() > 0; ) {
      int header = Cells.readHeader(value.array(), row.advance(Cells.HEADER_BYTES));
      cells.add(
          new Cell(
              state.getTableName(Cells.getColumn(header)),
              row.readRaw(Cells.getContentLength(header))));
    }
    return cells;
  }

  /** The inverse of {@link #listCells} for a row. */
  public static Bytes encodeRow(TaskState state, List<Cell> cells) {
    var row = new Encoder();
    for (Cell cell : cells) {
      int offset = row.extend(Cells.HEADER_BYTES);
      int column = state.openTable(cell.tableName);
      Cells.writeHeader(row.getArray(), offset, Cells.createHeader(column, cell.value.length()));
      REMAINING_BYTES.encode(cell.value, row);
    }
    return row.asBytes();
  }

  /** Makes the key with {@code encoding} current. Call it between transactions. */
  public void selectKey(Bytes encoding) {
    keys.clear();
    keys.select(keys.add(encoding));
  }

  /** Returns the current key in the form of its wakeups. */
  public Bytes encodeWakeupKey() {
    var wakeup = new Encoder();
    keys.appendWakeupKey(wakeup);
    return wakeup.asBytes();
  }

  public @Nullable Bytes findValue(String path) {
    return openValue(path).find();
  }

  public void setValue(String path, Bytes value) {
    openValue(path).set(value);
  }

  public IndexedMap<Bytes, Bytes> openMap(String tableName) {
    return StateUpgrade.openSlottedMap(openTable(tableName));
  }

  public StoredList<Bytes> openList(String tableName) {
    return new StoredList<>(openTable(tableName), REMAINING_BYTES, null);
  }

  public BlobState<Bytes> openBlobs(String tableName) {
    return new StoredBlobs<>(openTable(tableName), REMAINING_BYTES);
  }

  /** Returns timers whose additions the stage's own instance sees only before its first use. */
  public StageTimers openTimers(String stageName) {
    return timersByStage.computeIfAbsent(stageName, _ -> new StageTimers(state, stageName, keys));
  }

  public void commit() {
    keys.commit();
    keys.clear();
  }

  public void rollback() {
    keys.rollback();
    keys.clear();
  }

  private StoredValue<Bytes> openValue(String path) {
    return new StoredValue<>(state, keys, "", path, REMAINING_BYTES, () -> Bytes.EMPTY);
  }

  private KeyedTable openTable(String tableName) {
    return new KeyedTable(state, state.openTable(tableName), keys);
  }

  private record EncodedKeyCodec(Schema schema) implements Codec<Object> {
    @Override
    public void encode(Object encoding, Encoder encoder) {
      REMAINING_BYTES.encode((Bytes) encoding, encoder);
    }

    @Override
    public Object decode(Decoder decoder) {
      return REMAINING_BYTES.decode(decoder);
    }

    @Override
    public Schema getSchema() {
      return schema;
    }
  }
}
