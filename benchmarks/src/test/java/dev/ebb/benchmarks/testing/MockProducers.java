package dev.ebb.benchmarks.testing;

import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Creates producers that record what they are sent. */
public final class MockProducers {
  public static final int PARTITION_COUNT = 12;

  private MockProducers() {}

  public static List<MockProducer<byte[], byte[]>> createProducers(
      int count, boolean autoComplete) {
    var broker = new Node(0, "localhost", 0);
    Node[] replicas = {broker};
    List<PartitionInfo> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(
                partition -> new PartitionInfo("telemetry", partition, broker, replicas, replicas))
            .toList();
    var cluster = new Cluster("test", List.of(broker), partitions, Set.of(), Set.of());
    return Stream.generate(
            () ->
                new MockProducer<>(
                    cluster,
                    autoComplete,
                    null,
                    new ByteArraySerializer(),
                    new ByteArraySerializer()))
        .limit(count)
        .toList();
  }

  /** Sends a whole slice without waiting, and returns the records of each producer. */
  public static List<List<ProducerRecord<byte[], byte[]>>> recordSlice(
      Workload workload, Generator.Slice slice, int producerCount)
      throws InterruptedException, ExecutionException {
    List<MockProducer<byte[], byte[]>> producers = createProducers(producerCount, true);
    try (var generator =
        new Generator(workload, slice, producers, /* usesAllPartitions= */ false)) {
      generator.sendPreload();
      generator.sendLoad(createExpiredClock());
    }
    return producers.stream().map(MockProducer::history).toList();
  }

  /** Returns a clock on which every event is already due. */
  public static LoadClock createExpiredClock() {
    return new LoadClock(Instant.now().minus(Duration.ofDays(1)));
  }

  public static Event parseRecord(ProducerRecord<byte[], byte[]> record) {
    return TelemetryParser.parseEvent(
        new String(record.key(), StandardCharsets.UTF_8),
        new String(record.value(), StandardCharsets.UTF_8));
  }
}
