package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.security.Right;
import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.security.UnauthenticatedChannels;
import dev.ebb.cluster.security.User;
import dev.ebb.cluster.system.NettyEventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientSessionTest {
  private static final User USER =
      new User("ada", Set.copyOf(Right.GRANTABLE), Secrets.createSecret());

  private final NettyEventLoop loop = new NettyEventLoop("test", _ -> {});
  private final ClientSession session =
      new ClientSession(
          new EmbeddedChannel(), new UnauthenticatedChannels(loop), new ScramUsers(List.of(USER)));

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"API_VERSIONS", "SASL_HANDSHAKE", "SASL_AUTHENTICATE"})
  void refusesEveryOtherApiBeforeAuthentication(ApiKeys api) {
    assertThatThrownBy(() -> session.checkRequestPrefix(10, api.id))
        .isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void refusesALargeRequestBeforeAuthentication() {
    int size = ClientSession.MAX_UNAUTHENTICATED_REQUEST_BYTES + 1;
    assertThatThrownBy(() -> session.checkRequestPrefix(size, ApiKeys.API_VERSIONS.id))
        .isInstanceOf(InvalidRequestException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "n,,n=bob,r=1", "n,,n=ada,r=1,tokenauth=true", "n,,n=LONG,r=1"})
  void allowsOneAttemptPerConnection(String firstMessage) {
    assertThat(startHandshake()).isEqualTo(Errors.NONE);
    assertThat(sendScramMessage(firstMessage.replace("LONG", "a".repeat(500))))
        .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
    assertThat(startHandshake()).isEqualTo(Errors.ILLEGAL_SASL_STATE);
    assertThat(sendScramMessage("n,,n=ada,r=1")).isEqualTo(Errors.ILLEGAL_SASL_STATE);
    assertThat(session.isAwaitingAuthentication()).isTrue();
  }

  @Test
  void deniesAnUnlistedApiAndGivesGroupsToConsumers() {
    var producer = new User("bob", Set.of(Right.PRODUCE), Secrets.createSecret());
    assertThat(ApiRights.isAllowed(ApiKeys.DELETE_TOPICS, USER)).isFalse();
    assertThat(ApiRights.isAllowed(ApiKeys.OFFSET_COMMIT, USER)).isTrue();
    assertThat(ApiRights.isAllowed(ApiKeys.OFFSET_COMMIT, producer)).isFalse();
  }

  private Errors startHandshake() {
    var request = new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256");
    return Errors.forCode(session.answerHandshake(request, (short) 1).errorCode());
  }

  private Errors sendScramMessage(String message) {
    var request =
        new SaslAuthenticateRequestData().setAuthBytes(message.getBytes(StandardCharsets.UTF_8));
    return Errors.forCode(session.answerScramMessage(request).errorCode());
  }
}
