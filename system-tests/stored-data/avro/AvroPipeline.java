import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.external.ExternalValue;
import dev.ebb.api.state.ValueState;
import dev.ebb.avro.Avro;
import dev.ebb.avro.MockSchemaRegistry;
import dev.ebb.avro.SchemaRegistry;
import dev.ebb.json.Json;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;

/** Has outputs that later releases compute differently. Each starts with its case's name. */
public final class AvroPipeline implements PipelineDefinition {
  private static final Schema WRITER_SCHEMA = createSchema(4);
  private static final Format<Input> INPUT = Json.createFormat(Input.class);
  private static final Codec<Envelope> ENVELOPE = Codecs.ofFields(Envelope.class);

  private static final ExternalValue UNAVAILABLE =
      new ExternalValue("unavailable") {
        @Override
        public Optional<Bytes> fetch() throws IOException {
          throw new IOException("the service is down");
        }
      };

  record Input(int key, int round) {}

  /** Like the fields of a generated class. Release 0.4.0 refuses each value of Avro's. */
  record Envelope(CharSequence name, Object part) {}

  /** Runs the registry, and prints its URL. */
  static void main() throws IOException {
    System.out.println(new MockSchemaRegistry().getUrl());
  }

  @Override
  public String getName() {
    return "avro";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    SchemaRegistry registry = SchemaRegistry.at(parameters.getString("registry").orElseThrow());
    Format<GenericRecord> writer = Avro.createFormat(WRITER_SCHEMA, registry);
    Format<GenericRecord> reader = Avro.createFormat(createSchema(2), registry);
    KeyedStream<String, GenericRecord> orders =
        pipeline
            .readFrom("inputs")
            .map("parse", input -> reader.readValue(writer.toMessage(createOrder(input))), reader)
            .keyBy(order -> order.get("name").toString(), KeyType.STRING);
    List<Stream<String>> cases =
        List.of(
            pairInState(orders, reader),
            callAsync("called", orders, reader),
            callAsync("called-envelope", wrapOrders("wrap-for-call", orders), ENVELOPE),
            wrapOrders("wrap-for-handoff", orders)
                .keyBy(envelope -> envelope.name.toString(), KeyType.STRING)
                .map("handed", envelope -> "handed " + envelope.name, Codecs.STRING),
            pipeline.readFrom("probes").map("caught", AvroPipeline::catchWait, Codecs.STRING));
    cases.stream().reduce(Stream::union).orElseThrow().sinkTo("results", Format.TEXT::toMessage);
  }

  private static Schema createSchema(int scale) {
    return SchemaBuilder.record("Order")
        .fields()
        .requiredInt("id")
        .requiredString("name")
        .nullableString("note", "")
        .name("price")
        .type(LogicalTypes.decimal(12, scale).addToSchema(Schema.create(Schema.Type.BYTES)))
        .noDefault()
        .endRecord();
  }

  private static GenericRecord createOrder(Message input) {
    Input parsed = INPUT.readValue(input);
    int id = 100 * parsed.round + parsed.key;
    return new GenericRecordBuilder(WRITER_SCHEMA)
        .set("id", id)
        .set("name", "name-" + id % 4)
        .set("note", id % 2 == 0 ? null : "odd")
        .set("price", ByteBuffer.wrap(BigInteger.valueOf(125_000).toByteArray()))
        .build();
  }

  private static Stream<String> pairInState(
      KeyedStream<String, GenericRecord> orders, Codec<GenericRecord> codec) {
    var last = new ValueState.Descriptor<GenericRecord>("last", Codecs.ofNullable(codec), null);
    return orders.process(
        "pair",
        (order, context) -> {
          GenericRecord previous = context.getState(last).get();
          context.emit(
              "pair %s %s after %s"
                  .formatted(
                      order.get("id"),
                      new BigInteger(((ByteBuffer) order.get("price")).array()),
                      previous == null ? null : previous.get("note")));
          context.getState(last).set(order);
        },
        Codecs.STRING);
  }

  private static KeyedStream<String, Envelope> wrapOrders(
      String stageName, KeyedStream<String, GenericRecord> orders) {
    return orders.map(
        stageName,
        order ->
            switch ((int) order.get("id") % 4) {
              case 0 -> new Envelope((CharSequence) order.get("name"), null);
              case 1 -> new Envelope("bytes", order.get("price"));
              case 2 -> new Envelope("record", order);
              default -> new Envelope("plain " + order.get("id"), null);
            },
        ENVELOPE);
  }

  private static <T> Stream<String> callAsync(
      String name, KeyedStream<String, T> records, Codec<T> codec) {
    return records
        .mapAsync(
            name,
            (record, _) -> CompletableFuture.completedFuture(record),
            Duration.ofSeconds(30),
            10,
            codec)
        .map(
            name + "-text",
            record ->
                name + " " + (record instanceof GenericRecord order ? order.get("id") : record),
            Codecs.STRING);
  }

  private static String catchWait(Message probe) {
    try {
      return "fetched " + UNAVAILABLE.get();
    } catch (Throwable _) {
      return "caught " + probe.value().decodeUtf8();
    }
  }
}
