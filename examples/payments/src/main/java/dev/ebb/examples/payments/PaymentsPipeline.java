package dev.ebb.examples.payments;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.json.Json;
import java.time.Duration;

/** Reports each order once: when its payments cover it, or when its payment timeout has passed. */
public final class PaymentsPipeline implements PipelineDefinition {
  record Order(String id, long cents) {}

  record Payment(String order, long cents) {}

  enum Status {
    PAID,
    UNPAID
  }

  record Settlement(String order, Status status, long paidCents) {}

  static final Format<Order> ORDER = Json.createFormat(Order.class);
  static final Format<Payment> PAYMENT = Json.createFormat(Payment.class);
  static final Format<Settlement> SETTLEMENT = Json.createFormat(Settlement.class);

  @Override
  public String getName() {
    return "payments";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    Duration timeout = Duration.ofSeconds(parameters.getInt("timeout-seconds", 900));
    KeyedStream<String, Order> orders =
        pipeline
            .readFrom("orders")
            .map("parse-order", ORDER::readValue, ORDER)
            .keyBy(Order::id, KeyType.STRING);
    KeyedStream<String, Payment> payments =
        pipeline
            .readFrom("payments")
            .map("parse-payment", PAYMENT::readValue, PAYMENT)
            .keyBy(Payment::order, KeyType.STRING);
    orders
        .process("settle", payments, new SettleFunction(timeout), SETTLEMENT)
        .sinkTo("settlements", settlement -> SETTLEMENT.toMessage(settlement.order(), settlement));
  }
}
