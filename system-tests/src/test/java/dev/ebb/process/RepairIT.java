package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Repairs and extends a running pipeline, and then has a crash replay all of it. */
class RepairIT {
  /** Emits each customer's total. The placeholders are what the versions differ in. */
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;

      public class Orders implements PipelineDefinition {
        record Order(FIELDS String customer, long amount) {}
        static final Codec<Order> ORDER = Codecs.ofRecord(Order.class);
        static final ValueState.Descriptor<Long> TOTAL =
            new ValueState.Descriptor<>("total", Codecs.LONG, 0L);

        public String getName() { return "orders"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          Stream<Order> orders = readOrders(pipeline, "orders");
          if (IS_NEW) {
            var rates = readOrders(pipeline, "rates").keyBy(Order::customer, KeyType.STRING)
                .toTable("rate-table", Order::amount, Codecs.LONG);
            LookupFunction<Order, java.util.Map<String, Long>, Order> convert = (order, table, context) ->
                context.emit(new Order(
                    VALUES order.customer, order.amount * table.getOrDefault(order.customer, 1L)));
            orders = orders.lookUp("convert", rates, convert, ORDER)
                .union(readOrders(pipeline, "partner"));
          }
          orders.keyBy(Order::customer, KeyType.STRING)
              .process("total", (Order order, KeyedContext<String, String> context) -> {
                var total = context.getState(TOTAL);
                total.set(total.get() + checkAmount(order.amount));
                context.emit(order.customer + " " + total.get());
              }, Codecs.STRING)
              .sinkTo("totals", Format.TEXT::toMessage);
        }

        static long checkAmount(long amount) {
          if (amount > 9 && !IS_NEW) throw new IllegalStateException("too large: " + amount);
          return amount;
        }

        static Stream<Order> readOrders(Pipeline pipeline, String topic) {
          return pipeline.readFrom(topic).map("parse-" + topic, message -> {
            String[] words = message.value().decodeUtf8().split(IS_NEW ? "[ ,]" : " ");
            return new Order(VALUES words[0], Long.parseLong(words[1]));
          }, ORDER);
        }
      }
      """;

  @TempDir private Path directory;
  private EbbProcesses ebb;

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @Test
  void replaysDeadLettersOnceAndAddsATableAndAnInput() throws Exception {
    ebb = new EbbProcesses(directory);
    ebb.startCluster(0, "--pipeline=orders", buildJar(false));
    sendLines("orders", "ann 1", "ann 10", "bob,2", "dan 1000000");
    await().atMost(EbbProcesses.TIMEOUT).until(() -> readTopic("dead-letters").size() == 3);
    assertThat(runCommand("dead-letters", "discard", "--error=too large: 1000000"))
        .contains("discarded 1 dead letters");
    assertThat(runCommand("dead-letters", "--stage=total"))
        .containsIgnoringWhitespaces(
            "\"record\": {\"customer\": \"ann\", \"amount\": 10}",
            "at Orders.checkAmount(Orders.java:")
        .doesNotContain("bob");

    runCommand("dead-letters", "replay", "--error=too large");
    assertThat(readTopic("dead-letters")).as("with the one that failed again").hasSize(4);
    assertThat(runCommand("dead-letters")).contains("pending", "replayed", "discarded");
    waitForStatusText("ebb dead-letters replay --stage=total");
    runCommand("deploy", "--pipeline=orders", buildJar(true));
    runCommand("dead-letters", "replay", "--all");
    waitForTotals("ann 1", "ann 11", "bob 2");
    assertThat(runCommand("dead-letters", "--pending")).isBlank();
    assertThat(waitForStatusText("none is pending")).doesNotContain("ebb dead-letters replay");

    sendLines("partner", "ann 100");
    sendLines("rates", "bob 3", "cy 0");
    waitUntilConverted("cy");
    killWorker();
    runCommand("dead-letters", "replay", "--all");
    sendLines("orders", "bob 100");
    waitForTotals("ann 1", "ann 11", "bob 2", "ann 111", "bob 302");

    runCommand("backup", "backup", "--store=data-0/store");
    ebb.stopProcesses();
    ebb.runEbb("restore", "backup", "--shards=3", "--store=data-1/store");
    ebb.startCluster(1);
    runCommand("dead-letters", "replay", "--all");
    sendLines("orders", "bob 1");
    sendLines("partner", "ann 1");
    waitForTotals("ann 1", "ann 11", "bob 2", "ann 111", "bob 302", "bob 305", "ann 112");
  }

  /** Waits until an order of {@code customer}, whose rate is 0, leaves the total as it was. */
  private void waitUntilConverted(String customer) {
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .until(
            () -> {
              sendLines("orders", customer + " 1");
              List<String> totals = readTopic("totals");
              return Set.copyOf(totals).size() < totals.size();
            });
  }

  private void killWorker() throws Exception {
    long pid =
        JsonMapper.shared().readTree(runCommand("status", "--json")).at("/nodes/0/pid").asLong();
    ProcessHandle.of(pid).orElseThrow().destroyForcibly();
  }

  private void waitForTotals(String... expected) {
    assertThat(
            await()
                .atMost(EbbProcesses.TIMEOUT)
                .until(
                    () ->
                        readTopic("totals").stream()
                            .filter(line -> !line.startsWith("cy"))
                            .toList(),
                    lines -> lines.size() >= expected.length))
        .containsExactlyInAnyOrder(expected);
  }

  private List<String> readTopic(String topic) {
    return ebb.readLines(topic, UUID.randomUUID().toString(), _ -> true);
  }

  private void sendLines(String topic, String... lines) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", ebb.getBootstrapAddress()),
            new StringSerializer(),
            new StringSerializer())) {
      for (String line : lines) {
        producer.send(new ProducerRecord<>(topic, line)).get();
      }
    }
  }

  private String waitForStatusText(String expectedText) {
    return await()
        .atMost(EbbProcesses.TIMEOUT)
        .until(() -> runCommand("status"), status -> status.contains(expectedText));
  }

  private String runCommand(String... arguments) throws Exception {
    return ebb.runEbb(
        Stream.concat(Stream.of(arguments), Stream.of(ebb.getUrlOption())).toArray(String[]::new));
  }

  /** Returns the option that names the jar. */
  private String buildJar(boolean isNew) throws IOException {
    Path root = directory.resolve(isNew ? "new" : "old");
    PipelineJars.buildJar(
        root,
        "Orders",
        SOURCE
            .replace("IS_NEW", Boolean.toString(isNew))
            .replace("FIELDS", isNew ? "int added," : "")
            .replace("VALUES", isNew ? "7," : ""));
    return "--jar=" + root + ".jar";
  }
}
