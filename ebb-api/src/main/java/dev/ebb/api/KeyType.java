package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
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
  private static final long WORD_DIGITS_LIMIT = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030303030303030L;

  public static final KeyType<Integer> INT =
      new KeyType<>(Codecs.INT, (key, text) -> writeDecimal(key, text));
  public static final KeyType<Long> LONG = new KeyType<>(Codecs.LONG, KeyType::writeDecimal);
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

  /** Allocates nothing, as it runs for every record that is keyed. */
  private static void writeDecimal(long value, Encoder text) {
    if (value < 0 || value >= WORD_DIGITS_LIMIT) {
      writeLongDecimal(value, text);
      return;
    }
    long digits = splitDigits(value);
    int zeroCount = Long.numberOfTrailingZeros(digits | Long.MIN_VALUE) >>> 3;
    text.writeLong((digits | ASCII_ZEROS) >>> (zeroCount * Byte.SIZE));
    text.truncate(text.getSize() - zeroCount);
  }

  private static void writeLongDecimal(long value, Encoder text) {
    if (value < 0) {
      text.writeByte('-');
    }
    long high = Math.abs(value / WORD_DIGITS_LIMIT);
    long low = Math.abs(value % WORD_DIGITS_LIMIT);
    if (high == 0) {
      writeDecimal(low, text);
    } else {
      writeDecimal(high, text);
      text.writeLong(splitDigits(low) | ASCII_ZEROS);
    }
  }

  /** Returns the eight decimal digits of {@code value}, one per byte, the first in the lowest. */
  private static long splitDigits(long value) {
    long high = (value * 109_951_163) >>> 40;
    long quads = high | ((value - 10_000 * high) << 32);
    long hundreds = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | ((quads - 100 * hundreds) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | ((pairs - 10 * tens) << 8);
  }
}
