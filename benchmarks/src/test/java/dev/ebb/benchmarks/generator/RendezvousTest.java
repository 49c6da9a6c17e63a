package dev.ebb.benchmarks.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class RendezvousTest {
  @Test
  void startsAllGeneratorsTogetherAfterTheLastArrives() throws Exception {
    Rendezvous rendezvous = Rendezvous.parse("127.0.0.1:" + FreePorts.findRange(1));
    try (var executor = Executors.newCachedThreadPool()) {
      var follower = executor.submit(() -> rendezvous.awaitStartTime(new Generator.Slice(1, 3)));
      var first = executor.submit(() -> rendezvous.awaitStartTime(new Generator.Slice(0, 3)));
      assertThat(follower).failsWithin(Duration.ofSeconds(1));

      Instant startTime = rendezvous.awaitStartTime(new Generator.Slice(2, 3));

      assertThat(startTime.until(first.get()).abs()).isLessThan(Duration.ofMillis(500));
      assertThat(startTime.until(follower.get()).abs()).isLessThan(Duration.ofMillis(500));
    }
  }

  @Test
  void refusesAnAddressWithoutAPort() {
    assertThatThrownBy(() -> Rendezvous.parse("localhost")).hasMessageContaining("HOST:PORT");
  }
}
