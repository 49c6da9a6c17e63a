package dev.ebb.state.storage;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.state.storage.PeerMessage.ReadRequest;
import dev.ebb.state.storage.PeerMessage.ReadResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads files from one peer, over a connection that exists only while it is in use. A message costs
 * as much as ten blocks, so reads are sent together.
 */
public final class PeerClient implements Receiver<PeerMessage> {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(500);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_REQUEST_COUNT = 4;
  private static final int MAX_REQUEST_BYTES = 512 << 10;

  private record Read(ObjectRange range, long startNanos, Consumer<Bytes> callback) {}

  private final EventLoop loop;
  private final Network network;
  private final Address address;
  private final ArrayDeque<Read> unsentReads = new ArrayDeque<>();
  private final Map<Long, List<Read>> readsByRequest = new LinkedHashMap<>();
  private final Set<String> missingFiles = new HashSet<>();
  private final ReadLatency latency = new ReadLatency();
  private @Nullable Connection<PeerMessage> connection;
  private Cancellable timeout = () -> {};
  private Cancellable nextSend = () -> {};
  private boolean isSendDue;
  private long nextRequestId;
  private boolean isClosed;

  PeerClient(EventLoop loop, Network network, Address address) {
    this.loop = loop;
    this.network = network;
    this.address = address;
  }

  @Override
  public void onMessage(Connection<PeerMessage> source, PeerMessage message) {
    if (message instanceof ReadResponse(long requestId, List<Bytes> contents)) {
      List<Read> reads = readsByRequest.remove(requestId);
      if (reads != null) {
        latency.recordSuccess(
            reads.getFirst().range.length(), reads.getFirst().startNanos, loop.getNanoTime());
        restartTimeout();
        sendDueReads();
        for (int index = 0; index < reads.size(); index++) {
          completeRead(
              reads.get(index), index < contents.size() ? contents.get(index) : Bytes.EMPTY);
        }
      }
    }
  }

  @Override
  public void onClose(Connection<PeerMessage> source) {
    if (source.equals(connection)) {
      endConnection();
    }
  }

  /**
   * Later passes the unverified range to {@code callback}, or empty bytes after any failure. The
   * request leaves once the current action has added all of its reads.
   */
  void read(ObjectRange range, Consumer<Bytes> callback) {
    unsentReads.add(new Read(range, loop.getNanoTime(), callback));
    if (!isSendDue) {
      isSendDue = true;
      nextSend = loop.schedule(Duration.ZERO, this::sendDueReads);
    }
  }

  boolean mayServe(String fileName) {
    return !isClosed && !missingFiles.contains(fileName);
  }

  ReadLatency getLatency() {
    return latency;
  }

  /** Call it when the peer may have received further files. */
  public void clearMissingFiles() {
    missingFiles.clear();
  }

  /** Fails the pending reads without waiting for their timeout. */
  void close() {
    isClosed = true;
    endConnection();
  }

  void disconnect() {
    timeout.cancel();
    nextSend.cancel();
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private void completeRead(Read read, Bytes content) {
    if (content.length() == 0) {
      missingFiles.add(read.range.name());
    }
    read.callback.accept(content);
  }

  private void sendDueReads() {
    while (isSendDue && readsByRequest.size() < MAX_REQUEST_COUNT) {
      var reads = new ArrayList<Read>();
      for (long byteCount = 0;
          !unsentReads.isEmpty()
              && reads.size() < PeerMessage.MAX_RANGE_COUNT
              && byteCount < MAX_REQUEST_BYTES;
          byteCount += reads.getLast().range.length()) {
        reads.add(unsentReads.removeFirst());
      }
      isSendDue = !unsentReads.isEmpty();
      sendRequest(reads);
    }
  }

  private void sendRequest(List<Read> reads) {
    if (connection == null) {
      connection = network.connect(address, PeerMessage.PROTOCOL, loop, this);
    }
    connection.send(new ReadRequest(nextRequestId, reads.stream().map(Read::range).toList()));
    readsByRequest.put(nextRequestId++, reads);
    if (readsByRequest.size() == 1) {
      restartTimeout();
    }
  }

  private void restartTimeout() {
    timeout.cancel();
    timeout =
        loop.schedule(
            readsByRequest.isEmpty() ? IDLE_TIMEOUT : RESPONSE_TIMEOUT, this::endConnection);
  }

  private void endConnection() {
    disconnect();
    if (!readsByRequest.isEmpty()) {
      latency.recordFailure(loop.getNanoTime());
    }
    failPendingReads();
  }

  private void failPendingReads() {
    var failed = new ArrayList<Read>();
    readsByRequest.values().forEach(failed::addAll);
    failed.addAll(unsentReads);
    readsByRequest.clear();
    unsentReads.clear();
    isSendDue = false;
    failed.forEach(read -> read.callback.accept(Bytes.EMPTY));
  }
}
