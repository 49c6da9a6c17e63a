package dev.ebb.examples.payments;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.TwoInputFunction;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.examples.payments.PaymentsPipeline.Order;
import dev.ebb.examples.payments.PaymentsPipeline.Payment;
import dev.ebb.examples.payments.PaymentsPipeline.Settlement;
import dev.ebb.examples.payments.PaymentsPipeline.Status;
import java.time.Duration;

/** Adds up an order's payments, which may also arrive before it. */
final class SettleFunction implements TwoInputFunction<String, Order, Payment, Settlement> {
  private static final long NO_OPEN_ORDER = -1;
  private static final ValueState.Descriptor<Long> DUE_CENTS =
      new ValueState.Descriptor<>("due", Codecs.LONG, NO_OPEN_ORDER);

  private final Duration timeout;

  /** The time to live deletes payments whose order never arrives, and outlasts any open order. */
  private final ValueState.Descriptor<Long> paidCents;

  SettleFunction(Duration timeout) {
    this.timeout = timeout;
    paidCents = new ValueState.Descriptor<>("paid", Codecs.LONG, 0L).withTtl(timeout.plusDays(1));
  }

  @Override
  public void processLeft(Order order, KeyedContext<String, Settlement> context) {
    if (order.cents() < 0) {
      throw new IllegalArgumentException("cents must not be negative, but is " + order.cents());
    }
    context.getState(DUE_CENTS).set(order.cents());
    context.setTimer(context.getTimeMs() + timeout.toMillis());
    addPayment(0, context);
  }

  @Override
  public void processRight(Payment payment, KeyedContext<String, Settlement> context) {
    addPayment(payment.cents(), context);
  }

  @Override
  public void onTimer(long timeMs, KeyedContext<String, Settlement> context) {
    if (context.getState(DUE_CENTS).get() != NO_OPEN_ORDER) {
      settleOrder(Status.UNPAID, context);
    }
  }

  private void addPayment(long cents, KeyedContext<String, Settlement> context) {
    ValueState<Long> paid = context.getState(paidCents);
    paid.set(paid.get() + cents);
    long dueCents = context.getState(DUE_CENTS).get();
    if (dueCents != NO_OPEN_ORDER && paid.get() >= dueCents) {
      settleOrder(Status.PAID, context);
    }
  }

  private void settleOrder(Status status, KeyedContext<String, Settlement> context) {
    context.emit(new Settlement(context.getKey(), status, context.getState(paidCents).get()));
    context.getState(DUE_CENTS).clear();
    context.getState(paidCents).clear();
  }
}
