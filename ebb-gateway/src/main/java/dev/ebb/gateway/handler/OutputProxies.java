package dev.ebb.gateway.handler;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.Broker;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/**
 * Bounds the workers that a consumer connects to. If an output topic has more than {@link
 * #PROXY_COUNT} owners, the workers form that many groups by their ids. The lowest of each group is
 * its proxy, and leads the partitions of all its members.
 */
final class OutputProxies {
  private static final int PROXY_COUNT = 64;

  /**
   * Lower than {@link #PROXY_COUNT}, since two workers count a topic's owners at different times.
   */
  private static final int MAX_OWNERS_WITHOUT_FORWARDING = 48;

  private static final long REFRESH_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final Comparator<Broker> PROXY_ORDER =
      Comparator.comparing(Broker::isDraining).thenComparing(Broker::node);

  private final EventLoop loop;
  private final TopicService service;
  private final Map<TopicDescriptor, Long> ownerCounts = new HashMap<>();
  private final Map<Integer, Broker> proxiesByGroup = new HashMap<>();
  private int brokerCount;
  private long nextRefreshNanos;

  OutputProxies(EventLoop loop, TopicService service) {
    this.loop = loop;
    this.service = service;
    nextRefreshNanos = loop.getNanoTime();
  }

  /** Returns the leader that clients are told of, for a partition that {@code owner} has. */
  Leader chooseLeader(TopicDescriptor topic, Leader owner) {
    if (topic.isInput() || countOwners(topic) <= PROXY_COUNT) {
      return owner;
    }
    Broker proxy = proxiesByGroup.getOrDefault(getGroup(owner.broker().node()), owner.broker());
    return new Leader(proxy, owner.epoch());
  }

  /** Returns whether a worker reads the partitions of others for its clients, or redirects them. */
  boolean forwardsReads(TopicDescriptor topic) {
    return countOwners(topic) > MAX_OWNERS_WITHOUT_FORWARDING;
  }

  /** In a cluster that is too small for proxies, it returns the worker count instead. */
  private long countOwners(TopicDescriptor topic) {
    refreshIfDue();
    if (brokerCount <= MAX_OWNERS_WITHOUT_FORWARDING) {
      return brokerCount;
    }
    return ownerCounts.computeIfAbsent(
        topic,
        _ ->
            IntStream.range(0, topic.partitionCount())
                .mapToObj(partition -> service.getLeader(topic, partition))
                .filter(Objects::nonNull)
                .map(owner -> owner.broker().node())
                .distinct()
                .limit(PROXY_COUNT + 1)
                .count());
  }

  private void refreshIfDue() {
    if (loop.getNanoTime() - nextRefreshNanos >= 0) {
      nextRefreshNanos = loop.getNanoTime() + REFRESH_INTERVAL_NANOS;
      ownerCounts.clear();
      proxiesByGroup.clear();
      List<Broker> brokers = service.getBrokers();
      brokerCount = brokers.size();
      for (Broker broker : brokers) {
        proxiesByGroup.merge(getGroup(broker.node()), broker, BinaryOperator.minBy(PROXY_ORDER));
      }
    }
  }

  private static int getGroup(NodeId worker) {
    return worker.value() % PROXY_COUNT;
  }
}
