package dev.ebb.clients;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The Java client with its default settings, as a program with the arguments of kafkajs-client.js.
 */
final class JavaClient {
  private JavaClient() {}

  static void main(String[] arguments) {
    if (arguments[0].equals("produce")) {
      produceLines(arguments[1], arguments[2]);
    } else {
      printRecords(arguments[1], arguments[2], arguments[3]);
    }
  }

  private static void produceLines(String bootstrap, String topic) {
    var hasFailed = new AtomicBoolean();
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrap),
            new StringSerializer(),
            new StringSerializer())) {
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
          .lines()
          .map(line -> line.split("\t"))
          .forEach(
              fields ->
                  producer.send(
                      new ProducerRecord<>(topic, fields[0], fields[1]),
                      (_, failure) -> hasFailed.compareAndSet(false, failure != null)));
    }
    System.exit(hasFailed.get() ? 1 : 0);
  }

  private static void printRecords(String bootstrap, String topic, String group) {
    var isStopping = new AtomicBoolean();
    var stopped = new CompletableFuture<Void>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  isStopping.set(true);
                  stopped.join();
                }));
    try (var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers", bootstrap, "group.id", group, "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.subscribe(List.of(topic));
      while (!isStopping.get()) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> System.out.println(record.value()));
      }
    } finally {
      stopped.complete(null);
    }
  }
}
