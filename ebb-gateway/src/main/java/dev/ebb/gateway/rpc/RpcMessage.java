package dev.ebb.gateway.rpc;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.runtime.redrive.DeadLetterState;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.worker.forwarding.Forwarder;
import dev.ebb.worker.ownership.CutService;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The protocol between a {@link TopicClient} and a {@link TopicServer}. */
public record RpcMessage(long requestId, Body body) {
  static final Protocol<RpcMessage> PROTOCOL = new Protocol<>("topics", 6, RpcMessage.class);

  /** A request, or the answer to it. */
  public sealed interface Body {}

  /** Answered by {@link Layout}. */
  public record DescribeTopics() implements Body {}

  /** Answered by {@link ProducerId}. */
  public record AllocateProducerId() implements Body {}

  /**
   * Answered by {@link Produced}.
   *
   * @param forwarder null unless the producer will send its next batches the same way
   */
  public record Produce(
      String topic, int partition, ProducerBatch batch, @Nullable Forwarder forwarder)
      implements Body {
    public Produce(String topic, int partition, ProducerBatch batch) {
      this(topic, partition, batch, /* forwarder= */ null);
    }
  }

  /** Answered by {@link Fetched}. */
  public record Fetch(String topic, int partition, long offset, int maxBytes) implements Body {}

  /** Like {@code fetch}, but waits a bounded time for records if there are none. */
  public record Poll(Fetch fetch) implements Body {}

  /**
   * Answered by {@link Fetched} without records, at the first offset from that time, or the end.
   */
  public record FindOffset(String topic, int partition, long timestampMs) implements Body {}

  /** Answered by {@link Layout}, once the change is stored. */
  public record Configure(CatalogChange.ConfigureTopic change) implements Body {}

  /** Answered by {@link State}, or {@link Redirect}. */
  public record ReadState(String stage, String key) implements Body {}

  /** Answered by {@link DeadLetterStateList}. */
  public record ReadDeadLetterStates(int partition, List<RedriveHeader.Id> ids) implements Body {}

  /** Answered by {@link Description}. */
  public record DescribeCluster() implements Body {}

  /** Answered by {@link CutProgress}. */
  public record RunCutStep(long cutId, CutService.Step step) implements Body {}

  /** The cluster as one worker sees it. */
  public record Layout(String clusterId, List<Address> workers, List<Topic> topics)
      implements Body {}

  /** A topic, and the owner of each of its partitions, if it has one. */
  public record Topic(boolean isInput, TopicSettings settings, List<Partition> partitions) {
    public String getName() {
      return settings.topic();
    }
  }

  public record Partition(@Nullable Address owner) {}

  public record ProducerId(long id) implements Body {}

  public record Produced(ProduceResult result) implements Body {}

  public record Fetched(FetchResult.Records records) implements Body {}

  /** Replaces {@link Fetched} for a {@link FetchResult.ForeignOffset}. */
  public record ForeignOffset() implements Body {}

  /** Replaces {@link Fetched} for a {@link FetchResult.BeyondEnd}. */
  public record BeyondEnd() implements Body {}

  public record State(String json) implements Body {}

  public record DeadLetterStateList(List<DeadLetterState> states) implements Body {}

  public record Description(ClusterDescription cluster) implements Body {}

  public record CutProgress(List<CutService.TaskProgress> tasks) implements Body {}

  /** The request is for {@code owner}. */
  public record Redirect(Address owner) implements Body {}

  /** Answers any request that may succeed later, or on another worker. */
  public record Unavailable() implements Body {}

  /** Answers any request that cannot succeed. */
  public record Invalid(String reason) implements Body {}
}
