package dev.ebb.gateway.kafka;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.UnauthenticatedChannels;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.gateway.Limits;
import dev.ebb.gateway.MemoryBudget;
import dev.ebb.gateway.batch.PendingBatches;
import dev.ebb.gateway.handler.RemotePartitions;
import dev.ebb.worker.topic.ClientObserver;
import dev.ebb.worker.topic.TopicService;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's Kafka endpoint. It binds before the worker exists, so that the node can advertise the
 * port when it joins, and disconnects clients until {@link #serve} is called. Any thread may call
 * the instance methods.
 */
public final class KafkaGateway implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaGateway.class);
  private static final Duration ISOLATION_CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);
  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(50);

  private final NettyEventLoop loop;
  private final ConnectionTable connections;
  private final Set<ClientConnection> closedWithBacklog = new LinkedHashSet<>();
  private final PendingBatches pendingBatches = new PendingBatches();
  private final NodeCredentials credentials;
  private final @Nullable ScramUsers users;
  private final UnauthenticatedChannels unauthenticatedChannels;
  private final Channel listener;
  private final int port;
  private final Cancellable timeoutCheck;
  private final Cancellable isolationCheck;
  private volatile @Nullable SocketAddress onlyClient;
  private volatile @Nullable URI adminUrl;
  private ClientObserver observer = ClientObserver.NONE;
  private long nextWarningNanos;
  private BooleanSupplier isIsolated = () -> false;
  private @Nullable Function<Channel, ClientConnection> connectionFactory;

  KafkaGateway(
      NettyEventLoop loop,
      String bindHost,
      int port,
      NodeCredentials credentials,
      int maxConnectionCount) {
    this.loop = loop;
    connections = new ConnectionTable(maxConnectionCount);
    nextWarningNanos = loop.getNanoTime();
    this.credentials = credentials;
    users = credentials.isAuthenticationRequired() ? new ScramUsers(credentials.getUsers()) : null;
    unauthenticatedChannels = new UnauthenticatedChannels(loop);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop.getNettyLoop())
            .channel(NettyEventLoop.SERVER_CHANNEL_CLASS)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(bindHost, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      String message =
          "cannot bind the Kafka port " + new Address(bindHost, port) + ": " + binding.cause();
      throw new UncheckedIOException(message, new IOException(binding.cause()));
    }
    this.listener = binding.channel();
    this.port = ((InetSocketAddress) listener.localAddress()).getPort();
    this.timeoutCheck =
        new AlignedTimer(loop, ConnectionTimeouts.CHECK_INTERVAL, this::checkTimeouts);
    this.isolationCheck =
        new AlignedTimer(loop, ISOLATION_CHECK_INTERVAL, this::disconnectIfIsolated);
  }

  /**
   * Listens on {@code port}, or on a free one if it is 0. It blocks, so the caller must not be on
   * {@code loop}.
   *
   * @throws UncheckedIOException if the address is unavailable
   */
  public static KafkaGateway bind(
      NettyEventLoop loop, String bindHost, int port, NodeCredentials credentials) {
    return new KafkaGateway(loop, bindHost, port, credentials, ConnectionTable.computeMaxCount());
  }

  public int getPort() {
    return port;
  }

  /**
   * Returns the decoder for the worker on this gateway's loop. It reuses the gateway's decoding.
   */
  public PendingBatches getBatchDecoder() {
    return pendingBatches;
  }

  /** Lets clients find the node's HTTP port. Call it before {@link #serve}. */
  public void advertiseAdminUrl(URI url) {
    adminUrl = url;
  }

  /**
   * Serves the topics of a worker on this gateway's loop, and closes the connections of the
   * previous one.
   *
   * @param localNode the id under which {@code service} lists this gateway as a broker
   */
  public void serve(TopicService service, NodeId localNode, RemotePartitions remotePartitions) {
    runOnLoop(
        () -> {
          forEachConnection(ClientConnection::close);
          isIsolated = service::isIsolated;
          observer = service.getClientObserver();
          service.addLeadershipListener(() -> onLeadershipChanged(service));
          // A new budget, because the previous worker may never complete its requests.
          var budget = new MemoryBudget(this::closeSlowestReader);
          var parser =
              new RequestParser(
                  loop, service, localNode, budget, pendingBatches, remotePartitions, adminUrl);
          var scheduler = new ClientScheduler(loop);
          connectionFactory =
              channel ->
                  new ClientConnection(
                      loop,
                      channel,
                      new ClientSession(channel, unauthenticatedChannels, users),
                      parser,
                      budget,
                      observer,
                      connections,
                      scheduler,
                      onReleased ->
                          new ProducerPacer(
                              loop,
                              service.getInputSchedule(),
                              service.hasIngressChains(),
                              onReleased));
        });
  }

  /**
   * Completes once the received records with {@code acks=0} are stored, as no client resends them.
   */
  public CompletableFuture<Void> awaitOneWayRequests() {
    var result = new CompletableFuture<Void>();
    runOnLoop(() -> pollOneWayBacklog(false, result));
    return result;
  }

  /** Disconnects clients until the next {@link #serve}, so that none gets outdated metadata. */
  public void stopServing() {
    runOnLoop(
        () -> {
          connectionFactory = null;
          forEachConnection(ClientConnection::close);
        });
  }

  /** Closes the port and all connections. */
  @Override
  public void close() {
    timeoutCheck.cancel();
    isolationCheck.cancel();
    stopServing();
    runOnLoop(
        () -> {
          var _ = listener.close();
        });
  }

  void restrictClients(SocketAddress client) {
    onlyClient = client;
  }

  void checkTimeouts() {
    forEachConnection(ClientConnection::closeIfTimedOut);
    closedWithBacklog.removeIf(connection -> !connection.hasOneWayBacklog());
    connections.takeRefusals().ifPresent(this::reportRefusals);
  }

  private void reportRefusals(String description) {
    observer.onConnectionsRefused(description);
    if (loop.getNanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = loop.getNanoTime() + WARNING_INTERVAL.toNanos();
      LOG.warn("Refusing Kafka clients: {}", description);
    }
  }

  private void closeSlowestReader() {
    connections
        .streamConnections()
        .max(Comparator.comparingLong(ClientConnection::getUnsentBytes))
        .filter(connection -> connection.getUnsentBytes() > Limits.GUARANTEED_BYTES_PER_CONNECTION)
        .ifPresent(
            connection ->
                connection.close("it has the most unsent bytes, and memory is exhausted"));
  }

  private void acceptConnection(Channel channel) {
    if (connectionFactory == null
        || (onlyClient != null && !onlyClient.equals(channel.remoteAddress()))
        || isIsolated.getAsBoolean()) {
      var _ = channel.close(); // The client tries its next bootstrap address, or this one again.
    } else if (!credentials.permitsPeer(channel.localAddress(), channel.remoteAddress())) {
      unauthenticatedChannels.reject(channel, NodeCredentials.PEER_REFUSAL);
    } else {
      ClientConnection connection = connectionFactory.apply(channel);
      connections.addConnection(connection);
      credentials.getTls().ifPresent(tls -> tls.addServerHandler(channel));
      channel.pipeline().addLast(connection);
      var _ = channel.closeFuture().addListener(_ -> removeConnection(connection));
    }
  }

  private void removeConnection(ClientConnection connection) {
    connections.removeConnection(connection);
    if (connection.hasOneWayBacklog()) {
      closedWithBacklog.add(connection);
    }
  }

  /** A backlog may be in the socket for a moment, so its end counts only at the second poll. */
  private void pollOneWayBacklog(boolean hadBacklog, CompletableFuture<Void> result) {
    boolean hasBacklog = streamAllConnections().anyMatch(ClientConnection::hasOneWayBacklog);
    if (hasBacklog || hadBacklog) {
      loop.schedule(BACKLOG_POLL_INTERVAL, () -> pollOneWayBacklog(hasBacklog, result));
    } else {
      result.complete(null);
    }
  }

  private void onLeadershipChanged(TopicService service) {
    // Only after a failover are the producers' retries new batches, which each await a commit.
    if (service.getTopics().stream().anyMatch(topic -> isRecoveringInput(service, topic))) {
      forEachConnection(ClientConnection::suspendPacing);
    }
    if (service.isDraining()) {
      forEachConnection(ClientConnection::onPartitionDrained);
    }
  }

  private static boolean isRecoveringInput(
      TopicService service, TopicService.TopicDescriptor topic) {
    return topic.isInput()
        && IntStream.range(0, topic.partitionCount())
            .anyMatch(partition -> service.isRecovering(topic, partition));
  }

  /** After an error code instead, a client would ask this same worker for metadata. */
  private void disconnectIfIsolated() {
    if (isIsolated.getAsBoolean() && connections.countConnections() > 0) {
      LOG.warn("Disconnecting all clients: neither a leader nor the log responds");
      forEachConnection(ClientConnection::close);
    }
  }

  private void forEachConnection(Consumer<ClientConnection> action) {
    streamAllConnections().toList().forEach(action);
  }

  private Stream<ClientConnection> streamAllConnections() {
    return Stream.concat(connections.streamConnections(), closedWithBacklog.stream());
  }

  private void runOnLoop(Runnable action) {
    if (loop.getNettyLoop().inEventLoop()) {
      action.run();
    } else {
      loop.execute(action);
    }
  }
}
