package dev.ebb.gateway.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.Broker;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ProducerRedirectsTest {
  private static final TopicDescriptor TOPIC = new TopicDescriptor("input", true, 1);
  private static final Leader LEADER =
      new Leader(new Broker(new NodeId(2), new Address("leader", 9092), false), 1);
  private static final ProduceResult REDIRECT = new ProduceResult.NotLeader();
  private static final ProduceResult ACKNOWLEDGEMENT = new ProduceResult.Acknowledged(7);

  private final Simulation simulation = new Simulation(1);
  private final FakeLeader leader = new FakeLeader();
  private final ProducerRedirects redirects =
      new ProducerRedirects(simulation.addMachine("worker").getLoop(), leader);

  @Test
  void redirectsConnectionsInGrowingStepsAndForwardsAllBatches() {
    assertThat(sendBatches(1, 2, 3, 1))
        .containsExactly(REDIRECT, ACKNOWLEDGEMENT, ACKNOWLEDGEMENT, REDIRECT);

    simulation.runFor(Duration.ofMillis(100));
    assertThat(sendBatches(1, 2, 3, 4, 5))
        .containsExactly(REDIRECT, REDIRECT, REDIRECT, REDIRECT, ACKNOWLEDGEMENT);
    assertThat(leader.batches).hasSize(9);

    simulation.runFor(Duration.ofMillis(100));
    assertThat(sendBatches(LongStream.rangeClosed(1, 20).toArray()))
        .filteredOn(REDIRECT::equals)
        .hasSize(16);

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(sendBatches(LongStream.range(0, 100).toArray())).containsOnly(REDIRECT);
  }

  @Test
  void acknowledgesNothingAfterAnErrorOfTheLeader() {
    leader.result = new ProduceResult.Refused();
    assertThat(sendBatches(1, 2)).containsOnly(REDIRECT);

    leader.result = ACKNOWLEDGEMENT;
    assertThat(sendBatches(2, 3)).containsOnly(REDIRECT);
  }

  @Test
  void redirectsIfTheLeaderIsSilent() {
    leader.isSilent = true;
    List<ProduceResult> results = sendBatches(1, 2);
    assertThat(results).containsExactly(REDIRECT);

    simulation.runFor(Duration.ofMillis(250));
    assertThat(results).containsExactly(REDIRECT, REDIRECT);
  }

  @Test
  void givesEachRedirectedBatchASessionOfItsOwn() {
    assertThat(sendBatches(1, 1, 1)).containsOnly(REDIRECT);
    assertThat(leader.batches).extracting(ProducerBatch::sessionId).doesNotHaveDuplicates();
  }

  @Test
  void doesNotForwardABatchWhoseRetryWouldBeStoredAgain() {
    var results = new ArrayList<ProduceResult>();
    redirects.answerBatch(
        TOPIC, 0, LEADER, createBatch(ProducerBatch.NO_PRODUCER_ID, 1), results::add);

    assertThat(results).containsExactly(REDIRECT);
    assertThat(leader.batches).isEmpty();
  }

  private List<ProduceResult> sendBatches(long... connectionIds) {
    var results = new ArrayList<ProduceResult>();
    for (long id : connectionIds) {
      redirects.answerBatch(TOPIC, 0, LEADER, createBatch(id, id), results::add);
      simulation.runFor(Duration.ofMillis(1));
    }
    return results;
  }

  private static ProducerBatch createBatch(long producerId, long sessionId) {
    var batch = new ProducerBatch(producerId, 0, 0, 1, 0, Bytes.EMPTY);
    return batch.withSession(sessionId, batch.lastRecord());
  }

  private static final class FakeLeader implements RemotePartitions {
    final List<ProducerBatch> batches = new ArrayList<>();
    ProduceResult result = ACKNOWLEDGEMENT;
    boolean isSilent;

    @Override
    public void produce(
        NodeId worker,
        TopicDescriptor topic,
        int partition,
        ProducerBatch batch,
        Consumer<ProduceResult> callback) {
      batches.add(batch);
      if (!isSilent) {
        callback.accept(result);
      }
    }

    @Override
    public OutputReader getOutputReader(NodeId worker) {
      throw new UnsupportedOperationException();
    }
  }
}
