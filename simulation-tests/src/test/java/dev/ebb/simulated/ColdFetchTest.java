package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.TopicService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Fetches of records that only the object store has. */
class ColdFetchTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void fetchEndsDuringAStoreOutageAndItsRetrySucceedsAfterwards() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .sinkTo("output", message -> new Message(Bytes.wrap(new byte[8 << 10]), message.value()));
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, 4, true, 1 << 20), pipeline);
    var client = new NumberClient(cluster);
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    // A low disk evicts the uploaded runs.
    workers.forEach(node -> node.getMachine().getDisk("state").setCapacityBytes(400 << 20));
    simulation.runFor(Duration.ofSeconds(40));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(20));

    simulation.getObjectStore().setAvailable(false);
    assertThat(fetchFirstRecords(workers))
        .hasSameSizeAs(workers)
        .containsOnly(new FetchResult.NotLeader());

    simulation.getObjectStore().setAvailable(true);
    assertThat(fetchFirstRecords(workers)).hasAtLeastOneElementOfType(FetchResult.Records.class);
  }

  private List<FetchResult> fetchFirstRecords(List<SimulatedNode> workers) {
    var results = new ArrayList<FetchResult>();
    var topic = new TopicService.TopicDescriptor("output", false, 4);
    workers.forEach(node -> node.call(service -> service.fetch(topic, 0, 0, 1, results::add)));
    simulation.runFor(Duration.ofSeconds(30));
    return results;
  }
}
