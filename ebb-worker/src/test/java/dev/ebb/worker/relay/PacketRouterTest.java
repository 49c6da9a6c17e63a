package dev.ebb.worker.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.TickSchedule;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.relay.RelayMessage.Packet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each worker of a square sends each other one a packet per tick. */
class PacketRouterTest {
  private static final int WORKER_COUNT = 25;
  private static final int PAIR_COUNT = WORKER_COUNT * (WORKER_COUNT - 1);
  private static final int NEIGHBOR_COUNT = 8;

  /** So long that the network's delays are negligible beside every timeout. */
  private static final Duration INTERVAL = Duration.ofSeconds(4);

  private static final Duration NETWORK_TIME = Duration.ofMillis(50);

  private final Simulation simulation = new Simulation(1);
  private final List<Machine> machines =
      IntStream.range(0, WORKER_COUNT).mapToObj(id -> simulation.addMachine("host-" + id)).toList();
  private final List<Member> members =
      IntStream.range(0, WORKER_COUNT).mapToObj(this::createMember).toList();
  private final RelayMap relayMap = RelayMap.of(members);
  private final List<Duration> arrivalTimes = new ArrayList<>();
  private final List<Duration> exchangeEndTimes = new ArrayList<>();

  @BeforeEach
  void runFirstExchanges() {
    members.forEach(member -> startRouter(member.getNodeId()));
    simulation.runFor(INTERVAL.multipliedBy(5).minus(NETWORK_TIME));
    arrivalTimes.clear();
    exchangeEndTimes.clear();
  }

  @Test
  void exchangeTakesOneBundlePerLinkAndNoTimeout() {
    var bundleCount = new AtomicInteger();
    simulation.observeMessages(_ -> bundleCount.incrementAndGet());
    simulation.runFor(INTERVAL);

    assertThat(bundleCount).hasValue(WORKER_COUNT * NEIGHBOR_COUNT);
    assertThat(arrivalTimes).hasSize(PAIR_COUNT);
    assertThat(exchangeEndTimes).hasSize(WORKER_COUNT);
    assertThat(exchangeEndTimes.getLast())
        .isBetween(arrivalTimes.getLast(), arrivalTimes.getFirst().plus(NETWORK_TIME));
  }

  @Test
  void exchangeEndsWithoutAPausedWorkerWhosePacketsCatchUp() {
    machines.getFirst().pause();
    simulation.runFor(INTERVAL.multipliedBy(2).dividedBy(3));
    assertThat(exchangeEndTimes).hasSize(WORKER_COUNT - 1);
    assertThat(arrivalTimes).hasSizeBetween(PAIR_COUNT - 3 * WORKER_COUNT, PAIR_COUNT - 1);

    machines.getFirst().resume();
    simulation.runFor(INTERVAL.dividedBy(5));
    assertThat(arrivalTimes).hasSize(PAIR_COUNT);
  }

  private void startRouter(NodeId self) {
    Machine machine = machines.get(self.value());
    var ticks = new TickSchedule(INTERVAL.toNanos(), machine.getLoop().getNanoTime());
    var router =
        new PacketRouter(
            machine.getLoop(), machine.getNetwork(), self, relayMap, ticks, new TimeRecorder());
    List<Packet> packets =
        members.stream()
            .map(member -> relayMap.findPath(self, member.getNodeId(), /* isAlternate= */ false))
            .map(path -> new Packet(0, /* isReply= */ false, path, 0, Bytes.encodeUtf8("frame")))
            .toList();
    machine.getLoop().execute(router::startListening);
    machine
        .getLoop()
        .schedule(
            INTERVAL.minus(NETWORK_TIME.multipliedBy(2)),
            () ->
                machine
                    .getLoop()
                    .schedulePeriodically(INTERVAL, () -> router.routePackets(packets)));
  }

  private Member createMember(int id) {
    Address address = machines.get(id).getNetwork().getAddress();
    var incarnation = new Incarnation(new NodeId(id), 0);
    return new Member(
        new NodeDescriptor(
            incarnation, false, address, address, "", 0, "", 0, 0, /* isPreemptible= */ false),
        id,
        Member.Status.ACTIVE);
  }

  private final class TimeRecorder implements PacketRouter.Listener {
    @Override
    public void onPackets(List<Packet> packets) {
      packets.forEach(_ -> arrivalTimes.add(simulation.getElapsedTime()));
    }

    @Override
    public void onExchangeEnded() {
      exchangeEndTimes.add(simulation.getElapsedTime());
    }

    @Override
    public void onLinkClosed(NodeId neighbor) {}
  }
}
