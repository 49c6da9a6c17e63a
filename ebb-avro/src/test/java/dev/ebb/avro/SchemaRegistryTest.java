package dev.ebb.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.external.ExternalValue;
import dev.ebb.api.external.ReplaceableValue;
import dev.ebb.avro.generated.Order;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The responses follow the registry's API reference. No real registry has been tested. */
class SchemaRegistryTest {
  /** Checks each value at each use, which a cluster does periodically. */
  private static final class CheckingResolver implements ExternalValue.Resolver {
    private final Map<String, List<Bytes>> historiesByKey = new HashMap<>();

    @Override
    public Optional<Bytes> resolveValue(ExternalValue value) {
      try {
        return value.fetchOnce();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    @Override
    public List<Bytes> resolveHistory(ReplaceableValue value) {
      List<Bytes> history =
          historiesByKey.computeIfAbsent(
              value.getKey(), _ -> new ArrayList<>(resolveValue(value).stream().toList()));
      try {
        value.fetchReplacement(history.getLast()).ifPresent(history::add);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      return history;
    }
  }

  private static final Schema PAIR =
      SchemaBuilder.record("Pair").fields().requiredInt("a").requiredInt("b").endRecord();

  private final ExternalValue.Resolver resolver = new CheckingResolver();
  private final Map<String, String> bodiesByUri = new ConcurrentHashMap<>();
  private final Map<String, Integer> statusCodesByUri = new ConcurrentHashMap<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::answerRequest);
  private final SchemaRegistry registry =
      SchemaRegistry.at("http://127.0.0.1:" + server.getAddress().getPort() + "/");
  private volatile int statusCode = 200;
  private volatile String authorization;

  SchemaRegistryTest() throws IOException {
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void followsReferencesWithCredentials(@TempDir Path directory) throws IOException {
    bodiesByUri.put(
        "/schemas/ids/7",
        """
        {"schema": "{\\"type\\":\\"record\\",\\"name\\":\\"Outer\\",\\n\\"fields\\":[{\\"name\\":\\"unit\\",\\"type\\":\\"Unit\\"}]}",
         "references": [{"name": "Unit", "subject": "unit/a b", "version": 2}]}\
        """);
    bodiesByUri.put(
        "/subjects/unit%2Fa%20b/versions/2?deleted=true",
        """
        {"schema": "{\\"type\\":\\"enum\\",\\"name\\":\\"Unit\\",\\"symbols\\":[\\"KM\\",\\"MI\\"]}"}\
        """);
    Path file = Files.writeString(directory.resolve("user"), "\uFEFFada:secret\r\n");
    Schema reader =
        SchemaBuilder.record("Outer")
            .fields()
            .name("unit")
            .type()
            .enumeration("Unit")
            .symbols("MI", "KM")
            .noDefault()
            .endRecord();

    var message = new Message(null, Bytes.wrap(new byte[] {0, 0, 0, 0, 7, 2}));
    assertThat(Avro.createFormat(reader, registry.withCredentialsFile(file)).readValue(message))
        .hasToString("{\"unit\": \"MI\"}");
    assertThat(authorization).isEqualTo("Basic YWRhOnNlY3JldA==");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "404|<html>not here</html>",
        "404|{\"error_code\": 404}",
        "401|{\"error_code\": 401, \"message\": \"Unauthorized\"}",
        "500|{\"error_code\": 50001}",
        "200|{}"
      })
  void takesNoOtherFailureForAbsence(int status, String body) {
    statusCode = status;
    bodiesByUri.put("/schemas/ids/7", body);
    assertThatThrownBy(registry.lookUpSchema(7)::fetch).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @CsvSource({"403, 200, true", "403, 403, false", "429, 200, false", "500, 200, false"})
  void blamesAnIdOnlyIfTheRegistryRefusesItAndReturnsAnother(
      int status, int otherStatus, boolean isAbsent) throws IOException {
    Schema schema = SchemaBuilder.record("Empty").fields().endRecord();
    addSchema("/schemas/ids/1", schema.toString());
    Avro.createFormat(schema, registry).readValue(createMessage(1));
    statusCodesByUri.putAll(Map.of("/schemas/ids/7", status, "/schemas/ids/1", otherStatus));

    if (isAbsent) {
      assertThat(registry.lookUpSchema(7).fetch()).isEmpty();
    } else {
      assertThatThrownBy(registry.lookUpSchema(7)::fetch).isInstanceOf(IOException.class);
    }
  }

  @Test
  void takesASchemaWithADeletedReferenceForAbsent() throws IOException {
    addSchema("/schemas/ids/7", "{}", "unit/1");
    bodiesByUri.put("/subjects/unit/versions/1?deleted=true", "{\"error_code\": 40402}");
    statusCodesByUri.put("/subjects/unit/versions/1?deleted=true", 404);

    assertThat(registry.lookUpSchema(7).fetch()).isEmpty();
  }

  /** A writer has used one version for both fields. */
  @Test
  void readsASchemaThatRefersToTwoVersionsOfOneType() {
    String money = "{'type':'record','name':'Money','fields':[%s]}";
    String cents = "{'name':'cents','type':'int'}";
    String scale = "{'name':'scale','type':'int','default':2}";
    String tax = "{'type':'record','name':'Tax','fields':[{'name':'amount','type':'Money'}]}";
    String bill =
        "{'type':'record','name':'Bill','fields':[{'name':'net','type':%s},{'name':'tax','type':%s}]}";
    List<String> versions = List.of(cents, cents + "," + scale, scale + "," + cents);
    for (int index = 0; index < versions.size(); index++) {
      addSchema(
          "/subjects/money/versions/" + (index + 1) + "?deleted=true",
          money.formatted(versions.get(index)));
    }
    addSchema("/subjects/tax/versions/1?deleted=true", tax, "money/2");
    addSchema("/schemas/ids/7", bill.formatted("'Money'", "'Tax'"), "money/1", "tax/1");
    addSchema("/schemas/ids/8", bill.formatted("'Money'", "'Tax'"), "money/3", "tax/1");
    String reader = bill.formatted(money.formatted(versions.get(1)), tax).replace('\'', '"');
    Format<GenericRecord> format = Avro.createFormat(new Schema.Parser().parse(reader), registry);
    String expected =
        "{'net': {'cents': 1, 'scale': %d}, 'tax': {'amount': {'cents': 3, 'scale': %d}}}"
            .replace('\'', '"');

    assertThat(format.readValue(createMessage(7, 2, 6))).hasToString(expected.formatted(2, 2));
    assertThat(format.readValue(createMessage(7, 2, 0, 6, 8)))
        .hasToString(expected.formatted(0, 4));
    assertThat(format.readValue(createMessage(8, 2, 2, 6, 6)))
        .hasToString(expected.formatted(1, 3));
    assertThatThrownBy(() -> format.readValue(createMessage(8, 2, 0, 6, 8)))
        .isInstanceOf(DecodingException.class)
        .hasMessageContaining("several versions");
    assertThatThrownBy(() -> format.readValue(createMessage(7, 2, 0, 6)))
        .isInstanceOf(DecodingException.class);
  }

  @Test
  void readsAnIdThatARebuiltRegistryHasAssignedAgainOnlyIfTheResultIsUnambiguous() {
    Schema second =
        SchemaBuilder.record("Pair").fields().requiredInt("b").requiredInt("a").endRecord();
    Schema third =
        SchemaBuilder.record("Pair")
            .fields()
            .requiredInt("c")
            .requiredInt("b")
            .requiredInt("a")
            .endRecord();
    Format<GenericRecord> format = Avro.createFormat(PAIR, registry);
    addSchema("/schemas/ids/1", PAIR.toString());
    GenericRecord expected = readChecked(format, 2, 4);

    statusCode = 404;
    bodiesByUri.put("/schemas/ids/1", "{\"error_code\": 40403}");
    assertThat(readChecked(format, 2, 4)).isEqualTo(expected);

    statusCode = 200;
    addSchema("/schemas/ids/1", third.toString());
    assertThat(readChecked(format, 0, 4, 2)).isEqualTo(expected);
    assertThat(readChecked(format, 2, 4)).isEqualTo(expected);

    addSchema("/schemas/ids/1", second.toString());
    assertThat(readChecked(format, 2, 2)).hasToString("{\"a\": 1, \"b\": 1}");
    assertThatThrownBy(() -> readChecked(format, 4, 2))
        .isInstanceOf(DecodingException.class)
        .hasMessageContaining("has given id 1 to several schemas");

    bodiesByUri.put("/schemas/ids/1", "{\"schemaType\": \"JSON\", \"schema\": \"{}\"}");
    assertThatThrownBy(() -> readChecked(format, 2, 2)).hasMessageContaining("not Avro");
  }

  @Test
  void registersALostSchemaAgainOnlyOnceTheRegistryHasAnother() {
    Format<GenericRecord> format = Avro.createFormat(PAIR, registry, "pairs");
    bodiesByUri.put("/subjects/pairs/versions", "{\"id\": 7}");
    addSchema("/schemas/ids/7", PAIR.toString());
    assertThat(writeChecked(format)).startsWith(0, 0, 0, 0, 7);

    bodiesByUri.put("/schemas/ids/7", "{\"error_code\": 40403}");
    statusCodesByUri.put("/schemas/ids/7", 404);
    bodiesByUri.put("/subjects/pairs/versions", "{\"id\": 2}");
    bodiesByUri.put("/subjects", "[]");
    assertThat(writeChecked(format)).startsWith(0, 0, 0, 0, 7);

    bodiesByUri.put("/subjects", "[\"orders\"]");
    assertThat(writeChecked(format)).startsWith(0, 0, 0, 0, 2);
  }

  @Test
  void writesTheIdThatARebuiltRegistryHasForTheSchema() {
    Format<GenericRecord> format = Avro.createFormat(PAIR, registry, "pairs");
    bodiesByUri.put("/subjects/pairs/versions", "{\"id\": 1}");
    addSchema("/schemas/ids/1", PAIR.toString());
    assertThat(writeChecked(format)).startsWith(0, 0, 0, 0, 1);

    bodiesByUri.put("/subjects/pairs/versions", "{\"id\": 2}");
    assertThat(writeChecked(format)).startsWith(0, 0, 0, 0, 1);

    addSchema("/schemas/ids/1", "'int'");
    assertThat(writeChecked(format)).startsWith(0, 0, 0, 0, 2);

    addSchema("/schemas/ids/2", "'long'");
    bodiesByUri.put("/subjects/pairs/versions", "{\"error_code\": 40301}");
    bodiesByUri.put("/subjects/pairs", "{\"error_code\": 40401}");
    statusCodesByUri.putAll(Map.of("/subjects/pairs/versions", 403, "/subjects/pairs", 404));
    assertThatThrownBy(() -> writeChecked(format)).hasMessageContaining("has not accepted");

    bodiesByUri.put("/subjects/pairs", "{\"id\": 3}");
    statusCodesByUri.remove("/subjects/pairs");
    assertThat(writeChecked(format)).startsWith(0, 0, 0, 0, 3);
  }

  @Test
  void failsWritesOfIncompatibleSchema() {
    statusCode = 409;
    bodiesByUri.put("/subjects/orders-value/versions", "{\"error_code\": 409}");
    Format<Order> format = Avro.createFormat(Order.class, registry, "orders-value");
    Order order = Order.newBuilder().setId("a").setQuantity(1).build();
    assertThatThrownBy(() -> format.toMessage(order)).hasMessageContaining("has not accepted");
  }

  @Test
  void findsRegisteredSchemaForUserWhoMayOnlyRead() {
    statusCode = 403;
    bodiesByUri.put(
        "/subjects/orders-value/versions", "{\"error_code\": 40301, \"message\": \"no Write\"}");
    bodiesByUri.put("/subjects/orders-value", "{\"error_code\": 40403}");
    Format<Order> format = Avro.createFormat(Order.class, registry, "orders-value");
    Order order = Order.newBuilder().setId("a").setQuantity(1).build();
    assertThatThrownBy(() -> format.toMessage(order))
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("registration is denied: no Write");

    bodiesByUri.put("/subjects/orders-value", "{\"id\": 9}");
    statusCodesByUri.put("/subjects/orders-value", 200);
    assertThat(format.toMessage(order).value().toByteArray()).startsWith(0, 0, 0, 0, 9);
  }

  @Test
  void refusesPasswordInUrl() {
    assertThatThrownBy(() -> SchemaRegistry.at("http://ada:secret@127.0.0.1"))
        .hasMessageContaining("withCredentialsFile")
        .hasMessageNotContaining("secret");
  }

  private GenericRecord readChecked(Format<GenericRecord> format, int... content) {
    return resolver.callInScope(() -> format.readValue(createMessage(1, content)));
  }

  private byte[] writeChecked(Format<GenericRecord> format) {
    GenericRecord pair = new GenericRecordBuilder(PAIR).set("a", 1).set("b", 2).build();
    return resolver.callInScope(() -> format.toMessage(pair)).value().toByteArray();
  }

  /** Each of {@code references} is SUBJECT/VERSION. */
  private void addSchema(String uri, String schema, String... references) {
    ObjectNode body =
        RegistryClient.MAPPER.createObjectNode().put("schema", schema.replace('\'', '"'));
    for (String reference : references) {
      String[] parts = reference.split("/", 2);
      body.withArray("references").addObject().put("subject", parts[0]).put("version", parts[1]);
    }
    bodiesByUri.put(uri, body.toString());
  }

  private static Message createMessage(int id, int... content) {
    ByteBuffer value = ByteBuffer.allocate(5 + content.length).put((byte) 0).putInt(id);
    IntStream.of(content).forEach(each -> value.put((byte) each));
    return new Message(null, Bytes.wrap(value.array()));
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      authorization = exchange.getRequestHeaders().getFirst("Authorization");
      String uri = exchange.getRequestURI().toString();
      exchange.sendResponseHeaders(statusCodesByUri.getOrDefault(uri, statusCode), 0);
      String body = bodiesByUri.getOrDefault(uri, "");
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }
}
