package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.compat.FirstRelease;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.runtime.keyed.KeyCodecs;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts keys or names from the {@link LegacyForm} to the canonical encoding of their codec. */
final class KeyConverter<K> {
  private final Codec<K> legacyCodec;
  private final Codec<K> codec;
  private final boolean isIdentity;

  KeyConverter(Codec<K> codec) {
    Codec<K> bound = LegacyCodec.bindCodec(codec);
    isIdentity = bound.equals(codec);
    legacyCodec = KeyCodecs.toCanonical(bound);
    this.codec = KeyCodecs.toCanonical(codec);
  }

  /** Reads one key from {@code stored}, and throws whatever the pipeline's codec throws. */
  Bytes convertKey(Decoder stored) {
    return Bytes.wrap(codec.toByteArray(legacyCodec.decode(stored)));
  }

  /** Returns whether both forms have the same bytes. */
  boolean isIdentity() {
    return isIdentity;
  }

  /** Returns the codec of the converted keys. */
  Codec<K> getCodec() {
    return codec;
  }

  /** Returns what the legacy encoding of {@code key} is converted to, or null if that fails. */
  @Nullable Bytes tryConvertCopy(K key) {
    return KeyCodecs.tryEncodeKey(
        codec, () -> legacyCodec.fromByteArray(legacyCodec.toByteArray(key)));
  }

  /** Throws unless the legacy encoding of {@code key} can be converted. */
  void requireConvertible(K key) {
    var _ = convertKey(new Decoder(Bytes.wrap(legacyCodec.toByteArray(key))));
  }

  /** Returns the encodings that hold the entries which release 0.1.0 has stored for {@code key}. */
  List<Bytes> listFirstReleaseEncodings(K key) {
    // That release may have parsed the key, which converted its times to UTC.
    List<Bytes> stored =
        FirstRelease.emulate(
            () ->
                Stream.<Supplier<K>>of(
                        () -> key, () -> legacyCodec.fromByteArray(legacyCodec.toByteArray(key)))
                    .flatMap(form -> Stream.ofNullable(KeyCodecs.tryEncodeKey(legacyCodec, form)))
                    .distinct()
                    .toList());
    return isIdentity
        ? stored
        : stored.stream()
            .flatMap(
                each ->
                    Stream.ofNullable(
                        KeyCodecs.tryEncodeKey(codec, () -> legacyCodec.decode(new Decoder(each)))))
            .distinct()
            .toList();
  }
}
