package dev.ebb.testkit;

import dev.ebb.api.Message;
import dev.ebb.runtime.eventtime.SourceReport;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * A Kafka topic that {@code ebb connect source} copies into an input topic. Between calls, the
 * connector counts as behind or down.
 */
public final class TestSource {
  private final TestDriver driver;
  private final String inputTopic;
  private final long firstId;
  private final int partitionCount;

  TestSource(TestDriver driver, String inputTopic, long firstId, int partitionCount) {
    this.driver = driver;
    this.inputTopic = inputTopic;
    this.firstId = firstId;
    this.partitionCount = partitionCount;
    sendReports(partition -> createReport(partition, 0, 0));
  }

  /** Copies {@code message} from the Kafka {@code partition}, and processes it fully. */
  public void sendMessage(int partition, Message message) {
    Message stamped = driver.stampMessage(message);
    driver.sendSourceBatch(
        inputTopic,
        partition,
        createReport(Objects.checkIndex(partition, partitionCount), 0, stamped.timestampMs()),
        List.of(stamped));
  }

  /** Advances the clock by 1 ms, and reports that no partition has further records then. */
  public void reportCaughtUp() {
    driver.advanceTime(Duration.ofMillis(1));
    sendReports(partition -> createReport(partition, driver.getTimeMs(), 0));
  }

  /** Does what {@code ebb sources retire} would. */
  public void retire() {
    sendReports(partition -> SourceReport.createRetirement(firstId + partition));
  }

  private void sendReports(IntFunction<SourceReport> reportFactory) {
    for (int partition = 0; partition < partitionCount; partition++) {
      driver.sendSourceBatch(inputTopic, partition, reportFactory.apply(partition), List.of());
    }
  }

  private SourceReport createReport(int partition, long caughtUpTimeMs, long maxTimestampMs) {
    return new SourceReport(
        firstId + partition,
        inputTopic,
        partition,
        caughtUpTimeMs,
        0,
        maxTimestampMs,
        /* isRetired= */ false);
  }
}
