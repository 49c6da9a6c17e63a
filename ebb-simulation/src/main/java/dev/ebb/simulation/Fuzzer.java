package dev.ebb.simulation;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.DecodingException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Seeded mutations of valid inputs, for tests of decoders. */
public final class Fuzzer {
  /** Boundary values of fixed-width integers and of varints. */
  private static final List<byte[]> BOUNDARY_VALUES =
      Stream.of(
              "00",
              "7f",
              "80",
              "ff",
              "00000000",
              "7fffffff",
              "ffffff7f",
              "80000000",
              "ffffffff",
              "ffff03",
              "ffffffff07",
              "feffffff0f",
              "ffffffffffffffffff01")
          .map(HexFormat.of()::parseHex)
          .toList();

  private final RandomGenerator random = new SplittableRandom(Long.getLong("ebb.fuzzSeed", 1));

  /**
   * Returns {@code count} times the system property {@code ebb.fuzzFactor}, which is 1 by default.
   */
  public static int scaleCount(int count) {
    return Math.multiplyExact(count, Integer.getInteger("ebb.fuzzFactor", 1));
  }

  /** Returns the generator, whose seed is the system property {@code ebb.fuzzSeed}. */
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns a copy of {@code input} with one to three changes, which may alter its length. */
  public byte[] mutate(byte[] input) {
    byte[] output = input;
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      output = random.nextInt(3) == 0 ? changeLength(output) : overwrite(output);
    }
    return output;
  }

  /**
   * Decodes mutations of {@code samples}, and passes those that are valid to {@code consumer}. Any
   * exception but {@link DecodingException} escapes.
   */
  public <T> void fuzzCodec(Codec<T> codec, List<T> samples, Consumer<T> consumer) {
    for (T sample : samples) {
      for (int count = 0; count < scaleCount(2000); count++) {
        T decoded;
        try {
          decoded = codec.fromByteArray(mutate(codec.toByteArray(sample)));
        } catch (DecodingException _) {
          continue;
        }
        consumer.accept(decoded);
      }
    }
  }

  /** Returns a copy of {@code input} with one change and the same length. */
  public byte[] overwrite(byte[] input) {
    byte[] output = input.clone();
    if (output.length > 0) {
      int position = random.nextInt(output.length);
      if (random.nextBoolean()) {
        output[position] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      } else {
        byte[] value = chooseValue();
        System.arraycopy(
            value, 0, output, position, Math.min(value.length, output.length - position));
      }
    }
    return output;
  }

  private byte[] changeLength(byte[] input) {
    int start = random.nextInt(input.length + 1);
    int end = random.nextInt(start, input.length + 1);
    return switch (random.nextInt(4)) {
      case 0 -> Arrays.copyOf(input, start);
      case 1 -> replaceRange(input, start, end, new byte[0]);
      case 2 -> replaceRange(input, end, end, Arrays.copyOfRange(input, start, end));
      default -> replaceRange(input, start, Math.min(start + 1, input.length), chooseValue());
    };
  }

  private byte[] chooseValue() {
    return random.nextBoolean()
        ? BOUNDARY_VALUES.get(random.nextInt(BOUNDARY_VALUES.size()))
        : new byte[] {(byte) random.nextInt()};
  }

  private static byte[] replaceRange(byte[] input, int start, int end, byte[] replacement) {
    return ByteBuffer.allocate(input.length - (end - start) + replacement.length)
        .put(input, 0, start)
        .put(replacement)
        .put(input, end, input.length - end)
        .array();
  }
}
