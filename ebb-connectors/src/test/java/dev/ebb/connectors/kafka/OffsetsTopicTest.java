package dev.ebb.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FakeAdminResults;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetsTopicTest {
  private static final String NAME = OffsetsTopic.PARTITION.topic();

  private final List<Object> changes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "5, 1, 3", "5, 4, 4", "2, 3, 3"})
  void createsTheTopicWithAtLeastTheTargetsReplicas(
      int brokerCount, int targetReplicaCount, short expectedCount) throws Exception {
    OffsetsTopic.prepareTopic(
        createAdmin(brokerCount, List.of()),
        describeTopic("target", listNodes(targetReplicaCount)));

    assertThat(changes)
        .map(topic -> ((NewTopic) topic).replicationFactor())
        .containsExactly(expectedCount);
  }

  @Test
  void addsReplicasOnlyToATopicWithFewerThanTheTarget() throws Exception {
    Admin admin = createAdmin(3, listNodes(2).subList(1, 2));
    OffsetsTopic.prepareTopic(admin, describeTopic("target", listNodes(1)));
    OffsetsTopic.prepareTopic(admin, describeTopic("target", listNodes(3)));

    assertThat(changes)
        .map(change -> ((NewPartitionReassignment) change).targetReplicas())
        .containsExactly(List.of(1, 0, 2));
  }

  /** The offsets topic exists unless {@code replicas} is empty. */
  private Admin createAdmin(int brokerCount, List<Node> replicas) {
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "listTopics" ->
                      FakeAdminResults.listTopics(replicas.isEmpty() ? Set.of() : Set.of(NAME));
                  case "describeCluster" ->
                      FakeAdminResults.describeCluster(listNodes(brokerCount));
                  case "describeTopics" ->
                      FakeAdminResults.describeTopic(describeTopic(NAME, replicas));
                  case "createTopics" -> {
                    changes.addAll((Collection<?>) arguments[0]);
                    yield FakeAdminResults.createTopics();
                  }
                  case "alterPartitionReassignments" -> {
                    ((Map<?, ?>) arguments[0])
                        .values()
                        .forEach(each -> changes.add(((Optional<?>) each).orElseThrow()));
                    yield FakeAdminResults.reassignPartitions();
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private static TopicDescription describeTopic(String name, List<Node> replicas) {
    return new TopicDescription(
        name, false, List.of(new TopicPartitionInfo(0, replicas.getFirst(), replicas, replicas)));
  }

  private static List<Node> listNodes(int count) {
    return IntStream.range(0, count).mapToObj(id -> new Node(id, "127.0.0.1", 1)).toList();
  }
}
