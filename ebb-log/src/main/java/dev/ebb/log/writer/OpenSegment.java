package dev.ebb.log.writer;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.AppendMessage;
import dev.ebb.log.Entry;
import dev.ebb.log.SegmentId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/** The segment that a writer appends to: its entries in flight, and each replica's progress. */
final class OpenSegment {

  private static final long MAX_AGE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_IN_FLIGHT_BYTES = 16 << 20;

  private final Peers peers;
  private final SegmentId id;
  private final List<Incarnation> replicas;
  private final long startIndex;
  private final long startNanos;
  private final long[] acknowledgedEndIndexes;
  private final ArrayDeque<Entry> inFlightEntries = new ArrayDeque<>();
  private long durableEndIndex;
  private long inFlightBytes;
  private long sentBytes;

  OpenSegment(Peers peers, Incarnation writer, Segment spare, long startIndex, long startNanos) {
    this.peers = peers;
    this.id = new SegmentId(writer, spare.number());
    this.replicas = spare.replicas();
    this.startIndex = startIndex;
    this.startNanos = startNanos;
    durableEndIndex = startIndex;
    acknowledgedEndIndexes = new long[replicas.size()];
    Arrays.fill(acknowledgedEndIndexes, startIndex);
  }

  long getNumber() {
    return id.number();
  }

  List<Incarnation> getReplicas() {
    return replicas;
  }

  /** Returns the entries that all replicas have acknowledged. */
  Segment.Extent getDurableExtent() {
    return new Segment.Extent(startIndex, durableEndIndex);
  }

  long getSentEndIndex() {
    return durableEndIndex + inFlightEntries.size();
  }

  long getAcknowledgedEndIndex(Incarnation replica) {
    return acknowledgedEndIndexes[replicas.indexOf(replica)];
  }

  List<Entry> getInFlightEntries() {
    return List.copyOf(inFlightEntries);
  }

  boolean hasInFlightEntries() {
    return !inFlightEntries.isEmpty();
  }

  boolean isWindowFull() {
    return inFlightBytes >= MAX_IN_FLIGHT_BYTES;
  }

  boolean hasReachedLimit(long nowNanos) {
    return sentBytes >= AppendMessage.MAX_SEGMENT_BYTES || nowNanos - startNanos >= MAX_AGE_NANOS;
  }

  void sendEntry(Entry entry) {
    long index = getSentEndIndex();
    long byteCount = entry.countBytes();
    inFlightEntries.add(entry);
    inFlightBytes += byteCount;
    sentBytes += byteCount;
    replicas.forEach(replica -> sendAppend(replica, index, entry));
  }

  /** Sends {@code replica} the entries that it has not acknowledged. */
  void resendEntries(Incarnation replica) {
    long index = durableEndIndex;
    for (Entry entry : inFlightEntries) {
      if (index >= getAcknowledgedEndIndex(replica)) {
        sendAppend(replica, index, entry);
      }
      index++;
    }
  }

  /** Returns the size of the entries that this acknowledgement has made durable. */
  long recordAcknowledgement(Incarnation replica, long endIndex) {
    int replicaIndex = replicas.indexOf(replica);
    acknowledgedEndIndexes[replicaIndex] = Math.max(acknowledgedEndIndexes[replicaIndex], endIndex);
    long commonEndIndex = Long.MAX_VALUE;
    for (long acknowledgedEndIndex : acknowledgedEndIndexes) {
      commonEndIndex = Math.min(commonEndIndex, acknowledgedEndIndex);
    }
    long byteCount = 0;
    for (; durableEndIndex < commonEndIndex; durableEndIndex++) {
      byteCount += inFlightEntries.remove().countBytes();
    }
    inFlightBytes -= byteCount;
    return byteCount;
  }

  private void sendAppend(Incarnation replica, long index, Entry entry) {
    peers.send(
        replica,
        new AppendMessage.Append(
            replica,
            id,
            startIndex,
            durableEndIndex > startIndex ? durableEndIndex : 0,
            index,
            entry));
  }
}
