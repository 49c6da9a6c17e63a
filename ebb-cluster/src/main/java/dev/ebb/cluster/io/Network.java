package dev.ebb.cluster.io;

import dev.ebb.cluster.Address;
import java.util.Map;

/** One node's access to the others. All of a node's services share one address. */
public interface Network {
  /** The largest encoded message. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /** The most elements in all of a message's lists, maps and arrays of numbers. */
  int MAX_MESSAGE_ELEMENTS = 2_000_000;

  /** Returns the address at which other nodes reach this one. */
  Address getAddress();

  /** Serves {@code protocol} on {@code loop}. Cancelling also closes the accepted connections. */
  <M> Cancellable listen(Protocol<M> protocol, EventLoop loop, Receiver<M> receiver);

  /** Starts to connect to {@code address}. A connection never reconnects. */
  <M> Connection<M> connect(
      Address address, Protocol<M> protocol, EventLoop loop, Receiver<M> receiver);

  /** Returns the totals since the start, over all connections to other nodes. */
  Traffic getTraffic();

  /**
   * Returns the bytes, sent plus received since the last call, on the connections to {@code
   * target}, by the name of their protocol.
   */
  Map<String, Long> takeByteCounts(Address target);

  /** Messages and bytes, sent plus received. */
  record Traffic(long messageCount, long byteCount) {}
}
