package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.OperatorRequest.AcceptLoss;
import dev.ebb.coordinator.OperatorRequest.ResumeTask;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks that cannot recover by themselves wait, and are exact again once an operator decides. */
class OperatorRequestTest {
  private static final ClusterConfig CONFIG = new ClusterConfig(1, false, 3, 4, true, 1 << 20);
  private static final List<String> TOPICS = List.of("upstream", "downstream");

  private Simulation simulation;
  private SimulatedCluster cluster;
  private NumberClient client;
  private Predicate<Long> impureFilter = _ -> true;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void resumesAfterAReplayThatGaveFewerOutputs(long seed) {
    startCluster(seed);
    assertThatThrownBy(
            () -> cluster.submit(new ResumeTask("task-0-0", RecoveryOverride.DIVERGENCE)))
        .hasMessageContaining("task-0-0 is not stopped");
    // The replay's sequence numbers and offsets end below those that their receivers have seen.
    long restartNumber = client.getNextNumber();
    impureFilter = number -> number >= restartNumber;
    restartWorkers(_ -> {});

    List<String> tasks = waitForNames("(task-[-\\d]+) on .*stage 'impure'");
    assertThatThrownBy(
            () -> cluster.submit(new ResumeTask(tasks.getFirst(), RecoveryOverride.NONE)))
        .hasMessageContaining("only if its divergence or loss is accepted");
    tasks.forEach(task -> cluster.submit(new ResumeTask(task, RecoveryOverride.DIVERGENCE)));

    verifyNewNumbersArriveOnce();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void recoversFromLogsThatCannotBeSealed(long seed) {
    startCluster(seed);
    restartWorkers(node -> node.getLogDisk().wipe());

    waitForNames("cannot seal the log of ([-\\w]+)").forEach(this::acceptLoss);

    verifyNewNumbersArriveOnce();
  }

  @Test
  void recoversFromSealedLogsThatCannotBeRead() {
    startCluster(1);
    simulation.getObjectStore().setAvailable(false);
    restartWorkers(_ -> {});
    waitForNames("cannot read (bundles/.*): the object store is unavailable");
    restartWorkers(node -> node.getLogDisk().wipe());
    simulation.getObjectStore().setAvailable(true);

    // The waiver for the second log also covers the first, which is sealed.
    waitForNames("cannot seal the log of ([-\\w]+)").forEach(this::acceptLoss);

    verifyNewNumbersArriveOnce();
  }

  @Test
  void continuesARecoveryThatWaitsForAnUnreadableEntry() throws IOException {
    startCluster(1);
    simulation.getObjectStore().setAvailable(false);
    var sealedFiles = new LinkedHashMap<Disk, List<String>>();
    restartWorkers(node -> sealedFiles.put(node.getLogDisk(), node.getLogDisk().listFiles()));
    waitForNames("cannot read (bundles/.*): the object store is unavailable");
    for (var entry : sealedFiles.entrySet()) {
      overwriteFiles(entry.getKey(), entry.getValue());
    }
    simulation.getObjectStore().setAvailable(true);

    waitForNames("cannot read entry \\d+ of the log of ([-\\w]+)").forEach(this::acceptLoss);

    verifyNewNumbersArriveOnce();
  }

  @Test
  void refusesALossThatNothingWaitsFor() {
    startCluster(1);
    String log = cluster.readMetadata().listLogs().getFirst().writer().toString();
    assertThatThrownBy(() -> acceptLoss(log)).hasMessageContaining("nothing waits for the log");
    assertThatThrownBy(() -> acceptLoss("node-9")).hasMessageContaining("no log is named 'node-9'");
  }

  @Test
  void stopsATaskThatCrashesItsWorkerTwiceAndResumesItWithoutLoss() {
    startCluster(1);
    var crashes = new ArrayList<RuntimeException>();
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.getMachine()
          .setFailureHandler(
              failure -> {
                crashes.add(failure);
                node.stop(Machine::kill);
                cluster.getLoop().schedule(Duration.ofSeconds(1), node::start);
              });
    }
    long fatalNumber = client.getNextNumber() + 10;
    client.retryUntilAcknowledged(fatalNumber);
    impureFilter =
        number -> {
          if (number == fatalNumber) {
            throw new OutOfMemoryError();
          }
          return true;
        };

    List<String> tasks = waitForNames("(task-[-\\d]+) on .*stage 'impure'.*OutOfMemory");
    assertThat(crashes).hasSize(2).allMatch(crash -> crash.getCause() instanceof OutOfMemoryError);
    ClusterStatus.Tasks counts = cluster.findStatus().orElseThrow().tasks();
    assertThat(counts.running()).isEqualTo(counts.total() - 1);

    impureFilter = _ -> true;
    cluster.submit(new ResumeTask(tasks.getFirst(), RecoveryOverride.NONE));
    verifyNewNumbersArriveOnce();
    assertThat(client.listReceived("downstream", 0))
        .doesNotHaveDuplicates()
        .contains(fatalNumber)
        .containsAll(client.acknowledged);
  }

  /** Runs until each task has a checkpoint, and inputs after it. */
  private void startCluster(long seed) {
    var pipeline = new Pipeline();
    var numbers =
        pipeline
            .readFrom("numbers")
            .map("parse", NumberClient::toNumber, Codecs.LONG)
            .keyBy(number -> number, KeyType.LONG)
            .filter("impure", number -> impureFilter.test(number));
    numbers.sinkTo("upstream", NumberClient::toMessage);
    numbers
        .keyBy(number -> number / 3, KeyType.LONG)
        .map("forward", number -> number, Codecs.LONG)
        .sinkTo("downstream", NumberClient::toMessage);
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, CONFIG, pipeline);
    client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void restartWorkers(Consumer<SimulatedNode> damage) {
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.stop(Machine::crash);
      damage.accept(node);
      node.start();
    }
  }

  private static void overwriteFiles(Disk disk, List<String> names) throws IOException {
    for (String name : names) {
      try (DiskFile file = disk.open(name)) {
        file.write(ByteBuffer.allocate((int) file.getSize()), 0);
      }
    }
  }

  private void acceptLoss(String log) {
    cluster.submit(new AcceptLoss(log));
  }

  /** Lets the cluster settle, and returns the first group of each wait that matches. */
  private List<String> waitForNames(String regex) {
    simulation.runFor(Duration.ofSeconds(15));
    List<String> waits = cluster.findStatus().orElseThrow().waits();
    List<String> names =
        waits.stream()
            .flatMap(wait -> Pattern.compile(regex).matcher(wait).results())
            .map(match -> match.group(1))
            .distinct()
            .toList();
    assertThat(names).as("the waits %s", waits).isNotEmpty();
    return names;
  }

  /** Also restarts the workers, since what was accepted must not have to be accepted again. */
  private void verifyNewNumbersArriveOnce() {
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    long firstNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(3));
    List<Long> acknowledged = List.copyOf(client.acknowledged.tailSet(firstNumber));
    assertThat(acknowledged).hasSizeGreaterThan(100);
    client.stopProducing();
    restartWorkers(_ -> {});
    simulation.runFor(Duration.ofSeconds(3));
    cluster.waitForStatus("all tasks run again", ClusterStatus::isReady);
    simulation.runFor(Duration.ofSeconds(2));
    for (String topic : TOPICS) {
      assertThat(client.listReceived(topic, firstNumber))
          .doesNotHaveDuplicates()
          .containsAll(acknowledged);
    }
  }
}
