package dev.ebb.runtime.schema;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class SchemaConversionTest {
  private interface Before {
    enum Color {
      RED,
      GREEN,
      BLUE
    }

    record Marker() {}

    record Item(String name, float weight, Color color) {}

    record Order(
        long id,
        List<Item> items,
        double price,
        Map<String, Item> gifts,
        @Nullable Item extra,
        List<Marker> markers) {}

    record Tree(int value, List<Tree> children, @Nullable Tree twin) {}

    sealed interface Shape {}

    record Circle(int radius) implements Shape {}

    record Square(int side) implements Shape {}

    record Count(int total) {}

    record Timed(Duration timeout) {}
  }

  private interface After {
    enum Color {
      BLUE,
      BLACK,
      RED
    }

    record Marker(int rank) {}

    record Item(Color color, String name, boolean isFragile) {}

    record Order(
        List<Marker> markers,
        @Nullable Item extra,
        Map<String, Item> gifts,
        List<Item> items,
        long id,
        Item sample,
        @Nullable String note,
        double tax) {}

    record Tree(List<Tree> children, String label, int value) {}

    sealed interface Shape permits Line, Circle, Square {}

    record Line() implements Shape {}

    record Circle(int radius) implements Shape {}

    record Square(int side) implements Shape {}

    record Count(String total) {}

    record Timed(Duration timeout, int attemptCount) {}
  }

  @Test
  void convertsAddedRemovedAndReorderedFieldsAtAnyDepth() {
    var written = new Before.Item("cup", 1.5f, Before.Color.RED);
    var expected = new After.Item(After.Color.RED, "cup", false);
    assertEquals(
        new After.Order(
            List.of(new After.Marker(0)),
            expected,
            Map.of("a", expected),
            List.of(expected, expected),
            -7,
            new After.Item(After.Color.BLUE, "", false),
            null,
            0),
        convertRecord(
            new Before.Order(
                -7,
                List.of(written, written),
                2.5,
                Map.of("a", written),
                written,
                List.of(new Before.Marker())),
            Before.Order.class,
            After.Order.class));
  }

  @Test
  void padsListElementsThatLoseAllFields() {
    var sample = new After.Item(After.Color.RED, "cup", true);
    assertEquals(
        new Before.Order(
            3, List.of(), 0, Map.of(), null, List.of(new Before.Marker(), new Before.Marker())),
        convertRecord(
            new After.Order(
                List.of(new After.Marker(1), new After.Marker(300)),
                null,
                Map.of(),
                List.of(),
                3,
                sample,
                "note",
                1),
            After.Order.class,
            Before.Order.class));
  }

  @Test
  void convertsAndSkipsRecursiveTypes() {
    var leaf = new Before.Tree(2, List.of(), null);
    assertEquals(
        new After.Tree(List.of(new After.Tree(List.of(), "", 2)), "", 1),
        convertRecord(
            new Before.Tree(1, List.of(leaf), new Before.Tree(3, List.of(leaf), leaf)),
            Before.Tree.class,
            After.Tree.class));
  }

  @Test
  void matchesSubtypesByName() {
    assertEquals(
        new After.Square(4),
        convertValue(
            new Before.Square(4),
            Codecs.ofSealed(Before.Shape.class),
            Codecs.ofSealed(After.Shape.class)));
  }

  @Test
  void failsOnlyForValuesOfARemovedVariant() {
    Codec<Before.Color> before = Codecs.ofEnum(Before.Color.class);
    Codec<After.Color> after = Codecs.ofEnum(After.Color.class);
    assertEquals(
        List.of("variant Color.GREEN is removed"),
        listChanges(before, after, Change.Severity.LOSSY));
    assertEquals(After.Color.BLUE, convertValue(Before.Color.BLUE, before, after));
    assertThrows(DecodingException.class, () -> convertValue(Before.Color.GREEN, before, after));
  }

  @Test
  void reportsAChangedType() {
    assertIncompatible(
        "field Count.total changes from int to string",
        Codecs.ofRecord(Before.Count.class),
        Codecs.ofRecord(After.Count.class));
    assertIncompatible(
        "the type changes from Circle to Square",
        Codecs.ofRecord(Before.Circle.class),
        Codecs.ofRecord(After.Square.class));
    assertIncompatible("the type changes from long to string", Codecs.LONG, Format.TEXT);
    assertIncompatible(
        "field id changes from int to String",
        Format.TEXT.withStoredForm(_ -> "", Map.of("id", "int")),
        Format.TEXT.withStoredForm(_ -> "", Map.of("id", "String")));
  }

  @Test
  void reportsAChangeBesideACustomCodec() {
    Map<Class<?>, Codec<?>> codecs =
        Map.of(
            Duration.class,
            new Codec<Duration>() {
              @Override
              public void encode(Duration value, Encoder encoder) {
                encoder.writeLong(value.toNanos());
              }

              @Override
              public Duration decode(Decoder decoder) {
                return Duration.ofNanos(decoder.readLong());
              }
            });
    Codec<Before.Timed> before = Codecs.ofRecord(Before.Timed.class, codecs);
    var value = new Before.Timed(Duration.ofSeconds(1));
    assertEquals(value, convertValue(value, before, before));
    assertIncompatible(
        "Timed has changed, and contains a custom codec that does not override getSchema",
        before,
        Codecs.ofRecord(After.Timed.class, codecs));
  }

  private static void assertIncompatible(String expected, Codec<?> before, Codec<?> after) {
    assertEquals(List.of(expected), listChanges(before, after, Change.Severity.INCOMPATIBLE));
  }

  private static List<String> listChanges(
      Codec<?> before, Codec<?> after, Change.Severity severity) {
    return new SchemaConversion(before.getSchema(), after.getSchema())
        .getChanges().stream()
            .filter(change -> change.severity() == severity)
            .map(Change::description)
            .toList();
  }

  private static <B extends Record, A extends Record> A convertRecord(
      B value, Class<B> before, Class<A> after) {
    return convertValue(value, Codecs.ofRecord(before), Codecs.ofRecord(after));
  }

  private static <B, A> A convertValue(B value, Codec<B> before, Codec<A> after) {
    var decoder = new Decoder(Bytes.wrap(before.toByteArray(value)));
    A converted = SchemaConversion.createReader(before.getSchema(), after).apply(decoder);
    assertEquals(0, decoder.getRemaining());
    return converted;
  }
}
