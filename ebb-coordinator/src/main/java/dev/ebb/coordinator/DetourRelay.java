package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.state.Membership;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Passes the gateways' referrals to the workers that they name, and announces those that their
 * clients do not follow. Only the workers decide, so a new leader learns all from their next
 * reports.
 */
final class DetourRelay {
  /** All gateways report with their heartbeats, so each worker gets one message for them all. */
  private static final Duration BATCH_DELAY = Duration.ofMillis(50);

  private final EventLoop loop;
  private final Membership membership;
  private final BiConsumer<Incarnation, ControlMessage> sender;
  private final Consumer<ControlMessage> broadcaster;
  private final Map<NodeId, Set<Referral>> queuedByWorker = new LinkedHashMap<>();
  private final Map<Incarnation, List<Referral>> detoursByWorker = new LinkedHashMap<>();

  DetourRelay(
      EventLoop loop,
      Membership membership,
      BiConsumer<Incarnation, ControlMessage> sender,
      Consumer<ControlMessage> broadcaster) {
    this.loop = loop;
    this.membership = membership;
    this.sender = sender;
    this.broadcaster = broadcaster;
  }

  void addReferrals(List<Referral> referrals) {
    if (queuedByWorker.isEmpty()) {
      loop.schedule(BATCH_DELAY, this::sendReferrals);
    }
    for (Referral referral : referrals) {
      queuedByWorker.computeIfAbsent(referral.worker(), _ -> new LinkedHashSet<>()).add(referral);
    }
  }

  void setDetours(Incarnation worker, List<Referral> detours) {
    if (!detours.equals(detoursByWorker.getOrDefault(worker, List.of()))) {
      detoursByWorker.compute(worker, (_, _) -> detours.isEmpty() ? null : detours);
      broadcaster.accept(createAnnouncement());
    }
  }

  ControlMessage.Detours createAnnouncement() {
    return new ControlMessage.Detours(
        detoursByWorker.values().stream().flatMap(List::stream).toList());
  }

  List<String> describeWaits() {
    return detoursByWorker.keySet().stream()
        .map(
            worker ->
                "no client reaches " + worker.node() + ", so other workers forward their requests")
        .toList();
  }

  private void sendReferrals() {
    queuedByWorker.forEach(
        (worker, referrals) -> {
          Member member = membership.getMember(worker);
          if (member != null) {
            sender.accept(
                member.getIncarnation(), new ControlMessage.Referrals(List.copyOf(referrals)));
          }
        });
    queuedByWorker.clear();
  }
}
