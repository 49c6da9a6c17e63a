import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.api.Format;
import dev.ebb.avro.Avro;
import dev.ebb.avro.MockSchemaRegistry;
import dev.ebb.avro.SchemaRegistry;
import dev.ebb.examples.shipments.Order;
import dev.ebb.examples.shipments.Shipment;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The systems around the pipeline: a mock schema registry, a webhook that prints its requests, and
 * a producer of ten orders a second. Each order ships a second later, except every tenth.
 */
public final class Shop {
  private static final int PARTITION_COUNT = 3;
  private static final Set<String> SEEN_KEYS = ConcurrentHashMap.newKeySet();

  private Shop() {}

  /** Arguments: Kafka's address, the webhook's port, and the file that gets the registry's URL. */
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
    try (Admin admin = Admin.create(settings)) {
      admin.createTopics(List.of(createTopic("orders"), createTopic("shipments"))).all().get();
    }
    var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[1]));
    HttpServer.create(address, 0, "/overdue", Shop::printRequest).start();
    try (var registry = new MockSchemaRegistry();
        var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
      Files.writeString(Path.of(arguments[2]), registry.getUrl());
      produceOrders(producer, SchemaRegistry.at(registry.getUrl()));
    }
  }

  private static NewTopic createTopic(String name) {
    return new NewTopic(name, PARTITION_COUNT, (short) 1);
  }

  private static void produceOrders(KafkaProducer<String, byte[]> producer, SchemaRegistry registry)
      throws InterruptedException {
    Format<Order> orders = Avro.createFormat(Order.class, registry, "orders-value");
    Format<Shipment> shipments = Avro.createFormat(Shipment.class, registry, "shipments-value");
    for (long id = 1; ; id++) {
      var order = new Order(id, "customer-" + id % 7, Instant.now());
      producer.send(createRecord("orders", id, orders, order));
      long shippedId = id - 10;
      if (shippedId > 0 && shippedId % 10 != 0) {
        var shipment = new Shipment(shippedId, id % 3 == 0 ? "rail" : "road", Instant.now());
        producer.send(createRecord("shipments", shippedId, shipments, shipment));
      }
      Thread.sleep(100);
    }
  }

  private static <T> ProducerRecord<String, byte[]> createRecord(
      String topic, long key, Format<T> format, T value) {
    byte[] encoded = format.toMessage(value).value().toByteArray();
    return new ProducerRecord<>(topic, Long.toString(key), encoded);
  }

  /** The sink delivers at least once, so a receiver ignores the keys that it has seen. */
  private static void printRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      if (SEEN_KEYS.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"))) {
        System.out.println(body);
      }
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_NO_CONTENT, -1);
    }
  }
}
