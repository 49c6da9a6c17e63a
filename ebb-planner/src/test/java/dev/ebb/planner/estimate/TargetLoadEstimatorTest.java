package dev.ebb.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.WaitKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TargetLoadEstimatorTest {
  private static final NodeId NODE = new NodeId(1);

  private final TargetLoadEstimator estimator = new TargetLoadEstimator();

  /** The other waits leave 180 ms for the queue. A batch explains up to 100 ms at full load. */
  @ParameterizedTest
  @CsvSource({"5, 0.8", "60, 0.75", "77, 0.7", "500, 0.65"})
  void findsTheLoadAtWhichTheQueueTakesItsPartOfTheLimit(
      double waitAtHalfLoadMs, double expectedLoad) {
    for (int window = 0; window < 300; window++) {
      double load = estimator.getTargetLoad();
      addWindow(load, WaitKind.QUEUE, Math.round(waitAtHalfLoadMs * load / (1 - load)));
    }

    assertThat(estimator.getTargetLoad()).isCloseTo(expectedLoad, within(0.01));
  }

  @ParameterizedTest
  @CsvSource({"STATE_READ, 0.7", "PRODUCER, 0.7", "COMMIT, 0.7", "QUEUE, 0.3", "QUEUE, 0.95"})
  void ignoresWaitsThatAnotherTargetWouldNotShorten(WaitKind kind, double load) {
    double initialLoad = estimator.getTargetLoad();

    addWindow(load, kind, 1_000);

    assertThat(estimator.getTargetLoad()).isEqualTo(initialLoad);
  }

  /** The waits that real workers reported, which then held 300 ms at a load of 0.8. */
  @ParameterizedTest
  @CsvSource({"0.45, 19, 40", "0.68, 16, 70"})
  void raisesTheTargetIfRecordsWaitMainlyForTheirBatch(
      double load, long executionMs, long queueMs) {
    addBatchWindows(load, executionMs, queueMs);

    assertThat(estimator.getTargetLoad()).isGreaterThan(0.75);
  }

  @ParameterizedTest
  @CsvSource({"0.45, 90", "0.7, 130"})
  void lowersTheTargetForALongerQueue(double load, long queueMs) {
    double initialLoad = estimator.getTargetLoad();

    addBatchWindows(load, 19, queueMs);

    assertThat(estimator.getTargetLoad()).isLessThan(initialLoad);
  }

  private void addBatchWindows(double load, long executionMs, long queueMs) {
    var spans =
        List.of(
            new Trace.Span(WaitKind.PRODUCER, NODE, NODE, 100),
            new Trace.Span(WaitKind.EXECUTION, NODE, NODE, executionMs),
            new Trace.Span(WaitKind.QUEUE, NODE, NODE, queueMs));
    for (int window = 0; window < 6; window++) {
      addWindow(load, spans);
    }
  }

  private void addWindow(double load, WaitKind kind, long waitMs) {
    var spans =
        List.of(
            new Trace.Span(WaitKind.FLUSH, NODE, NODE, 120),
            new Trace.Span(kind, NODE, NODE, waitMs));
    addWindow(load, spans);
  }

  private void addWindow(double load, List<Trace.Span> spans) {
    estimator.addTrace(
        new Trace(1, 0, spans), Map.of(NODE, load), Duration.ofMillis(100), Duration.ofMillis(300));
    estimator.advanceTime(10);
  }
}
