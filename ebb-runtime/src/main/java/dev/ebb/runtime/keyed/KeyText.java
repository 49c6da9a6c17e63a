package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/** Reverses the text form of the keys that have a known one. */
public final class KeyText {
  private KeyText() {}

  /** Throws {@link IllegalArgumentException} unless {@code text} is a key of {@code codec}. */
  public static Object parseKey(Codec<?> codec, String text) {
    if (codec.equals(Codecs.STRING)) {
      return text;
    } else if (codec.equals(Codecs.INT)) {
      return Integer.valueOf(text);
    } else if (codec.equals(Codecs.LONG)) {
      return Long.valueOf(text);
    }
    throw new IllegalArgumentException("only string, int and long keys can be given as text");
  }
}
