package com.example;

import static com.example.SpendingPipeline.PURCHASE;
import static com.example.SpendingPipeline.TOTAL;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.example.SpendingPipeline.Purchase;
import com.example.SpendingPipeline.Total;
import dev.ebb.testkit.TestDriver;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpendingPipelineTest {
  @Test
  void sumsPurchasesOfEachCustomer() {
    try (TestDriver driver = TestDriver.start(SpendingPipeline::new)) {
      driver.sendMessage("purchases", PURCHASE.toMessage(new Purchase("c1", 250)));
      driver.sendMessage("purchases", PURCHASE.toMessage(new Purchase("c2", 40)));
      driver.sendMessage("purchases", PURCHASE.toMessage(new Purchase("c1", 100)));
      assertEquals(
          List.of(new Total("c1", 250), new Total("c2", 40), new Total("c1", 350)),
          driver.takeValues("totals", TOTAL));
    }
  }

  @Test
  void keepsMalformedPurchaseAsDeadLetter() {
    try (TestDriver driver = TestDriver.start(SpendingPipeline::new)) {
      driver.sendText("purchases", "{\"customer\":\"c1\"}");
      assertEquals(1, driver.takeDeadLetters().size());
    }
  }
}
