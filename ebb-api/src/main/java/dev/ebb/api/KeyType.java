package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.DecimalText;
import dev.ebb.api.codec.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * How keys are stored and assigned to shards. A key's shard is Kafka's default partition of its
 * text form, so a producer that uses that text as its record key reaches the key's task directly.
 *
 * @param textWriter appends a key's text form in UTF-8, without a length
 */
public record KeyType<K>(Codec<K> codec, BiConsumer<K, Encoder> textWriter) {

  public static final KeyType<Integer> INT =
      new KeyType<>(Codecs.INT, (key, text) -> DecimalText.writeDecimal(key, text));
  public static final KeyType<Long> LONG = new KeyType<>(Codecs.LONG, DecimalText::writeDecimal);
  public static final KeyType<String> STRING = of(Codecs.STRING, key -> key);

  /**
   * Returns a key type whose text form is {@code formatter}'s, which must be equal for equal keys.
   */
  public static <K> KeyType<K> of(Codec<K> codec, Function<K, String> formatter) {
    return new KeyType<>(
        codec,
        (key, text) -> {
          String formatted = formatter.apply(key);
          if (!text.tryWriteAscii(formatted)) {
            byte[] utf8 = formatted.getBytes(StandardCharsets.UTF_8);
            text.writeRaw(utf8, 0, utf8.length);
          }
        });
  }

  /** Returns the text form of {@code key}. */
  public String formatKey(K key) {
    var text = new Encoder();
    textWriter.accept(key, text);
    return text.asBytes().decodeUtf8();
  }
}
