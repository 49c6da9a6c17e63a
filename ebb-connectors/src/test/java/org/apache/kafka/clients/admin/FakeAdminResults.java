package org.apache.kafka.clients.admin;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;

/** Creates completed results, whose constructors only this package can call. */
public final class FakeAdminResults {
  private FakeAdminResults() {}

  public static ListTopicsResult listTopics(Set<String> names) {
    return new ListTopicsResult(
        KafkaFuture.completedFuture(
            names.stream()
                .collect(
                    Collectors.toMap(
                        name -> name, name -> new TopicListing(name, Uuid.ZERO_UUID, false)))));
  }

  public static DescribeClusterResult describeCluster(Collection<Node> nodes) {
    return new DescribeClusterResult(KafkaFuture.completedFuture(nodes), null, null, null);
  }

  public static DescribeTopicsResult describeTopic(TopicDescription topic) {
    return DescribeTopicsResult.ofTopicNames(
        Map.of(topic.name(), KafkaFuture.completedFuture(topic)));
  }

  public static CreateTopicsResult createTopics() {
    return new CreateTopicsResult(Map.of());
  }

  public static AlterPartitionReassignmentsResult reassignPartitions() {
    return new AlterPartitionReassignmentsResult(Map.of());
  }
}
