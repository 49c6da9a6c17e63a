package dev.ebb.cluster.system;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.security.UnauthenticatedChannels;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TCP connections between nodes, through one listening port.
 *
 * <p>In the {@link Handshake}, a client sends a greeting that names the protocol and its version.
 * The server moves the channel to the loop that listens for that protocol, and answers with its
 * proof. The client sends no message before that answer, so no bytes are in transit between the two
 * loops.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close future.
public final class NettyNetwork implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_READ_BYTES = 256 << 10;

  /** The listeners, by the greeting of their protocol. */
  private final Map<String, Listener<?>> listeners = new ConcurrentHashMap<>();

  private final TrafficCounter traffic = new TrafficCounter();

  /** The counters of each target, by the name of their protocol. */
  private final Map<Address, Map<String, TrafficCounter>> trafficByTarget =
      new ConcurrentHashMap<>();

  private final VersionMismatches mismatches = new VersionMismatches();
  private final HostResolver resolver = new HostResolver(InetAddress::getByName);
  private final FrameBudget frameBudget = new FrameBudget();
  private final NodeCredentials credentials;
  private final UnauthenticatedChannels unauthenticatedChannels;
  private final Channel serverChannel;
  private final Address address;

  /**
   * Starts to listen. Every loop that is passed to this network must be a {@link NettyEventLoop} or
   * a {@link Strand}.
   *
   * @param acceptLoop reads the greetings, so it should not run user code
   * @param bindAddress port 0 chooses a free port
   */
  public NettyNetwork(
      NettyEventLoop acceptLoop,
      Address bindAddress,
      String advertisedHost,
      NodeCredentials credentials)
      throws IOException {
    this.credentials = credentials;
    unauthenticatedChannels = new UnauthenticatedChannels(acceptLoop);
    // The JDK takes a while to load its providers, which the first connection should not wait for.
    credentials.createMac().update(Secrets.createRandomBytes(1));
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptLoop.getNettyLoop())
            .channel(NettyEventLoop.SERVER_CHANNEL_CLASS)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(this::awaitGreeting))
            .bind(bindAddress.host(), bindAddress.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      Throwable cause = binding.cause();
      throw new IOException("cannot listen on " + bindAddress + ": " + cause.getMessage(), cause);
    }
    serverChannel = binding.channel();
    int port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
    address = new Address(advertisedHost, port);
  }

  @Override
  public Address getAddress() {
    return address;
  }

  @Override
  public <M> Cancellable listen(Protocol<M> protocol, EventLoop loop, Receiver<M> receiver) {
    var listener = new Listener<>(protocol, (GuardedLoop) loop, receiver);
    String greeting = createGreeting(protocol);
    if (listeners.putIfAbsent(greeting, listener) != null) {
      throw new IllegalStateException("protocol '" + protocol.name() + "' already has a listener");
    }
    return () -> {
      listeners.remove(greeting, listener);
      listener.cancel();
    };
  }

  @Override
  public <M> Connection<M> connect(
      Address target, Protocol<M> protocol, EventLoop loop, Receiver<M> receiver) {
    var endpoint = new Endpoint<>(protocol, (GuardedLoop) loop, receiver, _ -> {}, _ -> {});
    return loop instanceof Strand strand
        ? StrandConnection.connect(strand, endpoint, transport -> connect(target, transport))
        : connect(target, endpoint);
  }

  private <M> Connection<M> connect(Address target, Endpoint<M> endpoint) {
    EventLoop loop = endpoint.loop();
    if (target.equals(address)) {
      @SuppressWarnings("unchecked") // A name and a version identify one message type.
      var listener = (Listener<M>) listeners.get(createGreeting(endpoint.protocol()));
      return LoopbackConnection.connect(endpoint, listener);
    }
    var connection =
        new SocketConnection<>(
            endpoint,
            trafficByTarget
                .computeIfAbsent(target, _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(endpoint.protocol().name(), _ -> new TrafficCounter(traffic)),
            frameBudget,
            mismatches);
    loop.whenComplete(
        resolver.resolveAddress(target, loop),
        resolved -> openSocket(resolved, connection),
        connection::failToOpen);
    return connection;
  }

  /** Describes a peer of another release that has lately been refused. Any thread may call it. */
  public Optional<String> findVersionMismatch() {
    return mismatches.findMismatch();
  }

  @Override
  public Traffic getTraffic() {
    return traffic.getTraffic();
  }

  @Override
  public Map<String, Long> takeByteCounts(Address target) {
    var byteCounts = new HashMap<String, Long>();
    trafficByTarget
        .getOrDefault(target, Map.of())
        .forEach((protocol, counter) -> byteCounts.put(protocol, counter.takeOwnByteCount()));
    return byteCounts;
  }

  /** Stops listening. Outgoing connections close with their loops. */
  @Override
  public void close() {
    serverChannel.close();
    listeners.values().forEach(Listener::cancel);
    listeners.clear();
  }

  private void openSocket(InetSocketAddress target, SocketConnection<?> connection) {
    if (!connection.isOpen() && connection.getQueuedBytes() == 0) {
      connection.abort();
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(connection.getNettyLoop())
            .channel(NettyEventLoop.CHANNEL_CLASS)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
            .handler(createInitializer(channel -> attachClient(channel, connection)))
            .connect(target);
    connecting.addListener(
        _ -> {
          if (!connecting.isSuccess()) {
            connection.failToOpen(connecting.cause());
          }
        });
  }

  private void attachClient(Channel channel, SocketConnection<?> connection) {
    credentials.getTls().ifPresent(tls -> tls.addClientHandler(channel));
    var handshake = new Handshake(credentials, channel);
    String greeting = createGreeting(connection.endpoint.protocol());
    var isFirstFrame = new AtomicBoolean(true);
    connection.attach(
        channel,
        frame -> {
          // Another user may listen on a stopped node's port. A socket has an owner once accepted.
          if (isFirstFrame.getAndSet(false)
              && !credentials.permitsPeer(channel.localAddress(), channel.remoteAddress())) {
            throw new DecodingException(NodeCredentials.PEER_REFUSAL);
          }
          return handshake.handleServerFrame(frame, greeting);
        });
  }

  private void awaitGreeting(Channel channel) {
    if (!credentials.permitsPeer(channel.localAddress(), channel.remoteAddress())) {
      unauthenticatedChannels.reject(channel, NodeCredentials.PEER_REFUSAL);
      return;
    }
    unauthenticatedChannels.add(channel);
    credentials.getTls().ifPresent(tls -> tls.addServerHandler(channel));
    var handshake = new Handshake(credentials, channel);
    Consumer<byte[]> greetingConsumer =
        frame -> {
          channel.pipeline().remove(FrameDecoder.class);
          Optional<String> greeting = handshake.verifyClient(frame);
          if (greeting.isEmpty()) {
            unauthenticatedChannels.reject(channel, "its --credentials differ from this node's");
            return;
          }
          unauthenticatedChannels.remove(channel);
          Listener<?> listener = listeners.get(greeting.get());
          if (listener == null) {
            reportUnknownGreeting(channel, greeting.get());
            channel.close();
          } else {
            channel.deregister().addListener(_ -> moveToListener(channel, listener, handshake));
          }
        };
    channel
        .pipeline()
        .addLast(new FrameDecoder(Handshake.MAX_FRAME_BYTES, frameBudget, greetingConsumer));
    handshake.sendChallenge();
  }

  private void reportUnknownGreeting(Channel channel, String greeting) {
    LOG.debug("No listener for the greeting from {}", channel.remoteAddress());
    String unversioned = removeVersion(greeting);
    listeners.keySet().stream()
        .filter(own -> !own.equals(greeting) && removeVersion(own).equals(unversioned))
        .findAny()
        .ifPresent(
            own ->
                mismatches.recordGreeting(String.valueOf(channel.remoteAddress()), greeting, own));
  }

  private static String removeVersion(String greeting) {
    return greeting.replaceAll("^ebb/\\d+|\\d{1,9}$", "");
  }

  private <M> void moveToListener(Channel channel, Listener<M> listener, Handshake handshake) {
    var connection =
        new SocketConnection<>(listener.createEndpoint(), traffic, frameBudget, mismatches);
    EventLoopGroup targetLoop = connection.getNettyLoop();
    ChannelFuture registration = targetLoop.register(channel);
    registration.addListener(
        _ -> {
          if (registration.isSuccess()) {
            connection.attach(channel, null);
            handshake.sendServerProof();
            connection.reportAccepted();
          } else {
            connection.abort();
          }
        });
  }

  private static String createGreeting(Protocol<?> protocol) {
    return "ebb/3 " + protocol.name() + "/" + protocol.version();
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> setup) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel
            .config()
            .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1024, 4096, MAX_READ_BYTES));
        setup.accept(channel);
      }
    };
  }
}
