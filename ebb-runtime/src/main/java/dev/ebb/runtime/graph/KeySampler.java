package dev.ebb.runtime.graph;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.runtime.schema.SampleEncoder;
import dev.ebb.runtime.schema.SchemaConversion;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Applies a key selector to synthetic records. Two versions are compared by these keys, since equal
 * selectors can have different code.
 */
final class KeySampler {
  private static final int SAMPLE_COUNT = 8;

  private KeySampler() {}

  /**
   * Returns the text form of each sample's key by the sample's index, or no entry if {@code edge}
   * has no key selector.
   *
   * @param written the schema of the samples, which are converted like records of an earlier
   *     version
   */
  static Map<Integer, String> sampleKeys(Edge edge, Schema written) {
    Function<Object, Object> selector = edge.input().keySelector();
    KeyType<Object> keyType = edge.target().keyType();
    if (selector == null || keyType == null) {
      return Map.of();
    }
    Function<Decoder, Object> keyReader =
        SchemaConversion.createReader(written, edge.input().codec()).andThen(selector);
    return ProbeTimeout.callWithTimeout(() -> Optional.of(formatKeys(written, keyReader, keyType)))
        .orElse(Map.of());
  }

  private static Map<Integer, String> formatKeys(
      Schema written, Function<Decoder, Object> keyReader, KeyType<Object> keyType) {
    var keys = new TreeMap<Integer, String>();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      Optional<String> key =
          SampleEncoder.encodeSample(written, index)
              .flatMap(sample -> tryFormatKey(sample, keyReader, keyType));
      if (key.isPresent()) {
        keys.put(index, key.get());
      }
    }
    return keys;
  }

  private static Optional<String> tryFormatKey(
      Bytes sample, Function<Decoder, Object> keyReader, KeyType<Object> keyType) {
    try {
      return Optional.of(keyType.formatKey(keyReader.apply(new Decoder(sample))));
    } catch (RuntimeException | Error _) {
      return Optional.empty(); // A correct pipeline may reject a synthetic record.
    }
  }
}
