package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.cluster.control.Referral;
import java.io.IOException;
import java.time.Duration;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Repeats a lookup, as a member does while it cannot connect to its coordinator. */
class CoordinatorLookupTest {
  @RegisterExtension final FakeCluster cluster = new FakeCluster();

  @Test
  void invalidatesTheCoordinatorAddressOnceAndOnlyForLibrdkafka() throws IOException {
    try (RawClient java = connectClient("apache-kafka-java");
        RawClient renamed = connectClient("application");
        RawClient librdkafka = connectClient("librdkafka")) {
      assertThat(findCoordinator(renamed)).isEqualTo(Errors.NONE);
      assertThat(findCoordinator(java)).isEqualTo(Errors.NONE);
      assertThat(findCoordinator(librdkafka)).isEqualTo(Errors.NONE);

      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> findCoordinator(librdkafka) == Errors.COORDINATOR_NOT_AVAILABLE);

      assertThat(findCoordinator(renamed)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
      assertThat(findCoordinator(librdkafka)).isEqualTo(Errors.NONE);
      assertThat(findCoordinator(java)).isEqualTo(Errors.NONE);
    }
  }

  @Test
  void reportsRepeatedLookupsAsASignOfAnUnreachableWorker() throws IOException {
    try (var client = connectClient("librdkafka")) {
      await()
          .untilAsserted(
              () -> {
                findCoordinator(client);
                assertThat(cluster.referrals).map(Referral::kind).contains(Referral.Kind.GROUP);
              });
    }
  }

  private RawClient connectClient(String softwareName) throws IOException {
    var client = new RawClient(cluster.getPort(0));
    var request = new ApiVersionsRequestData().setClientSoftwareName(softwareName);
    client.call(request.setClientSoftwareVersion("1"), 3, ApiVersionsResponseData.class);
    return client;
  }

  private static Errors findCoordinator(RawClient client) throws IOException {
    var request = new FindCoordinatorRequestData().setKey("group");
    return Errors.forCode(client.call(request, 2, FindCoordinatorResponseData.class).errorCode());
  }
}
