package dev.ebb.cluster.security;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds the number and the age of a port's unauthenticated connections. Use it on one loop. */
public final class UnauthenticatedChannels {
  static final int MAX_COUNT = 1024;
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(UnauthenticatedChannels.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final SequencedMap<Channel, Cancellable> timeouts = new LinkedHashMap<>();
  private long nextWarningNanos;

  public UnauthenticatedChannels(EventLoop loop) {
    this.loop = loop;
    nextWarningNanos = loop.getNanoTime();
  }

  /** At the limit, this closes the oldest channel, so that idle sockets lock nobody out. */
  public void add(Channel channel) {
    if (timeouts.size() >= MAX_COUNT) {
      reject(timeouts.firstEntry().getKey(), MAX_COUNT + " connections are unauthenticated");
    }
    String reason = "it did not authenticate within " + TIMEOUT.toSeconds() + " s";
    timeouts.put(channel, loop.schedule(TIMEOUT, () -> reject(channel, reason)));
    // An authenticated channel may have moved to another loop.
    var _ = channel.closeFuture().addListener(_ -> loop.execute(() -> remove(channel)));
  }

  /** Lifts the limits from {@code channel}. */
  public void remove(Channel channel) {
    Cancellable timeout = timeouts.remove(channel);
    if (timeout != null) {
      timeout.cancel();
    }
  }

  public void reject(Channel channel, String reason) {
    logRejection(channel, reason);
    remove(channel);
    var _ = channel.close();
  }

  /** Logs at a limited rate, since anyone who reaches the port can cause a rejection. */
  public void logRejection(Channel channel, String reason) {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL.toNanos();
      LOG.warn("Refusing {} at {}: {}", channel.remoteAddress(), channel.localAddress(), reason);
    }
  }
}
