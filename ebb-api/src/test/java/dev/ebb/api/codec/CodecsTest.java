package dev.ebb.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.Message;
import java.lang.reflect.Constructor;
import java.net.URL;
import java.net.URLClassLoader;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecsTest {
  private enum Color {
    RED,
    GREEN {}
  }

  private record Empty() {}

  private record Scalars(
      boolean flag,
      byte small,
      char letter,
      short medium,
      int count,
      long total,
      float ratio,
      double mean,
      Integer boxed,
      Character boxedLetter,
      Color color,
      String text) {}

  private record Containers(
      byte[] raw,
      int[] ints,
      long @Nullable [] longs,
      List<Empty> empties,
      List<@Nullable String> names,
      Map<String, List<Long>> groups,
      Tree.@Nullable Leaf leaf) {}

  private record Named(String name, List<String> aliases) {}

  private record Positive(int value) {
    Positive {
      if (value <= 0) {
        throw new IllegalArgumentException("value is " + value);
      }
    }
  }

  private record Timeouts(List<Duration> values) {}

  private sealed interface Tree {
    record Leaf(int value) implements Tree {}

    record Branch(List<Tree> children) implements Tree {}

    enum Marker implements Tree {
      START,
      END
    }
  }

  private static final Codec<Tree> TREE = Codecs.ofSealed(Tree.class);
  private static final Containers CONTAINERS =
      new Containers(
          new byte[] {1, -2},
          new int[] {Integer.MIN_VALUE, 3},
          new long[] {Long.MAX_VALUE},
          Collections.nCopies(5, new Empty()),
          Arrays.asList("a", null),
          Map.of("x", List.of(1L), "y", List.of()),
          null);

  @Test
  void compilesTheRowCodecOfAClassOnce() {
    Codec<Positive> codec = Codecs.ofRecord(Positive.class);

    assertThat(RowLayout.findRowCodec(codec).orElseThrow())
        .isSameAs(RowLayout.findRowCodec(codec).orElseThrow());
  }

  @Test
  void roundTripsScalars() {
    var value =
        new Scalars(
            true,
            (byte) -1,
            '\uFFFF',
            Short.MIN_VALUE,
            Integer.MIN_VALUE,
            Long.MIN_VALUE,
            1.5f,
            Double.NaN,
            7,
            'x',
            Color.GREEN,
            "größe");

    assertThat(roundTrip(Codecs.ofRecord(Scalars.class), value)).isEqualTo(value);
  }

  @Test
  void keepsUnpairedSurrogates() {
    for (String text :
        List.of("a\uD800", "\uDBFFé", "\uDC00\uD800", "\uD800😀\uDFFF", "\uFFFD\uD7FF")) {
      assertThat(roundTrip(Codecs.STRING, text)).isEqualTo(text);
      assertThat(roundTrip(Format.TEXT, text)).isEqualTo(text);
    }
    assertThat(Codecs.STRING.toByteArray("😀"))
        .isEqualTo(Codecs.BYTES.toByteArray(Bytes.encodeUtf8("😀")));
  }

  @Test
  void roundTripsContainersAsUnmodifiable() {
    Containers decoded = roundTrip(Codecs.ofRecord(Containers.class), CONTAINERS);

    assertThat(decoded).usingRecursiveComparison().isEqualTo(CONTAINERS);
    assertThat(decoded.names()).isUnmodifiable();
    assertThat(decoded.groups()).isUnmodifiable();
  }

  @Test
  void keepsFormatOfTagsAndVarints() {
    var tree = new Tree.Branch(List.of(new Tree.Leaf(-1), new Tree.Leaf(64), Tree.Marker.END));

    assertThat(TREE.toByteArray(tree)).containsExactly(1, 3, 0, 1, 0, 0x80, 1, 2, 1);
    assertThat(roundTrip(TREE, tree)).isEqualTo(tree);
  }

  @Test
  void writesVarintsOfEveryLengthAsSevenBitGroups() {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long value :
          new long[] {1L << shift, (1L << shift) - 1, -1L << shift, Long.MIN_VALUE / 3 >> shift}) {
        var expected = new Encoder();
        long remaining = (value << 1) ^ (value >> 63);
        for (; remaining >>> 7 != 0; remaining >>>= 7) {
          expected.writeByte((int) remaining | 0x80);
        }
        expected.writeByte((int) remaining);

        assertThat(Codecs.LONG.toByteArray(value)).isEqualTo(expected.toByteArray());
        assertThat(Codecs.LONG.decode(new Decoder(expected.asBytes()))).isEqualTo(value);
        if (value == (int) value) {
          assertThat(Codecs.INT.toByteArray((int) value)).isEqualTo(expected.toByteArray());
        }
      }
    }
  }

  @Test
  void decodesBytesAsView() {
    Message message = new Message(null, Bytes.encodeUtf8("value")).withHeader("name", "text");
    byte[] encoded = Message.CODEC.toByteArray(message);
    Message decoded = Message.CODEC.fromByteArray(encoded);

    assertThat(decoded).isEqualTo(message);
    assertThat(decoded.value().array()).isSameAs(encoded);
  }

  @Test
  void encodesEqualMapsAsEqualBytes() {
    Codec<Map<String, Integer>> codec = Codecs.ofMap(Codecs.STRING, Codecs.INT);
    var ascending = new TreeMap<>(Map.of("a", 1, "b", 2, "c", 3));

    assertThat(codec.toByteArray(ascending.reversed())).isEqualTo(codec.toByteArray(ascending));
    assertThat(roundTrip(codec, ascending.reversed()).keySet()).containsExactly("a", "b", "c");
  }

  @Test
  void namesComponentThatIsNull() {
    Codec<Named> codec = Codecs.ofRecord(Named.class);

    assertThatThrownBy(() -> codec.toByteArray(new Named(null, List.of())))
        .hasMessageContaining("Named.name is null");
    assertThatThrownBy(() -> codec.toByteArray(new Named("", Arrays.asList("a", null))))
        .hasMessageContainingAll("an element of", "Named.aliases is null");
  }

  @Test
  void prefersCustomCodecToBuiltInOne() {
    var durationCodec =
        new Codec<Duration>() {
          @Override
          public void encode(Duration value, Encoder encoder) {
            encoder.writeLong(value.toNanos());
          }

          @Override
          public Duration decode(Decoder decoder) {
            return Duration.ofNanos(decoder.readLong());
          }
        };
    var value = new Timeouts(List.of(Duration.ofSeconds(3)));

    assertThat(
            Codecs.ofRecord(Timeouts.class, Map.of(Duration.class, durationCodec))
                .toByteArray(value))
        .hasSize(1 + Long.BYTES);
    assertThat(
            roundTrip(
                Codecs.ofRecord(Timeouts.class, Map.of(Duration.class, durationCodec)), value))
        .isEqualTo(value);
  }

  @Test
  void rejectsUnsupportedType() {
    record Pool(List<Thread> threads) {}

    assertThatThrownBy(() -> Codecs.ofRecord(Pool.class))
        .hasMessageContaining("Pool.threads: java.lang.Thread has no codec");
  }

  @Test
  void supportsPrivateRecordOfAnotherClassLoader() throws Exception {
    URL testClasses = getClass().getProtectionDomain().getCodeSource().getLocation();
    try (var loader = new URLClassLoader(new URL[] {testClasses}, null)) {
      Class<? extends Record> type =
          loader.loadClass(Named.class.getName()).asSubclass(Record.class);

      assertThat(type).isNotEqualTo(Named.class);
      assertRoundTripOfNamed(type);
    }
  }

  @Test
  void rejectsInvalidValues() {
    assertMalformed(TREE, new byte[] {3}, "tag of");
    assertMalformed(Codecs.ofEnum(Color.class), new byte[] {2}, "ordinal of");
    assertMalformed(Codecs.BOOLEAN, new byte[] {2}, "boolean is 2");
    assertMalformed(Codecs.INT, Codecs.LONG.toByteArray(1L << 31), "int is 2147483648");
    assertMalformed(Codecs.ofRecord(Positive.class), new byte[] {0}, "value is 0");
    assertMalformed(
        Codecs.ofMap(Codecs.INT, Codecs.INT), new byte[] {2, 0, 0, 0, 0}, "duplicate key");
    assertMalformed(
        Codecs.ofList(Codecs.ofRecord(Empty.class)), Codecs.INT.toByteArray(1 << 29), "exceeds");
  }

  @Test
  void limitsDepthOfRecursiveTypes() {
    Tree tree = new Tree.Leaf(0);
    for (int depth = 0; depth < RecursiveCodec.MAX_DEPTH; depth++) {
      tree = new Tree.Branch(List.of(tree));
    }
    var tooDeep = new Tree.Branch(List.of(tree));
    var endlessBranches = new byte[100_000];
    Arrays.fill(endlessBranches, (byte) 1);

    assertThat(roundTrip(TREE, tree)).isEqualTo(tree);
    assertThatThrownBy(() -> TREE.toByteArray(tooDeep)).hasMessageContaining("nested deeper");
    assertMalformed(TREE, endlessBranches, "nested deeper");
  }

  @Test
  void rejectsEveryTruncation() {
    Codec<Containers> codec = Codecs.ofRecord(Containers.class);
    byte[] encoded = codec.toByteArray(CONTAINERS);

    for (int length = 0; length < encoded.length; length++) {
      assertMalformed(codec, Arrays.copyOf(encoded, length), "remain");
    }
  }

  private static <T extends Record> void assertRoundTripOfNamed(Class<T> type) throws Exception {
    Constructor<T> constructor = type.getDeclaredConstructor(String.class, List.class);
    constructor.setAccessible(true);
    T value = constructor.newInstance("name", List.of("alias"));

    assertThat(roundTrip(Codecs.ofRecord(type), value)).isEqualTo(value);
  }

  private static void assertMalformed(Codec<?> codec, byte[] input, String expectedMessage) {
    assertThatThrownBy(() -> codec.fromByteArray(input))
        .isInstanceOf(DecodingException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static <T> T roundTrip(Codec<T> codec, T value) {
    var decoder = new Decoder(Bytes.wrap(codec.toByteArray(value)));
    T decoded = codec.decode(decoder);
    assertThat(decoder.getRemaining()).isZero();
    return decoded;
  }

  @Test
  void limitsTheElementsOfNestedLists() {
    Codec<List<List<Long>>> codec = Codecs.ofList(Codecs.ofList(Codecs.LONG));
    Bytes encoded = Bytes.wrap(codec.toByteArray(List.of(List.of(1L, 2L), List.of(3L))));

    assertThat(codec.decode(new Decoder(encoded, 5))).hasSize(2);
    assertThatThrownBy(() -> codec.decode(new Decoder(encoded, 4)))
        .isInstanceOf(DecodingException.class);
  }
}
