package dev.ebb.cluster.control;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import java.time.Duration;

/**
 * Tests whether full-size packets reach a node and return. It opens a new connection, which avoids
 * TCP's backoff, and keeps it until it is cancelled.
 */
public final class EchoProbe implements Cancellable {
  /** Gets no call while the node is silent. */
  @FunctionalInterface
  public interface Listener {
    void onAnswer(Incarnation responder);

    /**
     * Reports that the connection has closed or failed to open. See {@link Connection#isRefused}.
     */
    default void onClose(boolean isRefused) {}
  }

  /** Below the 200 ms that Linux takes to retransmit a packet. */
  public static final long SLOW_ECHO_NANOS = Duration.ofMillis(100).toNanos();

  private final Connection<EchoMessage> connection;
  private final EchoMessage request;

  private EchoProbe(
      EventLoop loop, Network network, Address server, EchoMessage request, Listener listener) {
    this.request = request;
    connection =
        network.connect(
            server,
            EchoMessage.PROTOCOL,
            loop,
            new Receiver<>() {
              @Override
              public void onMessage(Connection<EchoMessage> source, EchoMessage message) {
                if (message instanceof EchoMessage.Answer answer) {
                  listener.onAnswer(answer.responder());
                }
              }

              @Override
              public void onClose(Connection<EchoMessage> source) {
                listener.onClose(source.isRefused());
              }
            });
    sendRequest();
  }

  public static EchoProbe start(
      EventLoop loop, Network network, Address target, Listener listener) {
    return new EchoProbe(
        loop, network, target, new EchoMessage.Echo(EchoMessage.PADDING), listener);
  }

  /** Tests the link from {@code intermediary} to {@code target}. */
  public static EchoProbe startIndirect(
      EventLoop loop, Network network, Address intermediary, Address target, Listener listener) {
    return new EchoProbe(
        loop, network, intermediary, new EchoMessage.IndirectEcho(target), listener);
  }

  @Override
  public void cancel() {
    connection.close();
  }

  public void sendRequest() {
    connection.send(request);
  }

  boolean isOpen() {
    return connection.isOpen();
  }
}
