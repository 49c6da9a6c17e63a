package dev.ebb.cluster.system;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Looks a node's name up for each connection, since a restarted node may have a new address. If the
 * lookup fails or hangs, the latest answer serves. The protocols check who answers there.
 */
final class HostResolver {
  /** Well within the timeout of a probe. */
  private static final Duration LOOKUP_TIMEOUT = Duration.ofMillis(100);

  /** Blocks. */
  interface Lookup {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  private final Lookup lookup;
  private final Map<String, InetAddress> addressesByHost = new ConcurrentHashMap<>();

  HostResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  CompletableFuture<InetSocketAddress> resolveAddress(Address target, EventLoop loop) {
    InetAddress known = addressesByHost.get(target.host());
    CompletableFuture<InetSocketAddress> latest =
        loop.offload(
            () -> {
              InetAddress address = lookup.findAddress(target.host());
              addressesByHost.put(target.host(), address);
              return new InetSocketAddress(address, target.port());
            });
    if (known == null) {
      return latest;
    }
    var fallback = new InetSocketAddress(known, target.port());
    CompletableFuture<InetSocketAddress> result = latest.exceptionally(_ -> fallback);
    Cancellable timeout = loop.schedule(LOOKUP_TIMEOUT, () -> result.complete(fallback));
    loop.whenSucceeded(result, _ -> timeout.cancel());
    return result;
  }
}
