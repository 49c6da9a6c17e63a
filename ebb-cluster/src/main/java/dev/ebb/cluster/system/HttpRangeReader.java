package dev.ebb.cluster.system;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.net.InetSocketAddress;
import java.net.URL;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Reads short ranges over connections that an event loop serves. A burst of reads then costs a few
 * wake-ups of that loop, where blocking reads cost three thread switches each.
 */
public final class HttpRangeReader {
  public static final int MAX_RANGE_BYTES = 64 << 10;

  private final NettyEventLoop loop;
  private final Duration timeout;
  private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();

  /** Connections close after {@code timeout} without a response, also when they are idle. */
  public HttpRangeReader(NettyEventLoop loop, Duration timeout) {
    this.timeout = timeout;
    this.loop = loop;
  }

  public static String formatRange(long position, int length) {
    return "bytes=" + position + "-" + (position + length - 1);
  }

  /** Completes with the range, or with nothing after any failure. */
  public CompletableFuture<Optional<byte[]>> tryRead(
      InetSocketAddress address,
      URL url,
      Map<String, List<String>> headers,
      long position,
      int length) {
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, url.getFile());
    headers.forEach(request.headers()::add);
    request.headers().add(HttpHeaderNames.RANGE, formatRange(position, length));
    var exchange = new Exchange(request, length, new CompletableFuture<>());
    Connection idle = idleConnections.pollLast();
    if (idle != null) {
      idle.startExchange(exchange);
    } else {
      openConnection(url, address, exchange);
    }
    return exchange.result;
  }

  private void openConnection(URL url, InetSocketAddress address, Exchange first) {
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) throws NoSuchAlgorithmException {
            if (url.getProtocol().equals("https")) {
              channel.pipeline().addLast(createTlsHandler(url.getHost(), address.getPort()));
            }
            channel
                .pipeline()
                .addLast(
                    new ReadTimeoutHandler(timeout.toSeconds(), TimeUnit.SECONDS),
                    new HttpClientCodec(),
                    new HttpObjectAggregator(MAX_RANGE_BYTES),
                    new Connection(channel));
          }
        };
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop.getNettyLoop())
            .channel(NettyEventLoop.CHANNEL_CLASS)
            .handler(initializer)
            .connect(address);
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            connecting.channel().pipeline().get(Connection.class).startExchange(first);
          } else {
            first.result.complete(Optional.empty());
          }
        });
  }

  private static SslHandler createTlsHandler(String host, int port)
      throws NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine(host, port);
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    // A handshake takes milliseconds of CPU time.
    return new SslHandler(engine, Thread::startVirtualThread);
  }

  private record Exchange(
      HttpRequest request, int length, CompletableFuture<Optional<byte[]>> result) {}

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Channel channel;
    private @Nullable Exchange exchange;

    Connection(Channel channel) {
      this.channel = channel;
    }

    void startExchange(Exchange next) {
      exchange = next;
      channel.writeAndFlush(next.request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Exchange finished = exchange;
      if (finished == null
          || !response.status().equals(HttpResponseStatus.PARTIAL_CONTENT)
          || response.content().readableBytes() != finished.length) {
        var _ = context.close();
        return;
      }
      exchange = null;
      if (HttpUtil.isKeepAlive(response)) {
        idleConnections.add(this);
      } else {
        var _ = context.close();
      }
      finished.result.complete(Optional.of(ByteBufUtil.getBytes(response.content())));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      idleConnections.remove(this);
      if (exchange != null) {
        exchange.result.complete(Optional.empty());
      }
    }
  }
}
