package dev.ebb.gateway.kafka;

import static dev.ebb.gateway.batch.Batches.createProduceRequest;
import static dev.ebb.gateway.batch.Batches.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MetadataFreshnessTest {
  @RegisterExtension final FakeCluster cluster = new FakeCluster();

  @Test
  void namesTheLeaderAtTheTimeOfTheResponse() throws IOException {
    var response =
        callBehindHeldResponse(
            new MetadataRequestData().setTopics(null),
            4,
            () -> cluster.updatePartition(2, partition -> partition.resumeOn(1)),
            MetadataResponseData.class);

    assertThat(response.topics().find(FakeCluster.INPUT).partitions().get(2).leaderId()).isOne();
  }

  @Test
  void sendsNoClientToASilentWorker() throws IOException {
    cluster.updatePartition(2, partition -> partition.resumeOn(1));
    cluster.setSilentNode(1);

    try (var client = new RawClient(cluster.getPort(0))) {
      var response =
          client.call(new MetadataRequestData().setTopics(null), 4, MetadataResponseData.class);

      assertThat(response.brokers()).extracting(broker -> broker.nodeId()).containsExactly(0);
      assertThat(response.topics().find(FakeCluster.INPUT).partitions().get(2).errorCode())
          .isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
    }
  }

  @Test
  void namesTheGroupCoordinatorAtTheTimeOfTheResponse() throws IOException {
    var request = new FindCoordinatorRequestData().setKey("group");
    try (var client = new RawClient(cluster.getPort(0))) {
      while (client.call(request, 2, FindCoordinatorResponseData.class).nodeId() != 1) {
        request.setKey(request.key() + "x");
      }
    }

    var response =
        callBehindHeldResponse(
            request, 2, () -> cluster.removeWorker(1), FindCoordinatorResponseData.class);

    assertThat(response.nodeId()).isZero();
  }

  /** Runs {@code change} after {@code request} has arrived, and before its response can be sent. */
  private <T> T callBehindHeldResponse(
      ApiMessage request, int version, Runnable change, Class<T> responseType) throws IOException {
    cluster.updatePartition(0, partition -> partition.withholdsAcknowledgements = true);
    try (var client = new RawClient(cluster.getPort(0))) {
      client.sendRequest(createProduceRequest(0, encodeValue(0, "held")), 11);
      client.sendRequest(request, version);
      client.sendRequest(createProduceRequest(1, encodeValue(0, "marker")), 11);
      await().until(() -> !cluster.getValues(1).isEmpty());
      change.run();
      cluster.updatePartition(0, FakePartition::releaseAcknowledgements);
      client.readResponse(ProduceResponseData.class);
      return client.readResponse(responseType);
    }
  }
}
