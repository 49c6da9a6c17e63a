package dev.ebb.admin.http;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.security.Tls;
import dev.ebb.cluster.security.UnauthenticatedChannels;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.NettyEventLoop;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a {@link Router} on a loop of its own. A connection gets a thread with its first complete
 * request header, so that handlers may block.
 */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
  private static final int MAX_HEADER_BYTES = 16 << 10;

  /** Further connections close after their response, since each holds a thread. */
  private static final int MAX_PERSISTENT_CONNECTIONS = 512;

  private final NettyEventLoop loop =
      new NettyEventLoop("http", failure -> LOG.error("The HTTP loop has failed", failure));
  private final UnauthenticatedChannels unauthenticated = new UnauthenticatedChannels(loop);
  private final ThreadFactory threads = Thread.ofPlatform().name("http-", 1).daemon().factory();
  private final Semaphore persistentPermits = new Semaphore(MAX_PERSISTENT_CONNECTIONS);
  private final int port;

  /** Starts to serve at {@code address}, where port 0 chooses a free port. */
  public HttpServer(Address address, Router router, @Nullable Tls tls) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop.getNettyLoop())
            .channel(NettyEventLoop.SERVER_CHANNEL_CLASS)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(MAX_HEADER_BYTES))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel, router, tls);
                  }
                })
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      loop.close();
      throw new ConfigurationException(
          "cannot serve HTTP on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  public int getPort() {
    return port;
  }

  @Override
  public void close() {
    loop.close();
  }

  private void acceptConnection(Channel channel, Router router, @Nullable Tls tls) {
    unauthenticated.add(channel);
    var decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEADER_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_HEADER_BYTES);
    var connection =
        new HttpConnection(
            router, persistentPermits, () -> loop.execute(() -> unauthenticated.remove(channel)));
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(decoding),
            new HttpServerExpectContinueHandler(),
            new BlockingChannel(
                channel,
                input -> threads.newThread(() -> connection.serveRequests(input)).start()));
    if (tls != null) {
      tls.addServerHandler(channel);
    }
  }
}
