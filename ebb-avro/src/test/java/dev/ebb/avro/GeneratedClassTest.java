package dev.ebb.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.avro.generated.Code;
import dev.ebb.avro.generated.Invoice;
import dev.ebb.avro.generated.Stage;
import dev.ebb.runtime.schema.SchemaConversion;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The class has the plugin's default strings, a reserved word, and strings of other classes. */
class GeneratedClassTest {
  private record Envelope(Invoice invoice) {}

  private static final Schema CITY_ONLY =
      SchemaBuilder.record("Invoice").fields().requiredString("city").endRecord();

  @AutoClose private final MockSchemaRegistry server = new MockSchemaRegistry();
  private final SchemaRegistry registry = SchemaRegistry.at(server.getUrl());
  private final Format<Invoice> format = Avro.createFormat(Invoice.class, registry);

  GeneratedClassTest() throws IOException {}

  @Test
  void keepsValuesInTopics() {
    assertSameInvoice(format.readValue(format.toMessage(createInvoice(7L))), 7L);
  }

  @Test
  void keepsValuesInState() {
    assertSameInvoice(format.fromByteArray(format.toByteArray(createInvoice(7L))), 7L);
  }

  @Test
  void appliesDefaultsInTopics() {
    GenericRecord earlier = new GenericRecordBuilder(CITY_ONLY).set("city", "berlin").build();
    assertSameInvoice(
        format.readValue(Avro.createFormat(CITY_ONLY, registry).toMessage(earlier)), null);
  }

  @Test
  void appliesDefaultsInDeploys() {
    Codec<GenericRecord> codec = Avro.createCodec(CITY_ONLY);
    var stored = new Encoder();
    codec.encode(new GenericRecordBuilder(CITY_ONLY).set("city", "berlin").build(), stored);
    assertSameInvoice(
        SchemaConversion.createReader(codec.getSchema(), format)
            .apply(new Decoder(stored.asBytes())),
        null);
  }

  @Test
  void rejectsStringThatItsClassRefuses() {
    Schema schema =
        SchemaBuilder.record("Invoice")
            .fields()
            .requiredString("city")
            .requiredString("total")
            .endRecord();
    GenericRecord record =
        new GenericRecordBuilder(schema).set("city", "").set("total", "many").build();
    assertThatThrownBy(
            () -> format.readValue(Avro.createFormat(schema, registry).toMessage(record)))
        .isInstanceOf(DecodingException.class)
        .hasMessageContaining("no valid java.math.BigDecimal");
  }

  @Test
  void refusesToWriteRecordOfAnotherSchema() {
    Schema other = SchemaBuilder.record("Invoice").fields().requiredString("user").endRecord();
    GenericRecord record = new GenericRecordBuilder(other).set("user", "ada").build();
    assertThatThrownBy(() -> Avro.createFormat(CITY_ONLY, registry).toMessage(record))
        .hasMessageContaining("another schema");
  }

  @Test
  void keepsValuesWithinAnotherClass() {
    var envelope = new Envelope(format.readValue(format.toMessage(createInvoice(7L))));
    for (Codec<Envelope> codec :
        List.of(Codecs.ofFields(Envelope.class), Codecs.ofRecord(Envelope.class))) {
      assertSameInvoice(codec.fromByteArray(codec.toByteArray(envelope)).invoice, 7L);
    }
  }

  private static void assertSameInvoice(Invoice actual, Long rank) {
    assertThat(actual)
        .extracting("city", "stage", "total", "rank", "names", "tags", "code", "note", "day")
        .containsExactly(
            new Utf8("berlin"),
            Stage.new$,
            new BigDecimal("1.50"),
            rank,
            Map.of(1, new Utf8("one")),
            Map.of(new Utf8("a"), List.of(new Utf8("b"))),
            new Code(new byte[] {'a', 'b'}),
            new Utf8("é"),
            LocalDate.ofEpochDay(3));
  }

  private static Invoice createInvoice(Long rank) {
    return new Invoice(
        new Utf8("berlin"),
        Stage.new$,
        new BigDecimal("1.50"),
        rank,
        Map.of(1, "one"),
        Map.of("a", List.of("b")),
        new Code(new byte[] {'a', 'b'}),
        "é",
        LocalDate.ofEpochDay(3));
  }
}
