package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.runtime.keyed.KeyCodecs;

/** A pipeline's codec, bound to the {@link LegacyForm}. */
record LegacyCodec<T>(Codec<T> codec) implements Codec<T> {
  /** Returns {@code codec} itself if its bytes do not depend on the form. */
  static <T> Codec<T> bindCodec(Codec<T> codec) {
    return codec instanceof LegacyCodec || !mayUseFormat(codec) ? codec : new LegacyCodec<>(codec);
  }

  static boolean mayUseFormat(Codec<?> codec) {
    return LegacyForm.call(() -> KeyCodecs.mayUseFormat(codec));
  }

  @Override
  public void encode(T value, Encoder encoder) {
    LegacyForm.run(() -> codec.encode(value, encoder));
  }

  @Override
  public T decode(Decoder decoder) {
    return LegacyForm.call(() -> codec.decode(decoder));
  }

  @Override
  public Schema getSchema() {
    return LegacyForm.call(codec::getSchema);
  }
}
