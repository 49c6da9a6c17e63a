package dev.ebb.examples.clickstream;

import static dev.ebb.examples.clickstream.ClickstreamPipeline.CLICK;
import static dev.ebb.examples.clickstream.ClickstreamPipeline.COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.examples.clickstream.ClickstreamPipeline.Click;
import dev.ebb.examples.clickstream.ClickstreamPipeline.Count;
import dev.ebb.testkit.TestDriver;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClickstreamPipelineTest {
  @Test
  void countsClicksAlthoughPartitionsAreIdle() {
    try (TestDriver driver =
        TestDriver.configure(ClickstreamPipeline::new).setShardCount(4).start()) {
      sendClick(driver, new Click("u1", "/home", 2000));
      sendClick(driver, new Click("u1", "/home", 1000));
      sendClick(driver, new Click("u2", "/cart", 3_600_000));
      driver.advanceTime(Duration.ofSeconds(61));
      assertThat(driver.takeValues("views", COUNT))
          .containsExactly(new Count("/home", 0, 60_000, 2));
      assertThat(driver.takeValues("sessions", COUNT))
          .containsExactly(new Count("u1", 1000, 1_802_000, 2));

      var late = new Click("u1", "/home", 3000);
      sendClick(driver, late);
      assertThat(driver.takeValues("views-late", CLICK)).containsExactly(late);
    }
  }

  private static void sendClick(TestDriver driver, Click click) {
    driver.sendMessage("clicks", CLICK.toMessage(click.user(), click));
  }
}
