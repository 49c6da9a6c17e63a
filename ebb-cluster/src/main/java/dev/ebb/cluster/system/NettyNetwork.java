package dev.ebb.cluster.system;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TCP connections between nodes, through one listening port.
 *
 * <p>A client's first frame is a greeting that names the protocol and its version. The server moves
 * the channel to the loop that listens for that protocol, and answers with an empty frame. The
 * client sends no message before that answer, so no bytes are in transit between the two loops.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close future.
public final class NettyNetwork implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration GREETING_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_GREETING_BYTES = 256;
  private static final int MAX_READ_BYTES = 256 << 10;

  /** The listeners, by the greeting of their protocol. */
  private final Map<String, Listener<?>> listeners = new ConcurrentHashMap<>();

  private final TrafficCounter traffic = new TrafficCounter();
  private final FrameBudget frameBudget = new FrameBudget();
  private final NettyEventLoop acceptLoop;
  private final Channel serverChannel;
  private final Address address;

  /**
   * Starts to listen. Every loop that is passed to this network must be a {@link NettyEventLoop}.
   *
   * @param acceptLoop reads the greetings, so it should not run user code
   * @param bindAddress port 0 chooses a free port
   */
  public NettyNetwork(NettyEventLoop acceptLoop, Address bindAddress, String advertisedHost)
      throws IOException {
    this.acceptLoop = acceptLoop;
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
    var listener = new Listener<>(protocol, (NettyEventLoop) loop, receiver);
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
    var endpoint = new Endpoint<>(protocol, (NettyEventLoop) loop, receiver, _ -> {});
    if (target.equals(address)) {
      @SuppressWarnings("unchecked") // A name and a version identify one message type.
      var listener = (Listener<M>) listeners.get(createGreeting(protocol));
      return LoopbackConnection.connect(endpoint, listener);
    }
    var connection = new SocketConnection<>(endpoint, traffic, frameBudget);
    loop.whenComplete(
        // Resolving a host name blocks.
        loop.offload(() -> new InetSocketAddress(target.host(), target.port())),
        resolved -> openSocket(resolved, connection),
        _ -> connection.abort());
    return connection;
  }

  @Override
  public Traffic getTraffic() {
    return traffic.getTraffic();
  }

  /** Stops listening. Outgoing connections close with their loops. */
  @Override
  public void close() {
    serverChannel.close();
    listeners.values().forEach(Listener::cancel);
    listeners.clear();
  }

  private static void openSocket(InetSocketAddress target, SocketConnection<?> connection) {
    if (target.isUnresolved() || (!connection.isOpen() && connection.getQueuedBytes() == 0)) {
      connection.abort();
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(connection.endpoint.loop().getNettyLoop())
            .channel(NettyEventLoop.CHANNEL_CLASS)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
            .handler(createInitializer(connection::attach))
            .connect(target);
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            Bytes greeting = Bytes.encodeUtf8(createGreeting(connection.endpoint.protocol()));
            connecting.channel().writeAndFlush(SocketConnection.createFrame(greeting));
          } else {
            connection.abort();
          }
        });
  }

  private void awaitGreeting(Channel channel) {
    Cancellable timeout = acceptLoop.schedule(GREETING_TIMEOUT, channel::close);
    Consumer<byte[]> greetingConsumer =
        frame -> {
          timeout.cancel();
          channel.pipeline().remove(FrameDecoder.class);
          Listener<?> listener = listeners.get(Bytes.wrap(frame).decodeUtf8());
          if (listener == null) {
            LOG.debug("No listener for the greeting from {}", channel.remoteAddress());
            channel.close();
          } else {
            channel.deregister().addListener(_ -> moveToListener(channel, listener));
          }
        };
    channel.pipeline().addLast(new FrameDecoder(MAX_GREETING_BYTES, frameBudget, greetingConsumer));
  }

  private <M> void moveToListener(Channel channel, Listener<M> listener) {
    var connection = new SocketConnection<>(listener.getEndpoint(), traffic, frameBudget);
    EventLoopGroup targetLoop = connection.endpoint.loop().getNettyLoop();
    ChannelFuture registration = targetLoop.register(channel);
    registration.addListener(
        _ -> {
          if (registration.isSuccess()) {
            connection.attach(channel);
            connection.establish();
            channel.writeAndFlush(SocketConnection.createFrame(Bytes.EMPTY));
            listener.accept(connection);
          }
        });
  }

  private static String createGreeting(Protocol<?> protocol) {
    return "ebb/1 " + protocol.name() + "/" + protocol.version();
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
