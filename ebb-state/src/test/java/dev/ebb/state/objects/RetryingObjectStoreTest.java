package dev.ebb.state.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.io.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetryingObjectStoreTest {
  private final List<Duration> delays = new ArrayList<>();

  @Test
  void givesUpOnlyAfterTheMaximumDelay() {
    verifyFailure(new TransientStoreException("SlowDown"));

    assertThat(delays.stream().reduce(Duration.ZERO, Duration::plus))
        .isBetween(
            RetryingObjectStore.MAX_TOTAL_DELAY,
            RetryingObjectStore.MAX_TOTAL_DELAY.plusMinutes(1));
    assertThat(delays.getLast()).isGreaterThan(delays.getFirst().multipliedBy(10));
  }

  @Test
  void repeatsNoPermanentFailure() {
    verifyFailure(new IOException("AccessDenied"));

    assertThat(delays).isEmpty();
  }

  private void verifyFailure(IOException failure) {
    RetryingObjectStore.StoreCall<ObjectStore> opener =
        () -> {
          throw failure;
        };
    assertThatThrownBy(() -> new RetryingObjectStore(opener, delays::add)).isSameAs(failure);
  }
}
