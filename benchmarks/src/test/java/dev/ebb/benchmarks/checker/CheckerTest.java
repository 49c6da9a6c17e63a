package dev.ebb.benchmarks.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.benchmarks.testing.MockProducers;
import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.Fence;
import dev.ebb.benchmarks.workload.Input;
import dev.ebb.benchmarks.workload.RateProfile;
import dev.ebb.benchmarks.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckerTest {
  private static final Workload WORKLOAD =
      new Workload(2, 10, 2, Duration.ZERO, RateProfile.ofConstant(500, Duration.ofSeconds(10)));
  private static final Checker.Timeouts TIMEOUTS =
      new Checker.Timeouts(Duration.ofMillis(10), Duration.ofMinutes(1), Duration.ofMillis(10));

  private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none");
  private final List<Event> events = new ArrayList<>();
  private List<OutputRecord> correctOutput;
  private long nextOffset;

  @BeforeEach
  void createTopics() {
    Stream.of(Outputs.ALERTS, Outputs.ROLLUPS, Outputs.REJECTS).forEach(this::createTopic);
    WORKLOAD.getTruckIds().forEach(truck -> WORKLOAD.replayTruck(truck, events::add));
    correctOutput = SequentialEngine.processEvents(WORKLOAD.getFences(), events);
  }

  @Test
  void waitsForOutputThatArrivesAfterTheReferenceHasStarted() throws InterruptedException {
    var isDelivered = new AtomicBoolean();
    Input input =
        new Input() {
          @Override
          public List<Fence> getFences() {
            if (!isDelivered.getAndSet(true)) {
              deliverRecords(correctOutput);
            }
            return WORKLOAD.getFences();
          }

          @Override
          public IntStream getTruckIds() {
            return WORKLOAD.getTruckIds();
          }

          @Override
          public void replayTruck(int truck, Consumer<Event> sink) {
            WORKLOAD.replayTruck(truck, sink);
          }
        };
    try (var checker = new Checker(new FleetOutput(input), consumer)) {
      LatencyRecorder latency = checker.recordLatency(WORKLOAD, MockProducers.createExpiredClock());

      Verdict verdict = checker.awaitVerdict(TIMEOUTS);

      assertThat(verdict.examples()).isEmpty();
      assertThat(latency.getOverallSummary().alertCount())
          .isPositive()
          .isEqualTo(verdict.expected().alertCount());
    }
  }

  @Test
  void reportsMissingOutputAfterTheTimeout() throws InterruptedException {
    try (var checker = new Checker(new FleetOutput(WORKLOAD), consumer)) {
      Verdict verdict =
          checker.awaitVerdict(
              new Checker.Timeouts(Duration.ZERO, Duration.ofMillis(50), Duration.ZERO));

      assertThat(verdict.isCorrect()).isFalse();
      assertThat(verdict.examples()).anyMatch(example -> example.startsWith("missing alert"));
    }
  }

  @Test
  void failsOnDeadLetter() throws InterruptedException {
    createTopic(Outputs.DEAD_LETTERS);
    try (var checker = new Checker(new FleetOutput(WORKLOAD), consumer)) {
      deliverRecords(List.of(new OutputRecord(Outputs.DEAD_LETTERS, "1", "value")));
      deliverRecords(correctOutput);

      assertThat(checker.awaitVerdict(TIMEOUTS).examples())
          .containsExactly("record in 'dead-letters': value");
    }
  }

  @Test
  void failsIfTheConsumerFails() {
    consumer.setPollException(new KafkaException("offset out of range"));
    try (var checker = new Checker(new FleetOutput(WORKLOAD), consumer)) {
      assertThatThrownBy(() -> checker.awaitVerdict(TIMEOUTS))
          .hasMessageContaining("offset out of range");
    }
  }

  private void createTopic(String topic) {
    consumer.updatePartitions(topic, List.of(new PartitionInfo(topic, 0, null, null, null)));
    consumer.updateBeginningOffsets(Map.of(new TopicPartition(topic, 0), 0L));
  }

  private void deliverRecords(List<OutputRecord> records) {
    List<ConsumerRecord<byte[], byte[]>> batch =
        records.stream().map(record -> record.toConsumerRecord(nextOffset++)).toList();
    consumer.schedulePollTask(() -> batch.forEach(consumer::addRecord));
  }
}
