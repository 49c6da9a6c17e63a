package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.UnorderedContainer;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.schema.Schemas;
import dev.ebb.runtime.schema.StateSchemas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a key as an earlier release did, if its entries are stored that way. Both wrote JSON sets
 * in any order. Release 0.1.0 also lacks unpaired surrogates and the exact forms of JSON, so its
 * keys cannot be converted in advance.
 */
final class LegacyKeyCodec<K> implements Codec<K> {
  /**
   * The encodings under which one key may have entries.
   *
   * @param encodings in the order of preference
   * @param blobEncoding the one under which it may have blobs
   * @param hasArbitraryOrder whether the key has no encoding of its own, and prefers one with
   *     values
   */
  record Candidates(
      Bytes canonical, List<Bytes> encodings, Bytes blobEncoding, boolean hasArbitraryOrder) {
    Optional<Bytes> findEncoding(Predicate<Bytes> hasEntry) {
      return encodings.stream().filter(hasEntry).findFirst();
    }
  }

  /** Chooses between several encodings of a key. It may read the store. */
  @FunctionalInterface
  interface Selector {
    Bytes selectEncoding(Candidates candidates);
  }

  /** Begins each surrogate in WTF-8. */
  private static final byte SURROGATE_FIRST_BYTE = (byte) 0xED;

  private final StateSchemas schemas;
  private final KeyVariants variants;
  private final Codec<K> valueCodec;
  private final Codec<K> codec;
  private final KeyConverter<K> converter;
  private final Selector selector;
  private final Function<K, WakeupKeys.@Nullable Decoded> decodedEncodings;
  private final boolean mayUseFormat;

  private LegacyKeyCodec(
      TaskState state,
      Codec<K> codec,
      Selector selector,
      Function<K, WakeupKeys.@Nullable Decoded> decodedEncodings) {
    schemas = state.getSchemas();
    variants = new KeyVariants(state);
    valueCodec = codec;
    this.codec = KeyCodecs.toCanonical(codec);
    this.selector = selector;
    this.decodedEncodings = decodedEncodings;
    converter = new KeyConverter<>(codec);
    mayUseFormat = LegacyCodec.mayUseFormat(codec);
  }

  /** Like {@link #wrapCodec}, for keys that each name one entry. */
  static <K> Codec<K> wrapNameCodec(TaskState state, Codec<K> codec, Predicate<Bytes> hasEntry) {
    return wrapCodec(
        state,
        codec,
        candidates -> candidates.findEncoding(hasEntry).orElse(candidates.canonical),
        _ -> null);
  }

  /**
   * Returns the codec of the keys in {@code state} that the pipeline encodes with {@code codec}.
   *
   * @param decodedEncodings returns the bytes in the wakeup that a key was decoded from, or null
   */
  static <K> Codec<K> wrapCodec(
      TaskState state,
      Codec<K> codec,
      Selector selector,
      Function<K, WakeupKeys.@Nullable Decoded> decodedEncodings) {
    return LegacyCodec.mayUseFormat(codec)
            || Schemas.listParts(codec.getSchema()).anyMatch(Schema.Scalar.STRING::equals)
        ? new LegacyKeyCodec<>(state, codec, selector, decodedEncodings)
        : KeyCodecs.toCanonical(codec);
  }

  @Override
  public void encode(K key, Encoder encoder) {
    int start = encoder.getSize();
    codec.encode(key, encoder);
    boolean mayHaveOtherEncoding =
        mayUseFormat
            ? schemas.hasLegacyKeys() || !variants.isEmpty()
            : schemas.hasLegacyKeys() && mayContainSurrogate(encoder, start);
    if (!mayHaveOtherEncoding) {
      return;
    }
    Candidates candidates =
        findCandidates(
            key, Bytes.wrap(Arrays.copyOfRange(encoder.getArray(), start, encoder.getSize())));
    if (candidates.encodings.size() > 1) {
      Bytes selected = selector.selectEncoding(candidates);
      encoder.truncate(start);
      encoder.writeRaw(selected.array(), selected.offset(), selected.length());
    }
  }

  @Override
  public K decode(Decoder decoder) {
    return codec.decode(decoder);
  }

  private boolean hasRandomOrder(K key) {
    long writeCount = UnorderedContainer.RANDOMIZED.getWriteCount();
    valueCodec.encode(key, new Encoder());
    return UnorderedContainer.RANDOMIZED.getWriteCount() != writeCount;
  }

  private Candidates findCandidates(K key, Bytes canonical) {
    var indexed = new ArrayList<>(listVariants(canonical, canonical));
    var encodings = new LinkedHashSet<Bytes>();
    // State that an earlier release has split cannot be merged, so each order keeps its own.
    WakeupKeys.Decoded decoded = decodedEncodings.apply(key);
    if (decoded != null && decoded.entryEncoding() != null) {
      encodings.add(decoded.entryEncoding());
    } else if (!indexed.isEmpty()) {
      encodings.add(decoded != null ? decoded.encoding() : Bytes.wrap(valueCodec.toByteArray(key)));
      encodings.retainAll(indexed);
    }
    encodings.add(canonical);
    encodings.addAll(indexed);
    List<Bytes> legacyEncodings = listLegacyEncodings(key, canonical);
    for (Bytes legacy : legacyEncodings) {
      Bytes reencoded = Objects.requireNonNullElse(reencodeKey(legacy), legacy);
      boolean isExactForOtherKey = isSimilar(reencoded, legacy);
      if (schemas.hasLegacyKeys() || !isExactForOtherKey) {
        encodings.add(legacy);
        encodings.add(isExactForOtherKey ? reencoded : legacy);
        indexed.addAll(listVariants(legacy, reencoded));
        encodings.addAll(indexed);
      }
    }
    Bytes unindexed =
        schemas.hasSkippedSecondRelease() && !legacyEncodings.isEmpty()
            ? legacyEncodings.getFirst()
            : canonical;
    return new Candidates(
        canonical,
        List.copyOf(encodings),
        encodings.stream().filter(indexed::contains).findFirst().orElse(unindexed),
        decoded == null && !indexed.isEmpty() && hasRandomOrder(key));
  }

  /**
   * Returns the encodings of release 0.1.0 that differ from {@code canonical} beyond their order.
   */
  private List<Bytes> listLegacyEncodings(K key, Bytes canonical) {
    return converter.listFirstReleaseEncodings(key).stream()
        .filter(legacy -> !isSimilar(legacy, canonical))
        .toList();
  }

  /** Returns the indexed permutations of {@code encoding} that are the key {@code canonical}. */
  private List<Bytes> listVariants(Bytes encoding, Bytes canonical) {
    return variants.listSimilarEncodings(encoding).stream()
        .filter(stored -> canonical.equals(reencodeKey(stored)))
        .toList();
  }

  private @Nullable Bytes reencodeKey(Bytes encoding) {
    return KeyCodecs.tryEncodeKey(codec, () -> codec.decode(new Decoder(encoding)));
  }

  private static boolean isSimilar(Bytes first, Bytes second) {
    return KeyVariants.computeFingerprint(first) == KeyVariants.computeFingerprint(second);
  }

  private static boolean mayContainSurrogate(Encoder encoder, int start) {
    for (int index = start; index < encoder.getSize(); index++) {
      if (encoder.getArray()[index] == SURROGATE_FIRST_BYTE) {
        return true;
      }
    }
    return false;
  }
}
