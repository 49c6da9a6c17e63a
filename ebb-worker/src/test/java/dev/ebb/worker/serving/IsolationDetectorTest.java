package dev.ebb.worker.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class IsolationDetectorTest {
  private final ArrayDeque<Runnable> probes = new ArrayDeque<>();
  private boolean isLeaderResponsive;
  private final IsolationDetector detector =
      new IsolationDetector(() -> isLeaderResponsive, () -> true, probes::add);

  @Test
  void ignoresSilentLeaderWhileLogAcceptsEntries() {
    for (int count = 0; count < 10; count++) {
      detector.checkConnectivity();
      assertThat(detector.isIsolated()).isFalse();
      probes.removeFirst().run();
    }
  }

  @Test
  void reportsIsolationUntilLeaderResponds() {
    for (int count = 0; count < 10; count++) {
      detector.checkConnectivity();
    }
    assertThat(detector.isIsolated()).isTrue();
    assertThat(probes).hasSize(1);

    isLeaderResponsive = true;
    detector.checkConnectivity();
    assertThat(detector.isIsolated()).isFalse();
  }
}
