package dev.ebb.examples.shipments;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.avro.Avro;
import dev.ebb.avro.SchemaRegistry;
import dev.ebb.json.Json;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Reports each order with its shipment, or as overdue if none follows within the deadline. */
public final class ShipmentsPipeline implements PipelineDefinition {
  /** {@code carrier} is null if the order is overdue. */
  record Delivery(long orderId, String customer, Instant orderTime, @Nullable String carrier) {}

  static final Format<Delivery> DELIVERY = Json.createFormat(Delivery.class);

  private static final Duration MAX_DISORDER = Duration.ofSeconds(1);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  @Override
  public String getName() {
    return "shipments";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    var registry =
        SchemaRegistry.at(
            parameters
                .getString("registry")
                .orElseThrow(() -> new IllegalArgumentException("pass --param registry=URL")));
    Duration deadline = Duration.ofSeconds(parameters.getInt("deadline-seconds", 86_400));
    Format<Order> orderFormat = Avro.createFormat(Order.class, registry);
    Format<Shipment> shipmentFormat = Avro.createFormat(Shipment.class, registry);

    KeyedStream<Long, Order> orders =
        pipeline
            .readFrom("orders")
            .map("parse-order", orderFormat::readValue, orderFormat)
            .trackEventTime("order-time", ShipmentsPipeline::getTimeMs, MAX_DISORDER, IDLE_TIMEOUT)
            .keyBy(Order::getId, KeyType.LONG);
    KeyedStream<Long, Shipment> shipments =
        pipeline
            .readFrom("shipments")
            .map("parse-shipment", shipmentFormat::readValue, shipmentFormat)
            .trackEventTime(
                "shipment-time", ShipmentsPipeline::getTimeMs, MAX_DISORDER, IDLE_TIMEOUT)
            .keyBy(Shipment::getOrderId, KeyType.LONG);

    KeyedStream<Long, Delivery> deliveries =
        orders
            .intervalJoin(shipments, ShipmentsPipeline::getTimeMs, ShipmentsPipeline::getTimeMs)
            .between(Duration.ZERO, deadline)
            .leftJoin("match", ShipmentsPipeline::createDelivery, DELIVERY);
    deliveries.sinkTo("deliveries", ShipmentsPipeline::formatDelivery);
    deliveries
        .filter("overdue", delivery -> delivery.carrier() == null)
        .sinkTo("overdue-orders", ShipmentsPipeline::formatDelivery);
  }

  private static long getTimeMs(Order order) {
    return order.getTime().toEpochMilli();
  }

  private static long getTimeMs(Shipment shipment) {
    return shipment.getTime().toEpochMilli();
  }

  private static Delivery createDelivery(Order order, @Nullable Shipment shipment) {
    return new Delivery(
        order.getId(),
        order.getCustomer(),
        order.getTime(),
        shipment == null ? null : shipment.getCarrier());
  }

  private static Message formatDelivery(Delivery delivery) {
    return DELIVERY.toMessage(Long.toString(delivery.orderId()), delivery);
  }
}
