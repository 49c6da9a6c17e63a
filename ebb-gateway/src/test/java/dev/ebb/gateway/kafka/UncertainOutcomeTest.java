package dev.ebb.gateway.kafka;

import static dev.ebb.gateway.batch.Batches.createProduceRequest;
import static dev.ebb.gateway.batch.Batches.editBatch;
import static dev.ebb.gateway.batch.Batches.encodeValue;
import static dev.ebb.gateway.batch.Batches.getOnlyPartition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.catalog.CatalogChange;
import java.io.IOException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer may tell a client that a stored batch is not stored. */
class UncertainOutcomeTest {
  private static final short LIBRDKAFKA_TRANSPORT_ERROR = -195;

  @RegisterExtension final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAJavaBatchThatHasLostItsProducerIdAsUnknown(boolean isAtLeastOnce)
      throws IOException {
    var change =
        new CatalogChange.ConfigureTopic(FakeCluster.INPUT, isAtLeastOnce, null, null, null);
    cluster.updateCatalog(catalog -> catalog.changeCatalog(change).join());
    byte[] batch = encodeValue(0, "value");
    byte[] renumbered = editBatch(batch, buffer -> buffer.putLong(43, -1).putShort(51, (short) -1));
    try (var client = connectClient("apache-kafka-java")) {
      assertThat(produceBatch(client, batch)).isZero();
      assertThat(produceBatch(client, renumbered)).isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
    }
    assertThat(cluster.getValues(0)).containsExactly("value");
  }

  @Test
  void marksEachRedirectedLibrdkafkaBatchOnceAsPossiblyPersisted() throws IOException {
    cluster.updatePartition(0, partition -> partition.resumeOn(1));
    try (var client = connectClient("librdkafka")) {
      for (short expected :
          new short[] {LIBRDKAFKA_TRANSPORT_ERROR, Errors.NOT_LEADER_OR_FOLLOWER.code()}) {
        assertThat(produceBatch(client, encodeValue(0, "first"))).isEqualTo(expected);
        assertThat(produceBatch(client, encodeValue(1, "second"))).isEqualTo(expected);
      }
    }
    assertThat(cluster.getValues(0)).containsExactly("first", "second");
  }

  @Test
  void marksARedirectedBatchOfARenamedLibrdkafkaAsPossiblyPersisted() throws IOException {
    cluster.updatePartition(0, partition -> partition.resumeOn(1));
    byte[] batch = editBatch(encodeValue(0, "value"), buffer -> buffer.putInt(12, 0));
    try (var client = connectClient("billing")) {
      assertThat(produceBatch(client, batch))
          .isEqualTo(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND.code());
      assertThat(produceBatch(client, batch)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }
    assertThat(cluster.getValues(0)).containsExactly("value");
  }

  private RawClient connectClient(String softwareName) throws IOException {
    var client = new RawClient(cluster.getPort(0));
    var request = new ApiVersionsRequestData().setClientSoftwareName(softwareName);
    client.call(request, 3, ApiVersionsResponseData.class);
    return client;
  }

  private static short produceBatch(RawClient client, byte[] batch) throws IOException {
    return getOnlyPartition(
            client.call(createProduceRequest(0, batch), 11, ProduceResponseData.class))
        .errorCode();
  }
}
