package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Receiver;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection that a {@link Strand} uses. A channel is bound to one thread, so this
 * passes everything between the strand and a transport connection on that thread's loop.
 */
final class StrandConnection<M> extends AbstractConnection<M> implements Receiver<M> {
  private final Strand strand;
  private final NettyEventLoop transportLoop;
  private volatile @Nullable Connection<M> transport;

  private StrandConnection(Strand strand, Endpoint<M> endpoint, NettyEventLoop transportLoop) {
    super(endpoint);
    this.strand = strand;
    this.transportLoop = transportLoop;
  }

  /** Returns a client's end, whose transport {@code connector} opens on the strand's host. */
  static <M> Connection<M> connect(
      Strand strand, Endpoint<M> endpoint, Function<Endpoint<M>, Connection<M>> connector) {
    var connection = new StrandConnection<>(strand, endpoint, strand.getHost());
    connection.transport = connector.apply(connection.createTransportEndpoint());
    return connection;
  }

  /** Returns the endpoint of the transport for a server's end. */
  static <M> Endpoint<M> createServerEndpoint(Strand strand, Endpoint<M> endpoint) {
    return new StrandConnection<>(
            strand, endpoint, strand.acquireTransportLoop(endpoint.protocol()))
        .createTransportEndpoint();
  }

  @Override
  public void send(M message) {
    if (isOpen()) {
      transportLoop.execute(() -> Objects.requireNonNull(transport).send(message));
    }
  }

  @Override
  public long getQueuedBytes() {
    return Objects.requireNonNull(transport).getQueuedBytes();
  }

  @Override
  public boolean isRefused() {
    return Objects.requireNonNull(transport).isRefused();
  }

  @Override
  public void onMessage(Connection<M> source, M message) {
    strand.executeOn(transportLoop, () -> deliver(message));
  }

  @Override
  public void onClose(Connection<M> source) {
    reportBroken();
  }

  @Override
  void closeTransport() {
    transportLoop.execute(
        () -> {
          Connection<M> accepted = transport;
          if (accepted != null) {
            accepted.close();
          }
          if (!transportLoop.equals(strand.getHost())) {
            transportLoop.schedule(SocketConnection.LINGER_TIMEOUT, transportLoop::close);
          }
        });
  }

  private Endpoint<M> createTransportEndpoint() {
    return new Endpoint<>(endpoint.protocol(), transportLoop, this, this::onAccepted, _ -> {});
  }

  private void onAccepted(Connection<M> accepted) {
    transport = accepted;
    strand.execute(this::reportAccepted);
  }
}
