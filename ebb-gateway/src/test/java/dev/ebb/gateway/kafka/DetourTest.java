package dev.ebb.gateway.kafka;

import static dev.ebb.gateway.kafka.FakeCluster.INPUT;
import static dev.ebb.gateway.kafka.FakeCluster.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.control.Referral.Kind;
import dev.ebb.worker.topic.TopicService.Broker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the real Java clients against three workers, of which node 0 owns all partitions. */
@Timeout(60)
class DetourTest {
  private static final NodeId OWNER = new NodeId(0);
  private static final List<String> VALUES =
      IntStream.range(0, 300).mapToObj(Integer::toString).toList();

  @RegisterExtension final FakeCluster cluster = new FakeCluster(3, FakeCluster.PARTITION_COUNT);

  private final String bootstrapServer = "127.0.0.1:" + cluster.getPort(1);

  @Test
  void producerStoresEachRecordOnceAndInOrderThroughAProxy() {
    try (var producer = cluster.createProducer(Map.of("bootstrap.servers", bootstrapServer))) {
      sendValues(producer, VALUES.subList(0, 100));
      producer.flush();
      sendValues(producer, VALUES.subList(100, 200));
      cluster.disconnectClients(OWNER.value());
      sendValues(producer, VALUES.subList(200, 300));

      var referral = new Referral(OWNER, Kind.TOPIC, INPUT);
      await().until(() -> cluster.referrals.contains(referral));
      cluster.setDetours(referral);
    }

    assertThat(cluster.getValues(0)).isEqualTo(VALUES);
  }

  @Test
  void proxyRedirectsProducersOnceTheDetourHasEnded() {
    cluster.setDetours(new Referral(OWNER, Kind.TOPIC, INPUT));
    try (var producer = cluster.createProducer(Map.of("bootstrap.servers", bootstrapServer))) {
      sendValues(producer, VALUES.subList(0, 100));
      producer.flush();
      assertThat(producer.partitionsFor(INPUT))
          .noneMatch(each -> each.leader().id() == OWNER.value());

      cluster.setDetours();
      for (String value : VALUES.subList(100, 300)) {
        sendValues(producer, List.of(value));
        producer.flush();
      }

      await()
          .until(
              () ->
                  producer.partitionsFor(INPUT).stream()
                      .allMatch(each -> each.leader().id() == OWNER.value()));
    }

    assertThat(cluster.getValues(0)).isEqualTo(VALUES);
  }

  @Test
  void groupReadsThroughAProxyAndCommitsAtAnotherCoordinator() {
    String group = findGroupOf(OWNER);
    cluster.appendValues(0, VALUES);
    cluster.disconnectClients(OWNER.value());
    cluster.setDetours(
        new Referral(OWNER, Kind.TOPIC, OUTPUT), new Referral(OWNER, Kind.GROUP, group));

    try (var consumer =
        cluster.createConsumer(
            Map.of(
                "bootstrap.servers",
                bootstrapServer,
                "group.id",
                group,
                "auto.offset.reset",
                "earliest"))) {
      consumer.subscribe(List.of(OUTPUT));
      var values = new ArrayList<String>();
      while (values.size() < VALUES.size()) {
        consumer.poll(Duration.ofSeconds(1)).forEach(record -> values.add(record.value()));
      }
      consumer.commitSync();

      var partition = new TopicPartition(OUTPUT, 0);
      assertThat(values).isEqualTo(VALUES);
      assertThat(consumer.committed(Set.of(partition)).get(partition).offset())
          .isEqualTo(VALUES.size());
      assertThat(consumer.partitionsFor(INPUT))
          .allMatch(each -> each.leader().id() == OWNER.value());
    }
  }

  private static void sendValues(KafkaProducer<String, String> producer, List<String> values) {
    values.forEach(value -> producer.send(new ProducerRecord<>(INPUT, 0, null, value)));
  }

  private static String findGroupOf(NodeId coordinator) {
    List<Broker> brokers =
        IntStream.range(0, 3)
            .mapToObj(id -> new Broker(new NodeId(id), new Address("127.0.0.1", 1), false))
            .toList();
    return VALUES.stream()
        .filter(id -> Broker.chooseByKey(brokers, id).orElseThrow().node().equals(coordinator))
        .findFirst()
        .orElseThrow();
  }
}
