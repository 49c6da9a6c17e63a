package dev.ebb.simulated;

import static dev.ebb.worker.WorkerEnvironment.MAX_CHECKPOINT_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulation.Fuzzer;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.simulation.Transmission;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Mutates the messages that a cluster has sent. Each must fail to decode, or leave its receiver
 * running. Outputs are not checked: without authentication, a plausible forgery can change them.
 */
class MessageFuzzTest {
  private static final int MAX_SAMPLE_BYTES = 4096;
  private static final int MAX_SAMPLES_PER_TYPE = 50;

  private record Sample(Protocol<Object> protocol, Transmission transmission, byte[] encoded) {}

  private final Fuzzer fuzzer = new Fuzzer();
  private final RandomGenerator random = fuzzer.getRandom();
  private final Simulation simulation = new Simulation(random.nextLong());
  private final Map<String, List<Sample>> samplesByType = new TreeMap<>();
  private SimulatedCluster cluster;

  @BeforeEach
  void recordMessagesOfMigrationAndFailover() {
    Cancellable recording = simulation.observeMessages(this::recordMessage);
    cluster =
        new Scenario(
                simulation,
                new ClusterConfig(1, false, 4, 3, true, 128 << 10),
                new UncheckedWorkload())
            .getCluster();
    // A migration reads state files from its source only after the first checkpoint.
    simulation.runFor(MAX_CHECKPOINT_INTERVAL.plusSeconds(5));
    cluster.scale(4);
    simulation.runFor(Duration.ofSeconds(5));
    SimulatedNode crashed = cluster.listNodes(SimulatedNode::isWorker).getFirst();
    crashed.stop(Machine::crash);
    crashed.start();
    simulation.runFor(Duration.ofSeconds(5));
    recording.cancel();
    assertThat(samplesByType.values().stream().map(samples -> samples.getFirst().protocol().name()))
        .contains("control", "handoff", "log-append", "log-recovery", "standby", "state");
  }

  @Test
  void codecsThrowOnlyDecodingException() {
    for (List<Sample> samples : samplesByType.values()) {
      for (int count = 0; count < Fuzzer.scaleCount(1000); count++) {
        Sample sample = choose(samples);
        Codec<Object> codec = sample.protocol().codec();
        mutateMessage(sample)
            .map(codec::toByteArray)
            .ifPresent(
                encoded ->
                    assertThat(codec.toByteArray(codec.fromByteArray(encoded))).isEqualTo(encoded));
      }
    }
  }

  @Test
  void nodesSurviveMutatedMessages() {
    List<List<Sample>> types =
        samplesByType.entrySet().stream()
            .filter(entry -> !entry.getKey().endsWith("Submit"))
            .map(Map.Entry::getValue)
            .toList();
    Network network = simulation.addMachine("fuzzer").getNetwork();
    for (int count = 0; count < Fuzzer.scaleCount(6000); count++) {
      Sample sample = choose(choose(types));
      mutateMessage(sample).ifPresent(message -> sendMessage(network, sample, message));
      simulation.runFor(Duration.ofMillis(2));
    }

    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
  }

  /** An exception would stop every coordinator, and again at each replay of the Raft log. */
  @Test
  void stateMachineSurvivesMutatedCommands() {
    List<Sample> samples = samplesByType.get(ControlMessage.Submit.class.getName());
    for (int round = 0; round < Fuzzer.scaleCount(50); round++) {
      ClusterState state = cluster.readMetadata();
      for (int count = 0; count < 200; count++) {
        if (mutateMessage(choose(samples)).orElse(null) instanceof ControlMessage.Submit submit) {
          state.apply(submit.command());
        }
      }
    }
  }

  private void sendMessage(Network network, Sample sample, Object message) {
    Address target = new Address(sample.transmission().targetHost(), network.getAddress().port());
    Connection<Object> connection =
        network.connect(target, sample.protocol(), cluster.getLoop(), (_, _) -> {});
    if (message instanceof ControlMessage) {
      Member member = choose(List.copyOf(cluster.readMetadata().getMembership().getMembers()));
      connection.send(new ControlMessage.Subscribe(member.getIncarnation(), null));
    }
    connection.send(message);
    cluster.getLoop().schedule(Duration.ofMillis(100), connection::close);
  }

  private Optional<Object> mutateMessage(Sample sample) {
    try {
      return Optional.of(sample.protocol().codec().fromByteArray(fuzzer.mutate(sample.encoded())));
    } catch (DecodingException _) {
      return Optional.empty();
    }
  }

  /** Keeps the latest samples, which name the present incarnations. */
  private void recordMessage(Transmission transmission) {
    Class<?> type = transmission.message().getClass();
    Protocol<Object> protocol = findProtocol(type.getEnclosingClass());
    byte[] encoded = protocol.codec().toByteArray(transmission.message());
    if (encoded.length <= MAX_SAMPLE_BYTES) {
      List<Sample> samples = samplesByType.computeIfAbsent(type.getName(), _ -> new ArrayList<>());
      samples.add(new Sample(protocol, transmission, encoded));
      if (samples.size() > MAX_SAMPLES_PER_TYPE) {
        samples.removeFirst();
      }
    }
  }

  private <T> T choose(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  @SuppressWarnings("unchecked") // Each message interface declares the protocol of its own type.
  private static Protocol<Object> findProtocol(Class<?> messageInterface) {
    try {
      Field field = messageInterface.getField("PROTOCOL");
      field.setAccessible(true);
      return (Protocol<Object>) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(messageInterface + " declares no PROTOCOL", e);
    }
  }

  private static final class UncheckedWorkload implements Workload {
    @Override
    public void defineStages(Stream<Event> events) {
      new HashChainWorkload().defineStages(events);
    }

    @Override
    public void verifyOutput(String topic, Message message) {}

    @Override
    public boolean isComplete(int[] sentCounts) {
      return true;
    }
  }
}
