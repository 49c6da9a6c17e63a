package dev.ebb.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.external.ExternalValue;
import dev.ebb.avro.SchemaPairs.Deploy;
import dev.ebb.avro.SchemaPairs.Pair;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.SchemaConversion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Topics and deploys give a value its meaning in another schema, or refuse it. */
class SchemaPairsTest {
  private static final int PAIR_COUNT = 3000;

  /** It gets no request, since {@link #readFromTopic} answers for it, which is faster. */
  @AutoClose private final MockSchemaRegistry server = new MockSchemaRegistry();

  private final SchemaRegistry registry = SchemaRegistry.at(server.getUrl());

  SchemaPairsTest() throws IOException {}

  @Test
  void convertsTopicValuesExactlyOrRefusesThem() {
    for (int seed = 0; seed < PAIR_COUNT; seed++) {
      Pair pair = new SchemaPairs(seed).createRecord(2);
      assertThat(readFromTopic((GenericRecord) pair.written(), pair.reader()))
          .as("seed %d: %s", seed, pair)
          .isEqualTo(pair.expected().toString());
    }
  }

  @Test
  void convertsStoredValuesLikeThoseOfTopics() {
    for (int seed = 0; seed < PAIR_COUNT; seed++) {
      Pair pair = new SchemaPairs(seed).createRecord(2);
      Codec<GenericRecord> written = Avro.createCodec(pair.writer());
      Codec<GenericRecord> expected = Avro.createCodec(pair.reader());
      var stored = new Decoder(Bytes.wrap(written.toByteArray((GenericRecord) pair.written())));
      String actual =
          describeResult(
              () -> SchemaConversion.createReader(written.getSchema(), expected).apply(stored));
      if (pair.deploy() == Deploy.SAME) {
        assertThat(actual).as("seed %d: %s", seed, pair).isEqualTo(pair.expected().toString());
      } else if (pair.deploy() == Deploy.STRICTER) {
        assertThat(actual)
            .as("seed %d: %s", seed, pair)
            .isIn(pair.expected().toString(), SchemaPairs.REFUSED);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'string'|['string','null']|COMPATIBLE field A.value changes from string to [string, null]",
        "['null','long']|['long','null']|COMPATIBLE field A.value changes from @Nullable long",
        "['null','long']|['null','long','string']|COMPATIBLE field A.value changes from",
        "['string','null']|'string'|LOSSY field A.value can no longer be null",
        "'long'|['string','boolean']|INCOMPATIBLE field A.value changes from long to [string, bool"
      })
  void describesChangeOfUnion(String writtenType, String expectedType, String expectedChange) {
    assertThat(listChanges(writtenType, expectedType))
        .anyMatch(change -> change.startsWith(expectedChange));
  }

  @Test
  void needsNoConversionForAppendedBranch() {
    assertThat(listChanges("['long','null']", "['long','null','string']")).isEmpty();
  }

  @Test
  void refusesDecimalWithMoreDigitsThanTheReaderHas() {
    String decimal = "{'type':'bytes','logicalType':'decimal','precision':%d}";
    GenericRecord record =
        new GenericRecordBuilder(createSchema(decimal.formatted(9)))
            .set("value", ByteBuffer.wrap(new byte[] {100}))
            .build();
    assertThat(readFromTopic(record, createSchema(decimal.formatted(2))))
        .isEqualTo(SchemaPairs.REFUSED);
  }

  @Test
  void keepsRecordsWithOneSimpleNameApart() {
    String event = "{'type':'record','name':'%s.Event','fields':[]}";
    Schema writer = createSchema("[%s,%s]".formatted(event.formatted("a"), event.formatted("b")));
    Schema second = writer.getField("value").schema().getTypes().getLast();
    GenericRecord record =
        new GenericRecordBuilder(writer)
            .set("value", new GenericRecordBuilder(second).build())
            .build();
    assertThat(readFromTopic(record, createSchema(event.formatted("a"))))
        .isEqualTo(SchemaPairs.REFUSED);
  }

  @Test
  void convertsARenamedRecordToTheOnlyBranchWithItsFields() {
    String record = "{'type':'record','name':'%s','fields':[{'name':'%s','type':'string'}]}";
    String union =
        "[%s,%s]"
            .formatted(
                record.formatted("CreditCard", "number"), record.formatted("Cash", "currency"));

    assertThat(listChanges(record.formatted("Card", "number"), union))
        .isNotEmpty()
        .noneMatch(change -> change.startsWith("INCOMPATIBLE"));
  }

  @Test
  void followsAnAliasToANameThatAnotherFieldHasTaken() {
    Schema reader =
        SchemaPairs.parseSchema(
            "{'type':'record','name':'A','fields':[{'name':'value','type':'int','default':0},"
                + "{'name':'gross','aliases':['value'],'type':'int','default':0}]}");

    assertThat(readFromTopic(createRecord("'int'", 120), reader))
        .isEqualTo("{\"value\": 0, \"gross\": 120}");
  }

  @Test
  void ignoresADecimalAnnotationOnAString() {
    GenericRecord record = createRecord("{'type':'string','logicalType':'decimal'}", "1.5");

    assertThat(readFromTopic(record, createSchema("'string'"))).isEqualTo(record.toString());
  }

  @Test
  void writesNoOtherObjectAsAString() {
    GenericRecord record = createRecord("'string'", ByteBuffer.allocate(1));

    assertThatThrownBy(() -> readFromTopic(record, record.getSchema()))
        .hasStackTraceContaining("CharSequence");
  }

  private static GenericRecord createRecord(String fieldType, Object value) {
    return new GenericRecordBuilder(createSchema(fieldType)).set("value", value).build();
  }

  private static List<String> listChanges(String writtenType, String expectedType) {
    List<Change> changes =
        new SchemaConversion(
                Avro.createCodec(createSchema(writtenType)).getSchema(),
                Avro.createCodec(createSchema(expectedType)).getSchema())
            .getChanges();
    return changes.stream().map(change -> change.severity() + " " + change.description()).toList();
  }

  private static Schema createSchema(String fieldType) {
    return SchemaPairs.parseSchema(
        "{'type':'record','name':'A','fields':[{'name':'value','type':%s}]}".formatted(fieldType));
  }

  private String readFromTopic(GenericRecord record, Schema readerSchema) {
    Format<GenericRecord> writer = Avro.createFormat(record.getSchema(), registry);
    Format<GenericRecord> reader = Avro.createFormat(readerSchema, registry);
    ExternalValue.Resolver answers =
        value ->
            Optional.of(
                value.getKey().contains("/schemas/ids/")
                    ? Bytes.encodeUtf8(record.getSchema().toString())
                    : Bytes.wrap(new byte[Integer.BYTES]));
    return answers.callInScope(
        () -> describeResult(() -> reader.readValue(writer.toMessage(record))));
  }

  /** Avro's {@code equals} cannot compare all maps. */
  private static String describeResult(Supplier<GenericRecord> read) {
    try {
      return read.get().toString();
    } catch (DecodingException _) {
      return SchemaPairs.REFUSED.toString();
    }
  }
}
