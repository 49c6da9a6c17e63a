package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.FixedRow;
import dev.ebb.runtime.jit.ClassCopies;
import dev.ebb.state.Cells;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.cache.NativeCells;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * A value of a {@link FixedRow}, whose fields are loaded from and stored to the cached cell
 * directly. It is copied for each codec, with its accessors as constants.
 *
 * <p>Any other cell takes the general path. So does a value that an accessor refuses, for which the
 * codec then throws its own exception.
 */
final class FixedValueTemplate<V> extends StoredValue<V> {
  private static final MethodHandle READER =
      ClassCopies.getConstant(MethodHandles.lookup(), MethodHandle.class, 0);
  private static final MethodHandle WRITER =
      ClassCopies.getConstant(MethodHandles.lookup(), MethodHandle.class, 1);
  private static final int WIDTH =
      ClassCopies.getConstant(MethodHandles.lookup(), Integer.class, 2);

  private final FixedRow.Buffers buffers;

  /** The bytes before the fields: the header, the marker, and any flag for a value but null. */
  private final int prefixLength;

  /** Those bytes without the column, as a little-endian number. */
  private final int prefix;

  private final int prefixMask;

  FixedValueTemplate(StoredValue<V> original, byte marker, boolean isNullable) {
    super(original);
    buffers = rows.getBuffers();
    prefixLength = Cells.HEADER_BYTES + (isNullable ? 2 : 1);
    prefixMask = -1 >>> (Integer.SIZE - Byte.SIZE * prefixLength) & ~Cells.COLUMN_MASK;
    int header = Cells.createHeader(0, prefixLength - Cells.HEADER_BYTES + WIDTH);
    prefix = (1 << 24 | Byte.toUnsignedInt(marker) << 16 | header) & prefixMask;
  }

  @Override
  @SuppressWarnings("unchecked") // The accessors are those of this value's codec.
  public V get() {
    long cell = findAddress();
    if (hasCurrentForm(cell)) {
      try {
        return (V) (Object) READER.invokeExact(cell + prefixLength, buffers);
      } catch (Throwable _) {
        return super.get();
      }
    }
    return cell == KeyBatch.NO_CELL && !hasOwnEntries() ? defaults.get() : readValue(cell);
  }

  @Override
  public void set(V value) {
    long cell = findAddress();
    if (value != null
        && hasCurrentForm(cell)
        && rows.tryPrepareOverwrite(cell + prefixLength, WIDTH)) {
      try {
        WRITER.invokeExact((Object) value, cell + prefixLength, buffers);
        return;
      } catch (Throwable _) {
        rows.cancelOverwrite();
      }
    }
    setEncoded(value);
  }

  private boolean hasCurrentForm(long cell) {
    return cell > 0 && (NativeCells.getPrefix(cell) & prefixMask) == prefix;
  }
}
