package dev.ebb.gateway.handler;

import dev.ebb.cluster.control.Referral;
import java.time.Duration;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;

/** A handler's view of one request on a connection. */
public interface Exchange {
  short getVersion();

  Authenticator getAuthenticator();

  /** Returns a random number that identifies the connection. */
  long getConnectionId();

  String getClientId();

  String getClientHost();

  /** Returns the name that Java and librdkafka give (KIP-511), or an empty string. */
  String getSoftwareName();

  void setSoftwareName(String name);

  default boolean isJavaClient() {
    return getSoftwareName().equals("apache-kafka-java");
  }

  /** Describes the client, for log messages. */
  String describeClient();

  /** Returns false once the connection has closed. A handler then starts no further work. */
  boolean isOpen();

  /** Adds an action that runs when the connection closes. It must be open. */
  void whenClosed(Runnable action);

  /** Starts no further request of this connection for {@code duration}. */
  void suspendReads(Duration duration);

  /** Completes the exchange. A handler calls it once, even if the connection has closed. */
  void sendResponse(ApiMessage response);

  /**
   * Replaces {@link #sendResponse} for an answer that a later one could contradict. {@code
   * responseFactory} runs when all earlier responses of the connection have been sent.
   */
  void sendCurrentResponse(Supplier<ApiMessage> responseFactory);

  /** Notes that the response sends the client to a worker. */
  void reportReferral(Referral referral);

  /** Stops holding the responses to the requests so far, as the client must react to one. */
  void releaseResponses();

  /** Replaces {@link #sendResponse} for a request whose client expects none. */
  void completeWithoutResponse();

  /** Makes the client disconnect and refresh its metadata. What it has sent is still read. */
  void shutdownOutput();

  /**
   * Sets an action that runs if, before the response, the connection closes or another request
   * arrives on it. Responses are ordered, so a long poll would delay that request.
   */
  void setInterruptAction(Runnable action);
}
