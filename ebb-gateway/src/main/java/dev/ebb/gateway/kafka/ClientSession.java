package dev.ebb.gateway.kafka;

import dev.ebb.cluster.security.UnauthenticatedChannels;
import dev.ebb.cluster.security.User;
import dev.ebb.gateway.handler.Authenticator;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Who the client of one connection is, and therefore which requests it may make. */
final class ClientSession implements Authenticator {
  static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 2048;

  /** Kafka parses a SCRAM message with a regular expression that recurses for each character. */
  private static final int MAX_SCRAM_MESSAGE_BYTES = 512;

  private static final short MIN_HANDSHAKE_VERSION = 1;

  private final Channel channel;
  private final UnauthenticatedChannels unauthenticatedChannels;

  /** Null if the node has no credentials, so that every client may do everything. */
  private final @Nullable ScramUsers users;

  private boolean hasStartedHandshake;
  private @Nullable ScramExchange scramExchange;
  private @Nullable User user;

  ClientSession(
      Channel channel,
      UnauthenticatedChannels unauthenticatedChannels,
      @Nullable ScramUsers users) {
    this.channel = channel;
    this.unauthenticatedChannels = unauthenticatedChannels;
    this.users = users;
    if (users != null) {
      unauthenticatedChannels.add(channel);
    }
  }

  boolean isAwaitingAuthentication() {
    return users != null && user == null;
  }

  /** Throws if a request that starts like this must not even be read. */
  void checkRequestPrefix(int size, short apiId) {
    if (isAwaitingAuthentication()
        && (size > MAX_UNAUTHENTICATED_REQUEST_BYTES
            || !ApiRights.isAllowedBeforeAuthentication(apiId))) {
      throw new InvalidRequestException(
          "the client has not authenticated: check its security.protocol");
    }
  }

  /** Parses {@code frame}, and replaces the request's handler if the user lacks the right. */
  Request parseRequest(RequestParser parser, ByteBuffer frame) {
    Request request = parser.parseRequest(frame.duplicate());
    if (user == null || ApiRights.isAllowed(request.header().apiKey(), user)) {
      return request;
    }
    if (!request.content().hasResponse()) {
      throw new InvalidRequestException("the user may not write, and acks=0 allows no response");
    }
    ApiMessage denial = ApiRights.createDenial(frame);
    return new Request(
        request.header(),
        request.version(),
        request.heapBytes(),
        RequestContent.NO_RECORDS,
        exchange -> exchange.sendResponse(denial));
  }

  void logRejection(String reason) {
    unauthenticatedChannels.logRejection(channel, reason);
  }

  @Override
  public @Nullable User getUser() {
    return user;
  }

  @Override
  public SaslHandshakeResponseData answerHandshake(
      SaslHandshakeRequestData request, short version) {
    List<String> mechanisms =
        users == null ? List.of() : List.of(ScramUsers.MECHANISM.mechanismName());
    Errors error = Errors.NONE;
    if (hasStartedHandshake) {
      error = Errors.ILLEGAL_SASL_STATE;
    } else if (version < MIN_HANDSHAKE_VERSION) {
      error = Errors.UNSUPPORTED_VERSION;
    } else if (users == null || !mechanisms.contains(request.mechanism())) {
      error = Errors.UNSUPPORTED_SASL_MECHANISM;
    } else {
      scramExchange = new ScramExchange(users);
    }
    hasStartedHandshake = true;
    return new SaslHandshakeResponseData().setErrorCode(error.code()).setMechanisms(mechanisms);
  }

  @Override
  public SaslAuthenticateResponseData answerScramMessage(SaslAuthenticateRequestData request) {
    ScramExchange current = scramExchange;
    scramExchange = null;
    if (current == null) {
      return createFailure(Errors.ILLEGAL_SASL_STATE, "no SASL exchange is in progress");
    }
    if (request.authBytes().length > MAX_SCRAM_MESSAGE_BYTES) {
      return createFailure(
          Errors.SASL_AUTHENTICATION_FAILED,
          "the SCRAM message exceeds " + MAX_SCRAM_MESSAGE_BYTES + " bytes");
    }
    byte[] answer;
    try {
      answer = current.answerMessage(request.authBytes());
    } catch (SaslException
        | GeneralSecurityException
        | RuntimeException _) { // Their messages quote the client's bytes.
      return createFailure(Errors.SASL_AUTHENTICATION_FAILED, "the user name or token is wrong");
    }
    user = current.getUser();
    if (user != null) {
      unauthenticatedChannels.remove(channel);
    } else {
      scramExchange = current;
    }
    return new SaslAuthenticateResponseData().setAuthBytes(answer).setErrorMessage(null);
  }

  private SaslAuthenticateResponseData createFailure(Errors error, String message) {
    logRejection(message);
    return new SaslAuthenticateResponseData().setErrorCode(error.code()).setErrorMessage(message);
  }
}
