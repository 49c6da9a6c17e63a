package dev.ebb.gateway.kafka;

import static dev.ebb.gateway.kafka.FakeCluster.INPUT;
import static dev.ebb.gateway.kafka.FakeCluster.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the real KafkaConsumer against a topic that has a partition on each of 80 workers. */
@Timeout(60)
class OutputProxiesTest {
  private static final int WORKER_COUNT = 80;
  private static final List<Integer> PARTITIONS = IntStream.range(0, WORKER_COUNT).boxed().toList();

  @RegisterExtension final FakeCluster cluster = new FakeCluster(WORKER_COUNT, WORKER_COUNT);

  @Test
  void consumerReadsThroughProxiesUntilTheTopicHasFewOwners() {
    PARTITIONS.forEach(index -> cluster.updatePartition(index, each -> each.resumeOn(index)));
    try (var consumer = cluster.createConsumer(Map.of("auto.offset.reset", "earliest"))) {
      assertThat(listLeaders(consumer, INPUT)).hasSize(WORKER_COUNT);
      assertThat(listLeaders(consumer, OUTPUT)).hasSize(64).allMatch(id -> id < 64);
      consumer.assign(PARTITIONS.stream().map(index -> new TopicPartition(OUTPUT, index)).toList());
      assertEachPartitionDelivers(consumer, "proxied");

      PARTITIONS.forEach(index -> cluster.updatePartition(index, each -> each.resumeOn(70)));
      while (!listLeaders(consumer, OUTPUT).equals(List.of(70))) {
        assertEachPartitionDelivers(consumer, "redirected");
      }
      assertEachPartitionDelivers(consumer, "direct");
    }
  }

  private void assertEachPartitionDelivers(KafkaConsumer<String, String> consumer, String prefix) {
    PARTITIONS.forEach(index -> cluster.appendValues(index, List.of(prefix + index)));
    var values = new ArrayList<String>();
    while (values.size() < WORKER_COUNT) {
      consumer.poll(Duration.ofSeconds(1)).forEach(record -> values.add(record.value()));
    }
    assertThat(values)
        .containsExactlyInAnyOrderElementsOf(
            PARTITIONS.stream().map(index -> prefix + index).toList());
  }

  private static List<Integer> listLeaders(KafkaConsumer<String, String> consumer, String topic) {
    return consumer.partitionsFor(topic).stream()
        .map(each -> each.leader().id())
        .distinct()
        .toList();
  }
}
