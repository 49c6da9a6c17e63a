package dev.ebb.gateway.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.forwarding.Forwarder;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayedPartitionsTest {
  private static final Incarnation OWNER = new Incarnation(new NodeId(2), 1);
  private static final TopicDescriptor TOPIC = new TopicDescriptor("topic", false, 1);
  private static final Duration POLL_DURATION = Duration.ofMillis(1500);

  private final Simulation simulation = new Simulation(1);
  private final Machine proxy = simulation.addMachine("proxy");
  private final Machine owner = simulation.addMachine("owner");
  private final List<Object> suspectedPeers = new ArrayList<>();
  private final List<RpcMessage.Produce> writes = new ArrayList<>();
  private RelayedPartitions partitions;

  @BeforeEach
  void startNodes() {
    owner.getNetwork().listen(RpcMessage.PROTOCOL, owner.getLoop(), this::answerRequest);
    partitions = new RelayedPartitions(proxy.getLoop(), proxy.getNetwork(), createControlPlane());
  }

  @ParameterizedTest(name = "during a poll: {0}")
  @ValueSource(booleans = {false, true})
  void suspectsTheOwnerWhenTheLinkIsCut(boolean isPolling) {
    if (!isPolling) {
      simulation.partition(proxy, owner);
    }
    fetchRecords();
    simulation.runFor(Duration.ofMillis(100));
    simulation.partition(proxy, owner);
    simulation.runFor(Duration.ofMillis(500).plus(isPolling ? POLL_DURATION : Duration.ZERO));

    assertThat(suspectedPeers).containsExactly(OWNER);
  }

  @Test
  void suspectsNoOwnerOfAnIdlePartition() {
    fetchRecords();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(suspectedPeers).isEmpty();
  }

  @Test
  void namesItselfAsTheForwarderExceptForARedirectedProducer() {
    var batch = new ProducerBatch(1, 0, 0, 1, 0, Bytes.EMPTY);
    partitions.forwardBatch(OWNER.node(), TOPIC, 0, batch, _ -> {});
    partitions.produce(OWNER.node(), TOPIC, 0, batch, _ -> {});
    simulation.runFor(Duration.ofMillis(100));

    assertThat(writes)
        .extracting(RpcMessage.Produce::forwarder)
        .containsExactly(
            new Forwarder(proxy.getNetwork().getAddress(), Forwarder.Kind.KAFKA), null);
  }

  private void fetchRecords() {
    partitions.getOutputReader(OWNER.node()).fetch(TOPIC, 0, 0, 1024, _ -> {});
  }

  private void answerRequest(Connection<RpcMessage> connection, RpcMessage message) {
    RpcMessage.Body answer;
    if (message.body() instanceof RpcMessage.Produce write) {
      writes.add(write);
      answer = new RpcMessage.Produced(new ProduceResult.Acknowledged(0));
    } else {
      answer = new RpcMessage.Fetched(new FetchResult.Records(0, List.of(), 0, 0));
    }
    owner
        .getLoop()
        .schedule(
            message.body() instanceof RpcMessage.Poll ? POLL_DURATION : Duration.ZERO,
            () -> connection.send(new RpcMessage(message.requestId(), answer)));
  }

  private ControlPlane createControlPlane() {
    Address address = owner.getNetwork().getAddress();
    var descriptor =
        new NodeDescriptor(
            OWNER, false, address, address, "", 0, "", 0, 0, /* isPreemptible= */ false);
    return (ControlPlane)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ControlPlane.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getMember" -> new Member(descriptor, 1, Member.Status.ACTIVE);
                  case "suspectPeer" -> suspectedPeers.add(arguments[0]);
                  case "addListener" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
