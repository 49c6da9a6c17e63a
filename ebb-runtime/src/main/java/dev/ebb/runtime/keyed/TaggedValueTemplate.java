package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.schema.TaggedCodec;
import dev.ebb.state.Cells;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.cache.NativeCells;

/**
 * A value that calls the codec of its current schema directly. It is copied for each class of that
 * codec, so a stage's code can inline it.
 */
final class TaggedValueTemplate<V> extends StoredValue<V> {
  private final byte marker;
  private final Codec<V> bodyCodec;

  TaggedValueTemplate(StoredValue<V> original, TaggedCodec<V> codec) {
    super(original);
    marker = codec.getMarker();
    bodyCodec = codec.getBodyCodec();
  }

  @Override
  public V get() {
    long address = findAddress();
    if (address > 0) {
      int prefix = NativeCells.getPrefix(address);
      int bodyLength = Cells.getContentLength(prefix) - 1;
      if ((byte) (prefix >> Short.SIZE) == marker && bodyLength >= 0) {
        return bodyCodec.decode(rows.openRange(address + Cells.HEADER_BYTES + 1, bodyLength));
      }
    }
    return address == KeyBatch.NO_CELL && !hasOwnEntries() ? defaults.get() : readValue(address);
  }

  @Override
  public void set(V value) {
    Encoder encoded = rows.beginNewValue();
    encoded.writeByte(marker);
    bodyCodec.encode(value, encoded);
    storeNewValue();
  }
}
