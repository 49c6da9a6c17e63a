package dev.ebb.examples.shipments;

import static dev.ebb.examples.shipments.ShipmentsPipeline.DELIVERY;
import static java.time.Instant.ofEpochSecond;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.avro.Avro;
import dev.ebb.avro.MockSchemaRegistry;
import dev.ebb.avro.SchemaRegistry;
import dev.ebb.examples.shipments.ShipmentsPipeline.Delivery;
import dev.ebb.testkit.TestDriver;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ShipmentsPipelineTest {
  @Test
  void reportsOrderWhoseShipmentMissesTheDeadline() throws IOException {
    try (var registry = new MockSchemaRegistry();
        TestDriver driver =
            TestDriver.configure(ShipmentsPipeline::new)
                .setParameter("registry", registry.getUrl())
                .setParameter("deadline-seconds", "60")
                .start()) {
      Format<Order> orders = Avro.createFormat(Order.class, SchemaRegistry.at(registry.getUrl()));
      Format<Shipment> shipments =
          Avro.createFormat(Shipment.class, SchemaRegistry.at(registry.getUrl()));

      driver.sendMessage("orders", orders.toMessage(new Order(1L, "a", ofEpochSecond(100))));
      driver.sendMessage("orders", orders.toMessage(new Order(2L, "b", ofEpochSecond(100))));
      driver.sendMessage(
          "shipments", shipments.toMessage(new Shipment(1L, "rail", ofEpochSecond(160))));
      driver.sendMessage(
          "shipments", shipments.toMessage(new Shipment(2L, "rail", ofEpochSecond(170))));
      driver.sendMessage("orders", orders.toMessage(new Order(3L, "c", ofEpochSecond(170))));

      var overdue = new Delivery(2, "b", ofEpochSecond(100), null);
      assertThat(driver.takeValues("deliveries", DELIVERY))
          .containsExactly(new Delivery(1, "a", ofEpochSecond(100), "rail"), overdue);
      assertThat(driver.takeValues("overdue-orders", DELIVERY)).containsExactly(overdue);
    }
  }
}
