package dev.ebb.gateway.handler;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Finds topics by name or id, and tells where their partitions are. */
public final class TopicDirectory {
  private final TopicService service;
  private final NodeId localNode;
  private final OutputProxies proxies;
  private final Map<String, Uuid> topicIds = new HashMap<>();

  public TopicDirectory(EventLoop loop, TopicService service, NodeId localNode) {
    this.service = service;
    this.localNode = localNode;
    proxies = new OutputProxies(loop, service);
  }

  List<TopicDescriptor> listTopics() {
    return service.getTopics();
  }

  @Nullable TopicDescriptor findTopic(String name) {
    return findTopic(topic -> topic.name().equals(name));
  }

  @Nullable TopicDescriptor findTopic(Uuid id) {
    return findTopic(topic -> getTopicId(topic).equals(id));
  }

  private @Nullable TopicDescriptor findTopic(Predicate<TopicDescriptor> predicate) {
    for (TopicDescriptor topic : service.getTopics()) {
      if (predicate.test(topic)) {
        return topic;
      }
    }
    return null;
  }

  /**
   * Returns an id that all workers agree on. A restored cluster has other ids, so that clients
   * discard the leader epochs of its predecessor, and cannot fetch before they have its metadata.
   */
  Uuid getTopicId(TopicDescriptor topic) {
    return topicIds.computeIfAbsent(
        topic.name(),
        name -> {
          UUID id =
              UUID.nameUUIDFromBytes(
                  (service.getClusterId() + "/" + name).getBytes(StandardCharsets.UTF_8));
          return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
        });
  }

  String getClusterId() {
    return service.getClusterId();
  }

  /** Returns the worker that clients should use for a partition, or null while it has no owner. */
  @Nullable Leader findLeader(TopicDescriptor topic, int partition) {
    Leader owner = service.getLeader(topic, partition);
    return owner == null
        ? null
        : service
            .getDetours()
            .chooseLeader(
                topic, partition, proxies.chooseLeader(topic, owner), service::getBrokers);
  }

  /** Returns the owner of a partition if this worker forwards its clients' requests, else null. */
  @Nullable NodeId findProxiedOwner(TopicDescriptor topic, int partition) {
    Leader owner = findRemoteOwner(topic, partition);
    return owner != null
            && ((!topic.isInput() && proxies.forwardsReads(topic))
                || findRemoteLeader(topic, partition) == null)
        ? owner.broker().node()
        : null;
  }

  /** Returns the owner of a partition if it is another worker, else null. */
  @Nullable Leader findRemoteOwner(TopicDescriptor topic, int partition) {
    Leader owner = service.getLeader(topic, partition);
    return owner == null || owner.broker().node().equals(localNode) ? null : owner;
  }

  /** Returns the leader of a partition if it is another worker, else null. */
  @Nullable Leader findRemoteLeader(TopicDescriptor topic, int partition) {
    Leader leader = findLeader(topic, partition);
    return leader == null || leader.broker().node().equals(localNode) ? null : leader;
  }

  @Nullable TopicSettings findSettings(TopicDescriptor topic) {
    return service.findSettings(topic.name());
  }

  boolean mayHaveLostBatches(TopicDescriptor topic, int partition) {
    return service.mayHaveLostBatches(topic, partition);
  }

  boolean isRecovering(TopicDescriptor topic, int partition) {
    return service.isRecovering(topic, partition);
  }

  static boolean hasPartition(TopicDescriptor topic, int partition) {
    return partition >= 0 && partition < topic.partitionCount();
  }
}
