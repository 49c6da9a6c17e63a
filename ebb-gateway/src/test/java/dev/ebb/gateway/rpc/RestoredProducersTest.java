package dev.ebb.gateway.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.worker.topic.ProduceResult.LastRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both partitions give the same answer, and request 5 had 10 records. */
class RestoredProducersTest {
  private static final long FINGERPRINT = RestoredProducers.createFingerprint(-1, 10);

  private final List<Integer> writtenSequences = new ArrayList<>();
  private volatile LastRequest storedPart = new LastRequest(5, FINGERPRINT, 5, false);
  private FakeRpcCluster cluster;
  private RestoredProducers producers;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FakeRpcCluster(2, _ -> new RpcMessage.Produced(storedPart));
    producers = new RestoredProducers(cluster.getClient());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void continuesOnlyWithTheNextSequence() {
    sendRequest(5);
    assertThatThrownBy(() -> sendRequest(7)).hasMessageContaining("only up to sequence 5");
    sendRequest(6);
    sendRequest(9);

    assertThat(writtenSequences).containsExactly(5, 6, 9);
  }

  @Test
  void acceptsOnlyARetryOfARequestThatTheCutHasSplit() {
    storedPart = new LastRequest(5, FINGERPRINT, 4, false);

    assertThatThrownBy(() -> sendRequest(6)).hasMessageContaining("a part of sequence 5");
    sendRequest(5);
    assertThat(writtenSequences).containsExactly(5);
  }

  @Test
  void acceptsOnlyTheFirstSequenceIfNothingIsStored() {
    storedPart = LastRequest.NONE;

    assertThatThrownBy(() -> sendRequest(1)).hasMessageContaining("none of the producer's");
    sendRequest(0);
    assertThat(writtenSequences).containsExactly(0);
  }

  private void sendRequest(int sequence) {
    RpcMessage.Topic topic = cluster.getClient().getTopic(FakeRpcCluster.TOPIC);
    producers.continueProducer(topic, 1, sequence, () -> writtenSequences.add(sequence));
  }
}
