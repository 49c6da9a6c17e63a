package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.storage.Bundle;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A state that grows by about 1 MB a second, over an object store that is slow, down or damaged.
 */
class ObjectStoreFaultTest {
  private static final int BLOB_BYTES = 20_000;

  private final Simulation simulation = new Simulation(Long.getLong("ebb.fuzzSeed", 1));
  private final SimulatedObjectStore store = simulation.getObjectStore();
  private final AppendWorkload workload = new AppendWorkload();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation, new ClusterConfig(1, false, 4, 3, true, 1 << 20), workload.createPipeline());
  private final SimulatedClient client = new SimulatedClient(cluster, workload);

  /** The size depends on the seed, since a batch is admitted whole. Its mean is about 44 MB. */
  @Test
  void slowStoreLimitsTheGrowthOfTheState() {
    LongSummaryStatistics stateBytes = measureStateBytes(/* seedCount= */ 12);

    // The store has taken 24 MB, merges included, and the client has offered 120 MB.
    assertThat(stateBytes.getMin()).isGreaterThanOrEqualTo(12_000_000);
    assertThat(stateBytes.getAverage()).isLessThanOrEqualTo(50_000_000);
    assertThat(stateBytes.getMax()).isLessThanOrEqualTo(60_000_000);
  }

  private LongSummaryStatistics measureStateBytes(int seedCount) {
    var stateBytes = new LongSummaryStatistics();
    for (int seed = 1; seed <= seedCount; seed++) {
      var run = new Simulation(seed);
      var appends = new AppendWorkload();
      var _ =
          new SimulatedClient(
              new SimulatedCluster(run, cluster.getConfig(), appends.createPipeline()), appends);
      run.getObjectStore().setUploadRate(200_000);
      run.runFor(Duration.ofSeconds(120));
      stateBytes.accept(appends.getStateBytes());
    }
    return stateBytes;
  }

  @Test
  void slowStoreThrottlesTheInputUntilItHasCaughtUp() {
    store.setUploadRate(200_000);

    simulation.runFor(Duration.ofSeconds(120));

    waitForReason("until the object store has caught up");
    store.setUploadRate(Double.POSITIVE_INFINITY);
    verifyCompletion(Duration.ofSeconds(60));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void outageDelaysNoLoadThatTheStoreHasSustained(boolean isStoreOutage) {
    simulation.runFor(Duration.ofSeconds(12));
    if (isStoreOutage) {
      store.setAvailable(false);
    } else {
      cluster.getLeader().stop(Machine::crash);
    }

    simulation.runFor(Duration.ofSeconds(90));

    verifyCompletion(Duration.ofSeconds(1));
  }

  @Test
  void outageDelaysNoSustainedLoadAfterItsTaskHasMoved() {
    simulation.runFor(Duration.ofSeconds(22));
    store.setHanging(true);
    simulation.runFor(Duration.ofSeconds(20));

    cluster.scale(4);
    simulation.runFor(Duration.ofSeconds(5));
    cluster.submit(new OperatorRequest.Drain(new NodeId(2), /* isCancelled= */ false));
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(cluster.readMetadata().getOwnerships().listLiveRoutes())
        .noneMatch(route -> route.owner().node().value() == 2);
    verifyCompletion(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, is corrupt in the object store",
    "true, false, the manifest does not match its checksum",
    "true, true, exceeds the size 0 of bundles/.+"
  })
  void statusNamesALostObjectUntilItIsRestored(
      boolean damagesManifests, boolean isTruncated, String expectedReason) throws IOException {
    simulation.runFor(Duration.ofSeconds(2));
    verifyCompletion(Duration.ofSeconds(1));
    simulation.runFor(Duration.ofSeconds(25));
    var originals = new TreeMap<String, byte[]>();
    for (String name : store.listObjects("")) {
      if (name.endsWith(".run") || name.startsWith(Bundle.PREFIX)) {
        originals.put(name, store.get(name));
        store.put(name, new byte[isTruncated ? 0 : store.get(name).length]);
      }
    }
    if (!damagesManifests) {
      restoreManifests(originals);
    }

    // Neither a standby nor a local file may replace the objects.
    for (SimulatedNode worker : cluster.listNodes(SimulatedNode::isWorker)) {
      worker.stop(Machine::crash);
      worker.getStateDisk().wipe();
      worker.start();
    }
    waitForReason(expectedReason);

    for (var original : originals.entrySet()) {
      store.put(original.getKey(), original.getValue());
    }
    client.setActiveKeyCount(Event.KEY_COUNT);
    cluster.waitForStatus("nothing waits", status -> status.isReady() && status.waits().isEmpty());
    verifyCompletion(Duration.ofSeconds(10));
  }

  private void restoreManifests(Map<String, byte[]> originals) throws IOException {
    for (Ownership record : cluster.readMetadata().getOwnerships().getRecords()) {
      ObjectRange range = ObjectRange.parseText(record.checkpoint()).orElseThrow();
      byte[] content = store.get(range.name());
      int start = (int) range.position();
      System.arraycopy(originals.get(range.name()), start, content, start, range.length());
      store.put(range.name(), content);
    }
  }

  private void waitForReason(String reason) {
    cluster.waitForStatus(
        reason, status -> status.waits().stream().anyMatch(wait -> wait.matches(".*" + reason)));
  }

  private void verifyCompletion(Duration timeout) {
    client.setActiveKeyCount(0);
    assertThat(cluster.tryWaitUntil(client::isComplete, timeout)).isTrue();
  }

  /** Stores a new blob for each event. */
  private static final class AppendWorkload implements Workload {
    private static final BlobState.Descriptor<Integer> BLOBS =
        new BlobState.Descriptor<>("blobs", Codecs.INT);

    private final int[] outputCounts = new int[Event.KEY_COUNT];

    @Override
    public void defineStages(Stream<Event> events) {
      events
          .keyBy(Event::key, KeyType.INT)
          .process("append", AppendWorkload::appendBlob, Message.CODEC)
          .sinkTo("results", message -> message);
    }

    @Override
    public void verifyOutput(String topic, Message message) {
      Event event = Event.fromMessage(message);
      assertThat(event.sequence()).isEqualTo(outputCounts[event.key()]++);
    }

    @Override
    public boolean isComplete(int[] sentCounts) {
      return Arrays.equals(outputCounts, sentCounts);
    }

    long getStateBytes() {
      return (long) Arrays.stream(outputCounts).sum() * BLOB_BYTES;
    }

    private static void appendBlob(Event event, KeyedContext<Integer, Message> context) {
      context.getState(BLOBS).put(event.sequence(), new byte[BLOB_BYTES]);
      context.emit(event.toMessage());
    }
  }
}
