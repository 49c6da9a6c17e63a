package dev.ebb.gateway.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.cluster.Address;
import dev.ebb.worker.forwarding.Forwarder;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TopicWriterTest {
  private static final Forwarder FORWARDER =
      new Forwarder(new Address("127.0.0.1", 1), Forwarder.Kind.HTTP);

  private final List<Forwarder> forwarders = new CopyOnWriteArrayList<>();
  private final List<Long> senderIds = new CopyOnWriteArrayList<>();
  private FakeRpcCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        new FakeRpcCluster(
            1,
            request -> {
              senderIds.add(((RpcMessage.Produce) request).batch().getSenderId());
              forwarders.add(((RpcMessage.Produce) request).forwarder());
              return new RpcMessage.Produced(new ProduceResult.Acknowledged(0));
            });
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void makesEachConnectionWithoutAProducerIdASender() {
    List.of(7, -8, 7).forEach(this::writeRecord);

    assertThat(senderIds.get(0)).isEqualTo(senderIds.get(2)).isNotEqualTo(senderIds.get(1));
  }

  @Test
  void namesTheForwarderAndTheSenderThatItReports() {
    writeRecord(-8);

    assertThat(forwarders).containsExactly(FORWARDER);
    assertThat(senderIds)
        .containsExactly(TopicWriter.RequestId.toSenderId(ProducerBatch.NO_PRODUCER_ID, -8));
  }

  @Test
  void writesToTheKnownOwnerWhileAWorkerDoesNotDescribeTheTopics() {
    writeRecord(7);
    cluster.ignoresLayoutRequests = true;

    int writeCount = 1;
    for (; cluster.ignoredLayoutRequestCount.get() == 0; writeCount++) {
      writeRecord(7);
    }

    assertThat(senderIds).hasSize(writeCount);
  }

  @Test
  void followsAFailoverWhileThePreviousOwnerIsSilent() throws IOException {
    try (var pausedOwner = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      cluster.nextOwner.set(new Address("127.0.0.1", pausedOwner.getLocalPort()));

      writeRequest(new TopicWriter.RequestId(/* producerId= */ 1, 0, 7));

      assertThat(senderIds).hasSize(1);
    }
  }

  private void writeRecord(int connectionHash) {
    writeRequest(new TopicWriter.RequestId(ProducerBatch.NO_PRODUCER_ID, 0, connectionHash));
  }

  private void writeRequest(TopicWriter.RequestId request) {
    TopicClient client = cluster.getClient();
    var writer = new TopicWriter(client, FORWARDER, client.getTopic(FakeRpcCluster.TOPIC), request);
    writer.addRecord(Format.TEXT.toMessage("record"));
    writer.flush(0);
  }
}
