package dev.ebb.worker.topic;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.Referral;
import dev.ebb.worker.topic.TopicService.Broker;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The workers that clients must avoid, each for a topic or a group, since they do not reach it.
 *
 * @param referrals those that no client has followed
 */
public record Detours(Set<Referral> referrals) {
  public static final Detours NONE = new Detours(Set.of());

  /** Returns the {@code brokers} that may serve {@code name}, or all if none may. */
  public List<Broker> selectBrokers(List<Broker> brokers, Referral.Kind kind, String name) {
    return selectBrokers(
        brokers, broker -> !referrals.contains(new Referral(broker.node(), kind, name)));
  }

  /** Returns the {@code brokers} that no client must avoid, or all if there is none. */
  public List<Broker> selectBrokers(List<Broker> brokers) {
    return selectBrokers(brokers, broker -> isReachable(broker.node()));
  }

  public boolean isReachable(NodeId worker) {
    return referrals.stream().noneMatch(referral -> referral.worker().equals(worker));
  }

  /** Returns {@code leader}, or else the worker that forwards the partition's requests. */
  public Leader chooseLeader(
      TopicDescriptor topic, int partition, Leader leader, Supplier<List<Broker>> brokers) {
    if (referrals.isEmpty()
        || !referrals.contains(
            new Referral(leader.broker().node(), Referral.Kind.TOPIC, topic.name()))) {
      return leader;
    }
    List<Broker> candidates =
        selectBrokers(
            selectBrokers(brokers.get(), Referral.Kind.TOPIC, topic.name()),
            broker -> !broker.isDraining());
    return Broker.chooseByKey(candidates, topic.name() + "/" + partition)
        .map(proxy -> new Leader(proxy, leader.epoch()))
        .orElse(leader);
  }

  private List<Broker> selectBrokers(List<Broker> brokers, Predicate<Broker> condition) {
    List<Broker> selected =
        referrals.isEmpty() ? brokers : brokers.stream().filter(condition).toList();
    return selected.isEmpty() ? brokers : selected;
  }
}
