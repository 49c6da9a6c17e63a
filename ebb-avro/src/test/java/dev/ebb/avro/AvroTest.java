package dev.ebb.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.state.ValueState;
import dev.ebb.avro.generated.Checksum;
import dev.ebb.avro.generated.Order;
import dev.ebb.avro.generated.Status;
import dev.ebb.testkit.TestDriver;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvroTest {
  private static final Schema OTHER_VERSION =
      SchemaBuilder.record("Order")
          .namespace("dev.ebb.avro.generated")
          .fields()
          .requiredInt("quantity")
          .name("tags")
          .type()
          .array()
          .items()
          .nullType()
          .noDefault()
          .requiredString("id")
          .endRecord();

  @AutoClose private final MockSchemaRegistry server = new MockSchemaRegistry();
  private final Format<Order> format =
      Avro.createFormat(Order.class, SchemaRegistry.at(server.getUrl()));

  AvroTest() throws IOException {}

  @Test
  void readsAnyCompatibleSchema() {
    server.addSchema(OTHER_VERSION);
    assertThat(format.readValue(createMessage("00 00000001 06 00 046162")))
        .isEqualTo(Order.newBuilder().setId("ab").setQuantity(3).build());
  }

  @Test
  void writesIdAndBinaryEncoding() throws IOException {
    server.addSchema(OTHER_VERSION);
    Order order = Order.newBuilder().setId("ab").setQuantity(3).build();
    String body = HexFormat.of().formatHex(Order.getEncoder().encode(order).array()).substring(20);
    assertThat(format.toMessage(order).value())
        .isEqualTo(createMessage("00 00000002" + body).value());
  }

  @ParameterizedTest
  @CsvSource({
    "7b7d, does not start with a zero byte",
    "01 00000001 06, does not start with a zero byte",
    "00 00000009 06, has no Avro schema 9",
    "00 ffffffff 06, has no Avro schema -1",
    "00 00000001 06 00 04, cannot read a value of schema 1",
    "00 00000001 06 00 feffffff07, cannot read a value of schema 1",
    "00 00000001 06 feffffffffffffff7f 00 00, cannot read a value of schema 1",
    "00 00000001 06 00 00 00, longer than its schema",
    "00 00000002 00, missing required field"
  })
  void rejectsMalformedValue(String hex, String expectedMessage) {
    server.addSchema(OTHER_VERSION);
    server.addSchema(
        SchemaBuilder.record("Order")
            .namespace("dev.ebb.avro.generated")
            .fields()
            .requiredString("id")
            .endRecord());
    assertThatThrownBy(() -> format.readValue(createMessage(hex)))
        .isInstanceOf(DecodingException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void keepsEveryTypeInHandoffsAndState() {
    var previous = new ValueState.Descriptor<Order>("previous", Codecs.ofNullable(format), null);
    try (var driver =
        TestDriver.startStages(
            pipeline ->
                pipeline
                    .readFrom("orders")
                    .map("parse", format::readValue, format)
                    .startNewChain()
                    .keyBy(_ -> 1, KeyType.INT)
                    .<Order>process(
                        "delay",
                        (order, context) -> {
                          Order delayed = context.getState(previous).get();
                          context.getState(previous).set(order);
                          context.emit(delayed == null ? order : delayed);
                        },
                        format)
                    .sinkTo("delayed", format::toMessage))) {
      Order order = createOrder("b", "a");
      driver.sendMessage("orders", format.toMessage(order));
      driver.sendMessage("orders", format.toMessage(createOrder("c", "d")));
      assertThat(driver.takeValues("delayed", format)).containsExactly(order, order);
    }
  }

  @Test
  void givesEqualRecordsEqualBytes() {
    Codec<Order> codec = Avro.createCodec(Order.class);
    assertThat(codec.toByteArray(createOrder("a", "b")))
        .isEqualTo(codec.toByteArray(createOrder("b", "a")));
  }

  @Test
  void refusesRegistryInKeySelector() {
    try (var driver =
        TestDriver.startStages(
            pipeline ->
                pipeline
                    .readFrom("orders")
                    .keyBy(message -> format.readValue(message).getId(), KeyType.STRING)
                    .filter("all", _ -> true)
                    .sinkTo("copies", message -> message))) {
      driver.sendMessage("orders", format.toMessage(createOrder("a", "b")));
      assertThat(driver.takeDeadLetters()).singleElement().asString().contains("use it in a map");
    }
  }

  private static Order createOrder(String firstWeight, String secondWeight) {
    var weights = new LinkedHashMap<>(Map.of(firstWeight, 1.5f));
    weights.put(secondWeight, 1.5f);
    Order part = Order.newBuilder().setId("é").setQuantity(-1).setNote(null).build();
    return new Order(
        "order",
        Long.MAX_VALUE,
        new BigDecimal("-12.34"),
        Instant.ofEpochMilli(7),
        Status.PAID,
        new Checksum(new byte[] {1, 2}),
        weights,
        0.25,
        List.of(part));
  }

  private static Message createMessage(String hex) {
    return new Message(null, Bytes.wrap(HexFormat.of().parseHex(hex.replace(" ", ""))));
  }
}
