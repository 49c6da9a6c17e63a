package dev.ebb.worker.topic;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.worker.forwarding.Forwarder;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a gateway needs from its worker. Calls and callbacks are on the worker's loop. */
public interface TopicService extends OutputReader {
  String getClusterId();

  /** Returns whether the worker has lost contact with the cluster, so clients should leave it. */
  boolean isIsolated();

  default ClientObserver getClientObserver() {
    return ClientObserver.NONE;
  }

  /** Returns whether the worker's inputs have waited for the CPU during most of the last second. */
  default boolean isSaturated() {
    return false;
  }

  /** Returns whether the worker is giving up its tasks, and will then exit. */
  boolean isDraining();

  List<TopicDescriptor> getTopics();

  CatalogClient getCatalog();

  /** Returns a topic's settings as of a few seconds ago, or null just after the worker's start. */
  @Nullable TopicSettings findSettings(String topic);

  /** Returns the workers that clients can connect to. */
  List<Broker> getBrokers();

  /** Returns whether {@code worker} has stopped answering, although it is not replaced yet. */
  default boolean isSilent(NodeId worker) {
    return false;
  }

  default Detours getDetours() {
    return Detours.NONE;
  }

  /** Returns the leader of a partition, or null while it has none. */
  @Nullable Leader getLeader(TopicDescriptor topic, int partition);

  /** Calls {@code listener} whenever this worker gains or loses a partition. */
  void addLeadershipListener(Runnable listener);

  InputSchedule getInputSchedule();

  /** Returns whether every acknowledgement waits for a handoff, and so takes several ticks. */
  boolean hasIngressChains();

  /** Returns whether this worker leads a partition, and has yet to recover its task. */
  boolean isRecovering(TopicDescriptor topic, int partition);

  /**
   * Returns false if this worker serves an input partition that has had no restore and no accepted
   * loss, which discard acknowledged batches.
   */
  boolean mayHaveLostBatches(TopicDescriptor topic, int partition);

  /**
   * Returns whether lookups can still overtake the rows of sources that were just registered in the
   * first {@code partitionCount} partitions. Call it on the leader of partition 0.
   */
  default boolean mayOvertakeLoad(TopicDescriptor topic, int partitionCount) {
    return false;
  }

  /** Returns an id that the cluster has never given out. */
  long allocateProducerId();

  /**
   * Offers a batch to a partition of an input topic, and calls {@code callback} once, possibly
   * before returning. A batch for which there is no capacity waits for a bounded time.
   */
  void produce(
      TopicDescriptor topic, int partition, ProducerBatch batch, Consumer<ProduceResult> callback);

  /** Like {@link #produce}, for a batch that may have come through a {@code forwarder}. */
  default void produceForwarded(
      TopicDescriptor topic,
      int partition,
      ProducerBatch batch,
      @Nullable Forwarder forwarder,
      Consumer<ProduceResult> callback) {
    produce(topic, partition, batch, callback);
  }

  /** Counts records that were sent with {@code acks=0}, and could not be stored. */
  void countDiscardedRecords(int recordCount);

  /** A topic of the pipeline. Clients write input topics and read output topics. */
  record TopicDescriptor(String name, boolean isInput, int partitionCount) {}

  /** A worker's Kafka endpoint. */
  record Broker(NodeId node, Address address, boolean isDraining) {
    /** Chooses by rendezvous hashing, so that a broker's arrival or departure moves few keys. */
    public static Optional<Broker> chooseByKey(List<Broker> brokers, String key) {
      long keyHash = (long) key.hashCode() << Integer.SIZE;
      return brokers.stream()
          .max(
              Comparator.comparingLong(
                  broker -> HashCommon.murmurHash3(keyHash + broker.node().value())));
    }
  }

  /** The worker that serves a partition. The epoch rises at every change. */
  record Leader(Broker broker, int epoch) {}
}
