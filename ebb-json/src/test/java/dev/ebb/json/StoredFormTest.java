package dev.ebb.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.ebb.api.Format;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.compat.FirstRelease;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Timestamp;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.std.ToStringSerializer;

@ExtendWith(InLegacyForm.class)
class StoredFormTest {
  sealed interface Event permits Optionals {}

  record Optionals(Optional<String> text, OptionalInt count, Optional<JsonNode> node)
      implements Event {}

  record OptionalList(List<Optional<Long>> values) {}

  record Untyped(Object value) {}

  record Tree(JsonNode node) {}

  static class Vehicle {
    public int wheelCount = 4;
  }

  static class Truck extends Vehicle {
    public int loadKg = 7;
  }

  record Fleet(Vehicle leader, Map<String, List<Optional<Vehicle>>> depots) {}

  record Dated(Date date) {}

  interface Shape {
    @JsonCreator
    static Shape createShape(@JsonProperty("radius") int radius) {
      return new Circle(radius);
    }
  }

  record Circle(int radius) implements Shape {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  sealed interface Payment {}

  record Cash(int cents) implements Payment {}

  record Order(Shape shape, Optional<Payment> payment, @JsonUnwrapped Circle circle, Order next) {}

  static class Code {
    @JsonValue final String text;

    @JsonCreator
    Code(String text) {
      this.text = text;
    }
  }

  static class PostalCode extends Code {
    PostalCode() {
      super("8001");
    }
  }

  @JsonSerialize(using = ToStringSerializer.class)
  static class CustomCode extends Code {
    CustomCode() {
      super("custom");
    }
  }

  record Coded(
      Code plain,
      @JsonSerialize(using = ToStringSerializer.class) Code custom,
      @JsonSerialize(contentUsing = ToStringSerializer.class) List<Code> elements) {}

  record References(AtomicReference<Object> untyped, AtomicReference<Optional<Long>> optional) {}

  static class Holder<T> extends AtomicReference<T> {}

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  @Test
  void keepsRecordsWithSeveralLevelsOfUnwrapping() {
    record Money(long cents) {}
    record Totals(int count, @JsonUnwrapped Money sum, @JsonUnwrapped(prefix = "max_") Money max) {}
    record Account(
        @JsonUnwrapped(prefix = "in_") Totals credits,
        @JsonUnwrapped(suffix = "_out") Totals debits) {}
    record Customer(@JsonUnwrapped(prefix = "main_") Account account) {}
    Format<Customer> format = Json.createFormat(Customer.class);
    var customer =
        new Customer(
            new Account(
                new Totals(1, new Money(2), new Money(3)),
                new Totals(4, new Money(5), new Money(6))));

    assertThat(format.fromByteArray(format.toByteArray(customer))).isEqualTo(customer);
  }

  @Test
  void readsNestedUnwrappedValueOfEarlierReleases() {
    record Money(long cents) {}
    record Totals(int count, @JsonUnwrapped Money sum) {}
    record Account(@JsonUnwrapped(prefix = "in_") Totals credits) {}
    byte[] storedBytes = Codecs.STRING.toByteArray("{\"in_count\":1,\"cents\":2}");

    assertThat(Json.createFormat(Account.class).fromByteArray(storedBytes))
        .isEqualTo(new Account(new Totals(1, new Money(2))));
  }

  @Test
  void distinguishesNullEmptyAndPresentOptionals() {
    for (Optionals value :
        List.of(
            new Optionals(null, null, null),
            new Optionals(null, OptionalInt.empty(), Optional.empty()),
            new Optionals(Optional.empty(), null, Optional.of(NODES.nullNode())),
            new Optionals(
                Optional.of("a"),
                OptionalInt.of(1),
                Optional.of(NODES.stringNode("\0optional:null"))))) {
      assertRoundTrip(Json.createFormat(Optionals.class), value);
      assertRoundTrip(Json.createUnionFormat(Event.class, "type", null), value);
    }
    assertRoundTrip(
        Json.createFormat(OptionalList.class),
        new OptionalList(List.of(Optional.empty(), Optional.of(1L))));
  }

  @Test
  void keepsUntypedOptionals() {
    for (Object value :
        List.of(
            Optional.empty(),
            Optional.of("a"),
            Optional.of(5L),
            Optional.of(Optional.empty()),
            List.of(Optional.of(new Circle(1))),
            OptionalInt.empty(),
            OptionalLong.of(1),
            OptionalDouble.of(0.5))) {
      assertRoundTrip(Json.createFormat(Untyped.class), new Untyped(value));
    }
  }

  @Test
  void keepsClassOfEachLeafWithoutModifyingTree() {
    ObjectNode tree =
        NODES
            .objectNode()
            .put("int", 1)
            .put("short", (short) 1)
            .put("long", 1L)
            .put("float", 0.1f)
            .put("double", 0.1)
            .put("nan", Double.NaN)
            .put("integer", BigInteger.ONE)
            .put("decimal", new BigDecimal("1.10"))
            .put("binary", new byte[] {1})
            .put("text", "\0node:Long:1");
    tree.putArray("array").add(2L).add(1L << 40).addNull().add(NODES.missingNode());
    ObjectNode expected = tree.deepCopy();

    assertRoundTrip(Json.createFormat(ObjectNode.class), tree);
    assertRoundTrip(Json.createFormat(Untyped.class), new Untyped(tree));
    for (JsonNode child : tree) {
      assertRoundTrip(Json.createFormat(JsonNode.class), child);
      assertRoundTrip(Json.createFormat(Tree.class), new Tree(child));
      assertRoundTrip(Json.createFormat(Untyped.class), new Untyped(child));
    }
    assertThat((Object) tree).isEqualTo(expected);
  }

  @Test
  void keepsSubclassesThatJacksonRestores() {
    assertRoundTrip(Json.createFormat(Shape.class), new Circle(1));
    assertRoundTrip(Json.createFormat(Payment.class), new Cash(1));
    var last = new Order(null, Optional.empty(), new Circle(4), null);
    assertRoundTrip(
        Json.createFormat(Order.class),
        new Order(new Circle(1), Optional.of(new Cash(2)), new Circle(3), last));
  }

  @Test
  void rejectsSubclassThatWouldLoseItsClass() {
    String expected = Truck.class.getName() + " that is declared as " + Vehicle.class.getName();
    assertRejected(Vehicle.class, new Truck(), expected);
    assertRejected(Fleet.class, new Fleet(new Truck(), null), expected);
    assertRejected(
        Fleet.class,
        new Fleet(new Vehicle(), Map.of("a", List.of(Optional.of(new Truck())))),
        expected);
    assertRejected(Untyped.class, new Untyped(new Fleet(new Truck(), null)), expected);
    assertRejected(Dated.class, new Dated(new Timestamp(1)), "java.sql.Timestamp");
  }

  @Test
  void rejectsSubclassWhoseCustomFormLosesItsClass() {
    String expected = "that is declared as " + Code.class.getName();
    for (Code code : List.of(new PostalCode(), new CustomCode())) {
      assertRejected(Code.class, code, expected);
      assertRejected(Coded.class, new Coded(code, null, null), expected);
      assertRejected(Coded.class, new Coded(null, code, null), expected);
      assertRejected(Coded.class, new Coded(null, null, List.of(code)), expected);
      assertRejected(Untyped.class, new Untyped(code), "declared as java.lang.Object");
    }
    assertEqualFields(Coded.class, new Coded(new Code("a"), null, null));
    assertEqualFields(Untyped.class, new Untyped(new Code("a")));
  }

  @Test
  void keepsAtomicReferences() {
    for (References value :
        List.of(
            new References(null, null),
            new References(new AtomicReference<>(), new AtomicReference<>()),
            new References(new AtomicReference<>(5L), new AtomicReference<>(Optional.empty())))) {
      assertEqualFields(References.class, value);
      assertEqualFields(Untyped.class, new Untyped(value.untyped()));
    }
    assertRejected(References.class, new References(new Holder<>(), null), "Holder");
  }

  @Test
  void rejectsValuesWithoutStoredForm() {
    assertRejected(Tree.class, new Tree(NODES.pojoNode(new Circle(1))), "POJONode of Circle");
    assertRejected(
        OptionalList.class, new OptionalList(Collections.singletonList(null)), "null element");
    assertRejected(
        Optionals.class,
        new Optionals(Optional.of("\0optional:null"), null, null),
        "reserved string");
  }

  @Test
  void writesPlainJsonInMessagesAndLegacyReplays() {
    assertPlainJson(
        Optionals.class,
        new Optionals(null, null, Optional.empty()),
        "{\"text\":null,\"count\":null,\"node\":null}");
    assertPlainJson(Untyped.class, new Untyped(Optional.of(5L)), "{\"value\":5}");
    assertPlainJson(Tree.class, new Tree(NODES.numberNode(5L)), "{\"node\":5}");
    assertPlainJson(
        Fleet.class,
        new Fleet(new Truck(), null),
        "{\"leader\":{\"loadKg\":7,\"wheelCount\":4},\"depots\":null}");
  }

  @Test
  void writesFieldsOfRootSubclassExceptInFirstRelease() {
    Format<Vehicle> format = Json.createFormat(Vehicle.class);

    assertThat(format.toMessage(new Truck()))
        .isEqualTo(Format.TEXT.toMessage("{\"loadKg\":7,\"wheelCount\":4}"));
    assertThat(FirstRelease.emulate(() -> format.toMessage(new Truck())))
        .isEqualTo(Format.TEXT.toMessage("{\"wheelCount\":4}"));
  }

  @Test
  void readsNullAndAbsentOptionalsOfEarlierStateAsEmpty() {
    Optionals value =
        Json.createFormat(Optionals.class)
            .fromByteArray(Codecs.STRING.toByteArray("{\"text\":null}"));

    assertThat(value.text()).isEmpty();
    assertThat(value.count()).isEmpty();
  }

  private static <T> void assertRoundTrip(Format<T> format, T value) {
    assertThat(format.fromByteArray(format.toByteArray(value))).isEqualTo(value);
  }

  private static <T> void assertEqualFields(Class<T> type, T value) {
    Format<T> format = Json.createFormat(type);
    assertThat(format.fromByteArray(format.toByteArray(value)))
        .usingRecursiveComparison()
        .withStrictTypeChecking()
        .isEqualTo(value);
  }

  private static <T> void assertRejected(Class<T> type, T value, String expectedMessage) {
    assertThatThrownBy(() -> Json.createFormat(type).toByteArray(value))
        .hasMessageContaining(expectedMessage);
  }

  private static <T> void assertPlainJson(Class<T> type, T value, String expectedJson) {
    Format<T> format = Json.createFormat(type);
    assertThat(Format.TEXT.readValue(format.toMessage(value))).isEqualTo(expectedJson);
    assertThat(Codecs.STRING.fromByteArray(FirstRelease.emulate(() -> format.toByteArray(value))))
        .isEqualTo(expectedJson);
  }
}
