package dev.ebb.gateway.handler;

import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.requests.FetchMetadata;

/**
 * The partitions that one connection fetches. A reader at a partition's end keeps its watch between
 * requests, so a request costs only the <em>active</em> readers: those that may have something to
 * report. A client that knows the session (KIP-227) also lists only its changed partitions.
 */
final class FetchSession {
  private record Key(TopicDescriptor topic, int partition) {}

  private final BiFunction<TopicDescriptor, Consumer<PartitionReader>, PartitionReader> factory;
  private Map<Key, PartitionReader> readers = new HashMap<>();
  private SequencedSet<PartitionReader> activeReaders = new LinkedHashSet<>();
  private Runnable onChanged = () -> {};
  private int id = FetchMetadata.INVALID_SESSION_ID;
  private int nextEpoch;
  private int requestNumber;
  private boolean isInUse;

  /** {@code factory} takes a topic, and what the reader must call when it becomes readable. */
  FetchSession(BiFunction<TopicDescriptor, Consumer<PartitionReader>, PartitionReader> factory) {
    this.factory = factory;
  }

  /** Returns {@link FetchMetadata#INVALID_SESSION_ID} unless the client knows the session. */
  int getId() {
    return id;
  }

  int getPartitionCount() {
    return readers.size();
  }

  boolean isInUse() {
    return isInUse;
  }

  boolean expectsEpoch(int epoch) {
    return !isInUse && epoch == nextEpoch;
  }

  /** Begins a request that lists all its partitions. {@link #removeUnlisted} must follow those. */
  void beginFullRequest(int newId) {
    id = newId;
    nextEpoch = FetchMetadata.INITIAL_EPOCH;
    activeReaders.clear();
    beginRequest();
  }

  void beginRequest() {
    isInUse = true;
    requestNumber++;
    nextEpoch = FetchMetadata.nextEpoch(nextEpoch);
  }

  /** Adds a partition or updates its offset, and makes it the last to be read. */
  PartitionReader listPartition(TopicDescriptor topic, FetchPartition request) {
    PartitionReader reader =
        readers.computeIfAbsent(
            new Key(topic, request.partition()), _ -> factory.apply(topic, this::activateReader));
    reader.setRequest(request, requestNumber);
    if (!reader.isCaughtUp()) {
      activeReaders.addLast(reader);
    }
    return reader;
  }

  void removePartition(TopicDescriptor topic, int partition) {
    PartitionReader reader = readers.remove(new Key(topic, partition));
    if (reader != null) {
      reader.close();
      activeReaders.remove(reader);
    }
  }

  void removeUnlisted() {
    var unlisted = new ArrayList<Key>();
    readers.forEach(
        (key, reader) -> {
          if (reader.getRequestNumber() != requestNumber) {
            unlisted.add(key);
          }
        });
    unlisted.forEach(key -> removePartition(key.topic, key.partition));
  }

  List<TopicDescriptor> listTopics() {
    return readers.keySet().stream().map(Key::topic).distinct().toList();
  }

  /** Has the request read every partition, whose start offset may have changed. */
  void activateAllReaders() {
    readers.values().forEach(PartitionReader::markReadable);
  }

  /** {@code newOnChanged} runs whenever a reader becomes readable, until {@link #endRequest}. */
  void startReading(Runnable newOnChanged) {
    activeReaders.removeIf(PartitionReader::isCaughtUp);
    activeReaders.forEach(PartitionReader::rewind);
    onChanged = newOnChanged;
  }

  Collection<PartitionReader> getActiveReaders() {
    return activeReaders;
  }

  /** A partition that has returned records goes last, so that a size limit starves no other. */
  void endRequest() {
    for (PartitionReader reader : List.copyOf(activeReaders)) {
      if (reader.releaseRecords()) {
        activeReaders.addLast(reader);
      }
    }
    onChanged = () -> {};
    isInUse = false;
  }

  void close() {
    readers.values().forEach(PartitionReader::close);
    // A cleared table keeps its capacity, and the session lasts as long as its connection.
    readers = new HashMap<>();
    activeReaders = new LinkedHashSet<>();
  }

  private void activateReader(PartitionReader reader) {
    activeReaders.add(reader);
    onChanged.run();
  }
}
