package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.backup.Backup;
import dev.ebb.backup.Restore;
import dev.ebb.backup.RestoredStore;
import dev.ebb.backup.Transfers;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.cluster.SimulatedSourceCluster;
import dev.ebb.simulated.fault.Chooser;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.workload.DiamondWorkload;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulated.workload.TimerWorkload;
import dev.ebb.simulated.workload.UpgradeWorkload;
import dev.ebb.simulated.workload.WindowWorkload;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulated.workload.WriteHeavyWorkload;
import dev.ebb.simulation.Fuzzer;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.ownership.CutService;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Backs up a cluster under load, restores it, and checks all outputs of the new one from the start.
 */
class BackupTest {
  private static final List<Supplier<Workload>> WORKLOADS =
      List.of(
          HashChainWorkload::new,
          TimerWorkload::new,
          WindowWorkload::new,
          DiamondWorkload::new,
          WriteHeavyWorkload::new,
          UpgradeWorkload::new);

  @TempDir private Path directory;

  private final SimulatedObjectStore backup = new Simulation(0).getObjectStore();
  private Supplier<Workload> workloadFactory;
  private SimulatedCluster source;
  private SimulatedClient client;
  private int[] acknowledgedCounts;
  private Map<SimulatedClient.OutputOffset, Message> outputsBeforeBackup;

  /** Also writes each event to a topic as it arrives, which shows what a backup includes. */
  private record EchoWorkload(Workload workload, int[] eventCounts) implements Workload {
    EchoWorkload(Workload workload) {
      this(workload, new int[Event.KEY_COUNT]);
    }

    @Override
    public void defineStages(Stream<Event> events) {
      events.sinkTo("echo", Event::toMessage);
      workload.defineStages(events);
    }

    @Override
    public void verifyOutput(String topic, Message message) {
      if (topic.equals("echo")) {
        eventCounts[Event.fromMessage(message).key()]++;
      } else {
        workload.verifyOutput(topic, message);
      }
    }

    @Override
    public boolean isComplete(int[] sentCounts) {
      return Arrays.equals(sentCounts, eventCounts) && workload.isComplete(sentCounts);
    }
  }

  /** Stops a task before {@code workload}, at one event, while {@code isBroken} is true. */
  private record StoppingWorkload(Workload workload, BooleanSupplier isBroken) implements Workload {
    @Override
    public void defineStages(Stream<Event> events) {
      workload.defineStages(
          events
              .keyBy(Event::key, KeyType.INT)
              .<Event>process("route", (event, context) -> context.emit(event), Event.CODEC)
              .keyBy(event -> (long) event.key(), KeyType.LONG)
              .process(
                  "check",
                  (event, context) -> {
                    if (isBroken.getAsBoolean() && event.key() == 3 && event.sequence() == 10) {
                      throw new UnsatisfiedLinkError();
                    }
                    context.emit(event);
                  },
                  Event.CODEC));
    }

    @Override
    public void verifyOutput(String topic, Message message) {
      workload.verifyOutput(topic, message);
    }

    @Override
    public boolean isComplete(int[] sentCounts) {
      return workload.isComplete(sentCounts);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Fuzzer.scaleCount(3 * WORKLOADS.size()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void restoresExactlyDespiteMigrationsDeploysAndACrash(int seed) throws Exception {
    startSource(seed);
    RandomGenerator random = source.getLoop().getRandom();
    var chooser = new Chooser(source);
    var faults = new Faults(source);
    List<SimulatedNode> nodes = source.listNodes(_ -> true);
    faults.delayLinks(nodes, nodes, chooser.drawDuration(1, 30), Faults.UNTIL_REPAIRED);
    source.getSimulation().runFor(chooser.drawDuration(3000, 15_000));
    if (workloadFactory.get() instanceof UpgradeWorkload upgraded) {
      for (Duration delay : List.of(Duration.ZERO, chooser.drawDuration(3000, 6000))) {
        source
            .getLoop()
            .schedule(
                delay, () -> source.deployPipeline(version -> createVersion(upgraded, version)));
      }
      source.getSimulation().runFor(Duration.ofSeconds(3));
    }
    source.scale(random.nextInt(2, 5));
    source
        .getLoop()
        .schedule(
            chooser.drawDuration(1, 3000),
            () -> faults.crashNode(chooser.chooseNode(), chooser.drawDuration(50, 5000)));
    source.getSimulation().runFor(chooser.drawDuration(1, 1500));

    writeBackup(Duration.ofMillis(500));

    int shardCount = source.getConfig().shardCount();
    verifyRestore(
        seed,
        List.of(shardCount, random.nextInt(1, shardCount), shardCount + random.nextInt(1, 7))
            .get(seed / WORKLOADS.size() % 3));
  }

  @ParameterizedTest(name = "{0} more shards")
  @ValueSource(ints = {0, 2})
  void restoresTheSpillOfAStoppedTask(int addedShardCount) throws Exception {
    var isBroken = new AtomicBoolean(true);
    startSource(0, () -> new StoppingWorkload(new HashChainWorkload(), isBroken::get));
    source.waitForStatus(
        "a task has spilled 100 records",
        status ->
            status.waits().stream().anyMatch(wait -> wait.matches("(?s).* \\d{3} spilled.*")));
    writeBackup(Duration.ZERO);
    isBroken.set(false);

    verifyRestore(0, source.getConfig().shardCount() + addedShardCount);
  }

  @Test
  void defersDeletionsDuringASlowCopyAndOnlyThen() throws Exception {
    startSource(4);

    writeBackup(Duration.ofSeconds(40));

    // Three phases of copying, and thus no second attempt.
    assertThat(source.getSimulation().getElapsedTime()).isLessThan(Duration.ofSeconds(4 * 40));
    client.setActiveKeyCount(0);
    source.getSimulation().runFor(Duration.ofMinutes(1));
    assertThat(source.hasUnusedBundle()).isFalse();
    verifyRestore(4, 2);
  }

  /** The command is paused for longer than the workers defer deletions. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 4, 10})
  void restoresExactlyAfterACrashAndDeletionsDuringTheCopy(int seed) throws Exception {
    startSource(seed);
    var hasCrashed = new AtomicBoolean();

    writeBackup(
        transfer -> {
          transfer.run();
          if (hasCopiedRun() && !hasCrashed.getAndSet(true)) {
            new Faults(source)
                .crashNode(
                    source.listNodes(SimulatedNode::isWorker).getLast(), Duration.ofSeconds(3));
            source.getSimulation().runFor(Duration.ofSeconds(50));
          }
        });

    assertThat(hasCrashed).isTrue();
    verifyRestore(seed, source.getConfig().shardCount() + seed % 4);
  }

  @Test
  void failsWithoutAnIndexIfTheObjectStoreStaysDown() throws Exception {
    startSource(0);
    source.getSimulation().getObjectStore().setAvailable(false);

    assertThatThrownBy(() -> writeBackup(Duration.ZERO))
        .hasMessageStartingWith("the backup is incomplete: task-");

    assertThatThrownBy(() -> restoreBackup(new Simulation(0).getObjectStore(), 2))
        .hasMessageContaining("no complete backup");
    client.setActiveKeyCount(0);
    source.waitUntil("all outputs arrive", client::isComplete);
  }

  @Test
  void resumesTasksWhenTheCommandDiesAfterSuspendingThem() {
    startSource(0);
    new SimulatedSourceCluster(source)
        .runSteps(1, List.of(CutService.Step.LOCK, CutService.Step.SUSPEND));

    source.getSimulation().runFor(Duration.ofMillis(300));
    client.setActiveKeyCount(0);
    assertThat(client.isFullyAcknowledged()).isFalse();
    assertThat(source.tryWaitUntil(client::isComplete, Duration.ofSeconds(2))).isTrue();
  }

  @Test
  void renewalDoesNotExtendTheSuspension() {
    startSource(0);
    new SimulatedSourceCluster(source)
        .runSteps(1, List.of(CutService.Step.LOCK, CutService.Step.SUSPEND, CutService.Step.RENEW));

    client.setActiveKeyCount(0);
    assertThat(source.tryWaitUntil(client::isComplete, Duration.ofSeconds(2))).isTrue();
  }

  @Test
  void restoresNoBackupWithACorruptOrAbsentObject() throws Exception {
    startSource(1);
    writeBackup(Duration.ZERO);

    var names = new ArrayList<>(backup.listObjects(""));
    names.remove("owner"); // It is no part of the backup's content.
    for (String name : names) {
      byte[] original = backup.get(name);
      byte[] corrupt = original.clone();
      corrupt[source.getLoop().getRandom().nextInt(corrupt.length)]++;
      backup.put(name, corrupt);
      verifyRefusal(name);
      backup.delete(name);
      verifyRefusal(name);
      backup.put(name, original);
    }
  }

  private static Pipeline createVersion(UpgradeWorkload workload, int version) {
    var pipeline = new Pipeline();
    Stream<Event> events = Workload.readEvents(pipeline);
    events.sinkTo("echo", Event::toMessage);
    workload.defineVersion(events, version);
    return pipeline;
  }

  private void startSource(int seed) {
    startSource(seed, WORKLOADS.get(seed % WORKLOADS.size()));
  }

  private void startSource(int seed, Supplier<Workload> factory) {
    var simulation = new Simulation(seed);
    workloadFactory = factory;
    var workload = new EchoWorkload(workloadFactory.get());
    ClusterConfig config = ClusterConfig.draw(simulation.getRandom());
    // Without chaining, its unkeyed stage is a chain, and order holds only within a partition.
    while (workload.workload() instanceof UpgradeWorkload && !config.isChainingEnabled()) {
      config = ClusterConfig.draw(simulation.getRandom());
    }
    source = new SimulatedCluster(simulation, config, workload.createPipeline());
    client = new SimulatedClient(source, workload);
    simulation.runFor(Duration.ofSeconds(4));
  }

  private void writeBackup(Duration transferDelay) throws Exception {
    writeBackup(transfer -> source.getLoop().schedule(transferDelay, transfer));
  }

  private void writeBackup(Executor transferExecutor) throws Exception {
    acknowledgedCounts = client.countAcknowledgedEvents();
    outputsBeforeBackup = client.copyOutputs();
    var transfers = new Transfers(transferExecutor, directory);
    new Backup(
            new SimulatedSourceCluster(source),
            source.getSimulation().getObjectStore(),
            backup,
            transfers)
        .writeBackup();
  }

  private boolean hasCopiedRun() {
    try {
      return !backup.listObjects("tasks/").isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void restoreBackup(ObjectStore destination, int shardCount) throws IOException {
    var restore = new Restore(backup, destination, new Transfers(Runnable::run, directory));
    if (shardCount == source.getConfig().shardCount()) {
      restore.copyTasks(source.getLoop().getWallTimeMs());
    } else {
      restore.reshardTasks(
          source::loadPipeline,
          payload -> SimulatedNode.BATCH_CODEC.decode(new Decoder(payload)),
          shardCount,
          new Restore.Timing(source.getLoop().getWallTimeMs(), Duration.ofMinutes(1)));
    }
  }

  private void verifyRefusal(String damagedName) {
    for (int shardCount : List.of(source.getConfig().shardCount(), 2)) {
      ObjectStore destination = new Simulation(0).getObjectStore();
      assertThatThrownBy(() -> restoreBackup(destination, shardCount))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(damagedName);
      assertThat(destination)
          .satisfiesAnyOf(
              store -> assertThat(store.listObjects("")).isEmpty(),
              store ->
                  assertThatThrownBy(new RestoredStore(store)::findSeed)
                      .hasMessageContaining("unfinished restore"));
    }
  }

  private void verifyRestore(int seed, int shardCount) throws IOException {
    var simulation = new Simulation(seed);
    simulation.runFor(source.getSimulation().getElapsedTime());
    restoreBackup(simulation.getObjectStore(), shardCount);
    var workload = new EchoWorkload(workloadFactory.get());
    var cluster =
        new SimulatedCluster(
            simulation,
            source,
            new RestoredStore(simulation.getObjectStore()).findSeed().orElseThrow());
    var reader = new SimulatedClient(cluster, workload);
    reader.setActiveKeyCount(0);
    reader.allowRestoreJump();
    simulation.runFor(Duration.ofSeconds(2));

    int[] counts = workload.eventCounts().clone();
    for (int key = 0; key < Event.KEY_COUNT; key++) {
      assertThat(counts[key])
          .as("events of key %d", key)
          .isGreaterThanOrEqualTo(acknowledgedCounts[key]);
    }
    cluster.waitUntil(
        "the restored events have all their outputs", () -> workload.isComplete(counts));
    for (int round = 0; round < 3; round++) {
      sendNextEvents(cluster, counts, 100 + round);
    }
    cluster.waitUntil(
        "the further events have all their outputs", () -> workload.isComplete(counts));
    if (shardCount == source.getConfig().shardCount()) {
      assertThat(reader.copyOutputs()).containsAllEntriesOf(outputsBeforeBackup);
    } else {
      assertThat(reader.copyOutputs().keySet())
          .allMatch(output -> Discontinuity.hasSkipped(output.offset()));
    }
  }

  private static void sendNextEvents(SimulatedCluster cluster, int[] counts, long producerId) {
    List<Message> messages =
        IntStream.range(0, counts.length)
            .mapToObj(key -> new Event(key, counts[key]++, 0, 0).toMessage())
            .toList();
    var batch =
        new ProducerBatch(
            producerId,
            0,
            0,
            messages.size(),
            0,
            Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(messages)));
    var results = new ArrayList<ProduceResult>();
    cluster.waitUntil(
        "the batch is acknowledged",
        () -> {
          for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
            node.call(
                service -> service.produce(service.getTopics().getFirst(), 0, batch, results::add));
          }
          return results.stream().anyMatch(ProduceResult.Acknowledged.class::isInstance);
        });
  }
}
