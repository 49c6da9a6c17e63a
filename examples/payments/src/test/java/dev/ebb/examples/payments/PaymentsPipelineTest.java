package dev.ebb.examples.payments;

import static dev.ebb.examples.payments.PaymentsPipeline.ORDER;
import static dev.ebb.examples.payments.PaymentsPipeline.PAYMENT;
import static dev.ebb.examples.payments.PaymentsPipeline.SETTLEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.examples.payments.PaymentsPipeline.Order;
import dev.ebb.examples.payments.PaymentsPipeline.Payment;
import dev.ebb.examples.payments.PaymentsPipeline.Settlement;
import dev.ebb.examples.payments.PaymentsPipeline.Status;
import dev.ebb.testkit.TestDriver;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaymentsPipelineTest {
  @Test
  void settlesOrderWithPaymentsBeforeAndAfterIt() {
    try (TestDriver driver = TestDriver.start(PaymentsPipeline::new)) {
      driver.sendMessage("payments", PAYMENT.toMessage(new Payment("a", 300)));
      driver.sendMessage("orders", ORDER.toMessage(new Order("a", 500)));
      driver.sendMessage("payments", PAYMENT.toMessage(new Payment("a", 200)));
      driver.advanceTime(Duration.ofHours(1));
      assertThat(driver.takeValues("settlements", SETTLEMENT))
          .containsExactly(new Settlement("a", Status.PAID, 500));
    }
  }

  @Test
  void reportsUnpaidOrderAtTimeout() {
    try (TestDriver driver =
        TestDriver.configure(PaymentsPipeline::new).setParameter("timeout-seconds", "60").start()) {
      driver.sendMessage("orders", ORDER.toMessage(new Order("a", 500)));
      driver.sendMessage("payments", PAYMENT.toMessage(new Payment("a", 100)));
      driver.advanceTime(Duration.ofSeconds(60));
      assertThat(driver.takeValues("settlements", SETTLEMENT))
          .containsExactly(new Settlement("a", Status.UNPAID, 100));
    }
  }

  @Test
  void deletesPaymentWithoutOrder() {
    try (TestDriver driver = TestDriver.start(PaymentsPipeline::new)) {
      driver.sendMessage("payments", PAYMENT.toMessage(new Payment("unknown", 100)));
      driver.advanceTime(Duration.ofDays(2));
      assertThat(driver.getStateEntryCount()).isZero();
    }
  }
}
