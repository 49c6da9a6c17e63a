package dev.ebb.gateway.handler;

import dev.ebb.cluster.security.User;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.jspecify.annotations.Nullable;

/** Answers the SASL requests of one connection. */
public interface Authenticator {
  /** Starts the one attempt to authenticate that a connection has. */
  SaslHandshakeResponseData answerHandshake(SaslHandshakeRequestData request, short version);

  SaslAuthenticateResponseData answerScramMessage(SaslAuthenticateRequestData request);

  /** Returns null before the client has authenticated, and if the node has no credentials. */
  @Nullable User getUser();
}
