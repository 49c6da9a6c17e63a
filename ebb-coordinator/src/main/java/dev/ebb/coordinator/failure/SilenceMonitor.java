package dev.ebb.coordinator.failure;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.EchoProbe;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.coordinator.state.Membership;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds out why a node's heartbeat is overdue, by probing it directly and through the other
 * coordinators.
 *
 * <ul>
 *   <li>If it answers directly, only its worker's loop is busy.
 *   <li>If it answers only through another coordinator, that one should lead.
 *   <li>Otherwise it is paused or cut off. A worker that is so repeatedly is quarantined.
 * </ul>
 */
public final class SilenceMonitor {
  /** A new JVM on one core can stall while it loads and compiles classes. */
  public static final long WARM_UP_DURATION_MS = 20_000;

  private static final long FIRST_PROBE_DELAY_MS = 800;
  private static final long PROBE_INTERVAL_MS = 300;
  private static final long ABSENT_PROBE_INTERVAL_MS = 5000;
  private static final Duration PROBE_LIFETIME = Duration.ofSeconds(2);

  /** How long direct probes must stay unanswered before anything is concluded. */
  private static final long CONFIRMATION_MS = 500;

  /** Bounds the cost of a zone's outage. A sample shows whether the leader is at fault. */
  private static final int MAX_PROBED_NODES_PER_TICK = 4;

  /** A pause of this length has caused a failover, and counts twice. */
  private static final long LONG_PAUSE_MS = 3000;

  private static final int MAX_TOLERATED_PAUSES = 2;
  private static final long PAUSE_RETENTION_MS = 30_000;

  private final EventLoop loop;
  private final Network network;
  private final Membership membership;
  private final Quarantine quarantine;
  private final Map<NodeId, Contact> contacts = new TreeMap<>();
  private final List<NodeId> silentNodes = new ArrayList<>();
  private long clockMs;

  /** What is known of one process, across its incarnations. */
  private final class Contact {
    final NodeDescriptor process;
    final long warmUpEndMs = clockMs == 0 ? 0 : clockMs + WARM_UP_DURATION_MS;
    final Deque<Long> pauseTimesMs = new ArrayDeque<>();
    long lastMs = clockMs;
    @Nullable Silence silence;

    Contact(NodeDescriptor process) {
      this.process = process;
    }

    void endSilence() {
      lastMs = clockMs;
      silence = null;
    }
  }

  private final class Silence {
    final long firstProbeMs = clockMs;

    /** When each other coordinator first reached the node. */
    final Map<NodeId, Long> reachTimesMs = new TreeMap<>();

    long nextProbeMs;
    int countedPauses;
  }

  public SilenceMonitor(
      EventLoop loop, Network network, Membership membership, Quarantine quarantine) {
    this.loop = loop;
    this.network = network;
    this.membership = membership;
    this.quarantine = quarantine;
    membership.getMembers().forEach(this::getContact);
  }

  public void recordMessage(NodeId node) {
    Contact contact = contacts.get(node);
    if (contact != null) {
      contact.endSilence();
    }
  }

  /**
   * Returns, by coordinator, the nodes that it reaches and this leader does not.
   *
   * @param nowMs a clock that starts at 0, and stands still while the leader is paused
   */
  public Map<NodeId, List<NodeId>> checkNodes(long nowMs) {
    clockMs = nowMs;
    silentNodes.clear();
    var overdue = new ArrayList<Member>();
    var coordinators = new ArrayList<Member>();
    int currentCount = 0;
    for (Member member : membership.getMembers()) {
      Contact contact = getContact(member);
      if (!isMonitored(member)) {
        contact.endSilence();
      } else if (clockMs - contact.lastMs >= FIRST_PROBE_DELAY_MS) {
        overdue.add(member);
      } else {
        currentCount++;
        if (member.descriptor().isCoordinator()
            && !member.descriptor().getMainAddress().equals(network.getAddress())) {
          coordinators.add(member);
        }
      }
    }
    overdue.stream()
        .filter(member -> getNextProbeMs(member) <= clockMs)
        .sorted(Comparator.comparingLong(this::getNextProbeMs).reversed())
        .limit(MAX_PROBED_NODES_PER_TICK)
        .forEach(member -> probeNode(member, coordinators));
    var nodesByCoordinator = new TreeMap<NodeId, List<NodeId>>();
    for (Member member : overdue) {
      Silence silence = getContact(member).silence;
      if (silence == null || clockMs - silence.firstProbeMs < CONFIRMATION_MS) {
        continue;
      }
      // If most nodes are silent, the fault is probably in the leader's own network.
      if (silence.reachTimesMs.isEmpty() && overdue.size() < currentCount) {
        countPause(member, silence);
        if (member.isRunning()) {
          silentNodes.add(member.getNodeId());
        }
      }
      silence.reachTimesMs.forEach(
          (coordinator, reachMs) -> {
            if (clockMs - reachMs >= CONFIRMATION_MS) {
              nodesByCoordinator
                  .computeIfAbsent(coordinator, _ -> new ArrayList<>())
                  .add(member.getNodeId());
            }
          });
    }
    return nodesByCoordinator;
  }

  /** Returns the members that no coordinator reached at the last check. */
  public List<NodeId> listSilentNodes() {
    return List.copyOf(silentNodes);
  }

  /** A fenced node stays allocated while a seal may need its log replica. */
  private boolean isMonitored(Member member) {
    return member.isRunning()
        || membership.getAllocatedNodes().contains(member.getNodeId())
        || quarantine.containsNode(member.getNodeId());
  }

  private Contact getContact(Member member) {
    NodeDescriptor process = member.descriptor();
    return contacts.compute(
        member.getNodeId(),
        (_, known) ->
            known != null && known.process.isSameProcess(process) ? known : new Contact(process));
  }

  private long getNextProbeMs(Member member) {
    Silence silence = getContact(member).silence;
    return silence == null ? 0 : silence.nextProbeMs;
  }

  private void probeNode(Member member, List<Member> coordinators) {
    Contact contact = getContact(member);
    Silence silence = Objects.requireNonNullElseGet(contact.silence, Silence::new);
    contact.silence = silence;
    boolean isAbsent = clockMs - contact.lastMs > LONG_PAUSE_MS;
    silence.nextProbeMs = clockMs + (isAbsent ? ABSENT_PROBE_INTERVAL_MS : PROBE_INTERVAL_MS);
    Address target = member.descriptor().address();
    var probes = new ArrayList<EchoProbe>();
    probes.add(EchoProbe.start(loop, network, target, _ -> contact.endSilence()));
    for (Member coordinator : coordinators) {
      probes.add(
          EchoProbe.startIndirect(
              loop,
              network,
              coordinator.descriptor().address(),
              target,
              _ -> silence.reachTimesMs.putIfAbsent(coordinator.getNodeId(), clockMs)));
    }
    loop.schedule(PROBE_LIFETIME, () -> probes.forEach(EchoProbe::cancel));
  }

  private void countPause(Member member, Silence silence) {
    Contact contact = getContact(member);
    int weight = clockMs - contact.lastMs > LONG_PAUSE_MS ? 2 : 1;
    if (silence.countedPauses >= weight || clockMs < contact.warmUpEndMs) {
      return;
    }
    silence.countedPauses++;
    contact.pauseTimesMs.removeIf(timeMs -> clockMs - timeMs > PAUSE_RETENTION_MS);
    contact.pauseTimesMs.add(clockMs);
    quarantine.restartTimer(member.getNodeId());
    if (contact.pauseTimesMs.size() > MAX_TOLERATED_PAUSES && member.descriptor().isWorker()) {
      quarantine.evictTemporarily(member.getIncarnation(), "it repeatedly stops responding");
    }
  }
}
