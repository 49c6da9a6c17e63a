package dev.ebb.peers.common;

import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.ValueState;

/**
 * A value that is cached encoded and overwritten in place, like the fields of a mutable object.
 * Caching the pipeline's immutable records would cost more cache misses and garbage collection.
 */
final class EncodedValueColumn<V> extends StateCache.Column<byte[]> implements ValueState<V> {
  /** Padding lets a value grow a little without a new array. A codec ignores it. */
  private static final int ALIGNMENT = 8;

  private final Descriptor<V> descriptor;
  private final Encoder encoder = new Encoder();

  EncodedValueColumn(StateCache cache, String name, Descriptor<V> descriptor) {
    super(cache, name);
    this.descriptor = descriptor;
  }

  @Override
  public V get() {
    // The value may refer to the array that it is decoded from.
    return descriptor.codec().fromByteArray(getCell().clone());
  }

  @Override
  public void set(V value) {
    encoder.clear();
    descriptor.codec().encode(value, encoder);
    if (getCell().length < encoder.getSize()) {
      setCell(new byte[Math.ceilDiv(encoder.getSize(), ALIGNMENT) * ALIGNMENT]);
    }
    System.arraycopy(encoder.getArray(), 0, getCell(), 0, encoder.getSize());
    markDirty();
  }

  @Override
  public void clear() {
    set(descriptor.defaultValue());
  }

  @Override
  byte[] loadCell(StateCache.Row row) {
    byte[] bytes = readEntry(row, startStoreKey(row));
    return bytes == null
        ? descriptor.codec().toByteArray(descriptor.defaultValue())
        : bytes.clone();
  }

  @Override
  void flushCell(StateCache.Row row, byte[] cell) {
    writeEntry(row, startStoreKey(row), cell.clone());
  }
}
