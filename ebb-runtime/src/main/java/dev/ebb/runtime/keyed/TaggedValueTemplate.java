package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.schema.TaggedCodec;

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
    Decoder body = openMarkedCell(marker);
    if (body == null) {
      return finishGet();
    }
    V value = bodyCodec.decode(body);
    return value != null ? value : super.get();
  }

  @Override
  public void set(V value) {
    Encoder encoded = beginNewValue();
    encoded.writeByte(marker);
    bodyCodec.encode(value, encoded);
    storeNewValue();
  }
}
