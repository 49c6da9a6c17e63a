package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ebb.api.Format;
import dev.ebb.avro.Avro;
import dev.ebb.avro.MockSchemaRegistry;
import dev.ebb.avro.SchemaRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AvroIT {
  /** Emits each order with the previous one, which is in state. */
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import dev.ebb.avro.*;
      import org.apache.avro.SchemaBuilder;
      import org.apache.avro.generic.GenericRecord;

      public class Orders implements PipelineDefinition {
        public String getName() { return "orders"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          var schema = SchemaBuilder.record("Order").fields().FIELDS.endRecord();
          Format<GenericRecord> format = Avro.createFormat(schema, SchemaRegistry.at("URL"));
          var last = new ValueState.Descriptor<GenericRecord>("last", Codecs.ofNullable(format), null);
          pipeline.readFrom("orders").map("parse", format::readValue, format).startNewChain()
              .keyBy(_ -> 1, KeyType.INT)
              .<String>process("pair", (order, context) -> {
                context.emit(order + " after " + context.getState(last).get());
                context.getState(last).set(order);
              }, Codecs.STRING)
              .sinkTo("pairs", Format.TEXT::toMessage);
        }
      }
      """;

  private static final Schema FIRST =
      SchemaBuilder.record("Order").fields().requiredInt("id").endRecord();
  private static final Schema SECOND =
      SchemaBuilder.record("Order").fields().optionalString("note").requiredInt("id").endRecord();

  @TempDir private Path directory;
  private EbbProcesses ebb;

  @AfterEach
  void stopCluster() {
    ebb.stopProcesses();
  }

  @Test
  void readsNewSchemaWithoutDeployAndKnownOnesWithoutRegistry() throws Exception {
    ebb = new EbbProcesses(directory);
    Format<GenericRecord> second;
    try (var registry = new MockSchemaRegistry()) {
      buildJar("first", "requiredInt(\"id\")", registry);
      buildJar(
          "second",
          "nullableString(\"unit\", \"kg\").optionalString(\"note\").requiredLong(\"id\")",
          registry);
      ebb.startCluster(0, "--pipeline=orders", "--jar=first.jar", "--shards=4");
      second = Avro.createFormat(SECOND, SchemaRegistry.at(registry.getUrl()));

      sendOrder(Avro.createFormat(FIRST, SchemaRegistry.at(registry.getUrl())), FIRST, 1);
      assertNextPair("{\"id\": 1} after null");
      sendOrder(second, SECOND, 2);
      assertNextPair("{\"id\": 2} after {\"id\": 1}");
    }

    ebb.killProcesses();
    ebb.replaceCluster(0, "--pipeline=orders", "--jar=first.jar");
    ebb.runEbb("deploy", "--pipeline=orders", "--jar=second.jar", ebb.getUrlOption());
    sendOrder(second, SECOND, 3);
    assertNextPair(
        "{\"unit\": \"kg\", \"note\": null, \"id\": 3} after {\"unit\": \"kg\", \"note\": null,"
            + " \"id\": 2}");
  }

  private void buildJar(String name, String fields, MockSchemaRegistry registry) throws Exception {
    PipelineJars.buildJar(
        directory.resolve(name),
        "Orders",
        SOURCE.replace("FIELDS", fields).replace("URL", registry.getUrl()),
        List.of(Avro.class, Schema.class, ObjectMapper.class, JsonParser.class));
  }

  private void sendOrder(Format<GenericRecord> format, Schema schema, int id) throws Exception {
    GenericRecord order = new GenericRecordBuilder(schema).set("id", id).build();
    Map<String, Object> settings = Map.of("bootstrap.servers", ebb.getBootstrapAddress());
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      producer
          .send(new ProducerRecord<>("orders", format.toMessage(order).value().toByteArray()))
          .get();
    }
  }

  private void assertNextPair(String expected) {
    assertThat(ebb.awaitLines("pairs", "test", 1)).containsExactly(expected);
  }
}
