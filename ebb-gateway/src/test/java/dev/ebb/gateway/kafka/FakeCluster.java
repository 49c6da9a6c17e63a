package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.gateway.handler.RemotePartitions;
import dev.ebb.worker.topic.ClientObserver;
import dev.ebb.worker.topic.Detours;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.InputSchedule;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.Broker;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gateways on loopback, over in-memory partitions. Each partition of the output topic serves what
 * was written to the same partition of the input topic. Node 0 leads all at first.
 */
public final class FakeCluster implements AfterEachCallback {
  static final int PARTITION_COUNT = 4;
  static final int MAX_CONNECTIONS = 200;
  public static final String INPUT = "input";
  static final String OUTPUT = "output";

  final List<String> refusals = new CopyOnWriteArrayList<>();
  final List<Referral> referrals = new CopyOnWriteArrayList<>();
  volatile Consumer<ClientObserver.Path> trafficListener = _ -> {};
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final NettyEventLoop loop = new NettyEventLoop("fake-cluster", failures::add);
  private final List<KafkaGateway> gateways = new ArrayList<>();
  private final List<Broker> brokers = new ArrayList<>();
  private final List<FakePartition> partitions = new ArrayList<>();
  private final Map<Integer, Worker> workers = new HashMap<>();
  private final FakeCatalog catalog = new FakeCatalog();
  private final AtomicLong discardedCount = new AtomicLong();
  private long nextProducerId;
  private boolean isIsolated;
  private volatile boolean isSaturated;
  private int silentNode = -1;
  private Detours detours = Detours.NONE;

  FakeCluster() {
    this(2, PARTITION_COUNT);
  }

  FakeCluster(int nodeCount, int partitionCount) {
    for (int node = 0; node < nodeCount; node++) {
      gateways.add(new KafkaGateway(loop, "127.0.0.1", 0, NodeCredentials.NONE, MAX_CONNECTIONS));
      brokers.add(new Broker(new NodeId(node), new Address("127.0.0.1", getPort(node)), false));
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      partitions.add(new FakePartition(loop, node -> gateways.get(node).getBatchDecoder()));
    }
    for (int node = 0; node < nodeCount; node++) {
      restartWorker(node);
    }
  }

  int getPort(int node) {
    return gateways.get(node).getPort();
  }

  void updateCatalog(Consumer<FakeCatalog> action) {
    runOnLoop(() -> action.accept(catalog));
  }

  void setIsolated(boolean isIsolated) {
    runOnLoop(() -> this.isIsolated = isIsolated);
  }

  void setDetours(Referral... unfollowed) {
    runOnLoop(() -> detours = new Detours(Set.of(unfollowed)));
  }

  /** Closes the node's Kafka port, although it keeps its partitions. */
  void disconnectClients(int node) {
    runOnLoop(gateways.get(node)::close);
  }

  void setSilentNode(int node) {
    runOnLoop(() -> silentNode = node);
  }

  /** Has the gateways check their timeouts as often as they would in {@code duration}. */
  void advanceTimeouts(Duration duration) {
    for (long count = duration.dividedBy(ConnectionTimeouts.CHECK_INTERVAL); count > 0; count--) {
      runOnLoop(() -> gateways.forEach(KafkaGateway::checkTimeouts));
    }
  }

  void restartWorker(int node) {
    runOnLoop(
        () -> {
          workers.put(node, new Worker(node));
          gateways.get(node).serve(workers.get(node), new NodeId(node), new OtherWorkers());
        });
  }

  /** Restarts a worker, whose earlier incarnation writes to its own partitions no more. */
  void crashWorker(int node) {
    runOnLoop(() -> workers.get(node).hasCrashed = true);
    restartWorker(node);
  }

  CompletableFuture<Void> awaitOneWayRequests(int node) {
    return gateways.get(node).awaitOneWayRequests();
  }

  /** Runs {@code action} after the loop's current poll, and before its timers. */
  void runAfterPoll(Runnable action) {
    loop.execute(action);
  }

  long getDiscardedCount() {
    return discardedCount.get();
  }

  void startDrain(int node) {
    runOnLoop(
        () -> brokers.set(node, new Broker(new NodeId(node), brokers.get(node).address(), true)));
  }

  /** Closes the node's gateway, and moves all partitions to the other node. */
  void removeWorker(int node) {
    runOnLoop(
        () -> {
          gateways.get(node).close();
          brokers.removeIf(broker -> broker.node().value() == node);
          partitions.forEach(partition -> partition.resumeOn(1 - node));
        });
  }

  /** Starts a migration to the other node, with a pause in which neither serves the partition. */
  void migratePartition(int index, Duration pause) {
    updatePartition(
        index,
        partition -> {
          partition.pause();
          loop.schedule(pause, () -> partition.resumeOn(1 - partition.leaderNode));
        });
  }

  void updatePartition(int index, Consumer<FakePartition> action) {
    runOnLoop(() -> action.accept(partitions.get(index)));
  }

  <T> T queryPartition(int index, Function<FakePartition, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(partitions.get(index)), loop).join();
  }

  /** Appends records whose timestamps are 1000 times their offsets. */
  void appendValues(int index, List<String> values) {
    updatePartition(
        index,
        partition -> {
          for (String value : values) {
            long timestampMs = 1000L * partition.messages.size();
            partition.append(
                List.of(new Message(null, Bytes.encodeUtf8(value), List.of(), timestampMs)));
          }
        });
  }

  List<String> getValues(int index) {
    return queryPartition(
        index,
        partition ->
            partition.messages.stream().map(message -> message.value().decodeUtf8()).toList());
  }

  KafkaProducer<String, String> createProducer(Map<String, ?> settings) {
    return new KafkaProducer<>(
        addDefaults(settings), new StringSerializer(), new StringSerializer());
  }

  KafkaConsumer<String, String> createConsumer(Map<String, ?> settings) {
    var config = addDefaults(settings);
    config.putIfAbsent("auto.offset.reset", "none");
    config.putIfAbsent("fetch.max.wait.ms", 50); // Closing a consumer waits for its long poll.
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  @Override
  public void afterEach(ExtensionContext context) {
    runOnLoop(() -> gateways.forEach(KafkaGateway::close));
    loop.close();
    assertThat(failures).isEmpty();
  }

  private Map<String, Object> addDefaults(Map<String, ?> settings) {
    var config = new HashMap<String, Object>(settings);
    config.putIfAbsent("bootstrap.servers", "127.0.0.1:" + getPort(0));
    config.putIfAbsent("retry.backoff.ms", 10);
    return config;
  }

  private void runOnLoop(Runnable action) {
    CompletableFuture.runAsync(action, loop).join();
  }

  private final class OtherWorkers implements RemotePartitions {
    @Override
    public void produce(
        NodeId worker,
        TopicDescriptor topic,
        int index,
        ProducerBatch batch,
        Consumer<ProduceResult> callback) {
      loop.execute(() -> partitions.get(index).produce(worker.value(), batch, callback));
    }

    @Override
    public OutputReader getOutputReader(NodeId worker) {
      return new Worker(worker.value());
    }
  }

  void saturateWorkers() {
    isSaturated = true;
  }

  private final class Worker implements TopicService {
    private final int node;
    private boolean hasCrashed;

    Worker(int node) {
      this.node = node;
    }

    @Override
    public ClientObserver getClientObserver() {
      return new ClientObserver() {
        @Override
        public void onBytesReceived(Path path) {
          trafficListener.accept(path);
        }

        @Override
        public void onReferral(Referral referral) {
          referrals.add(referral);
        }

        @Override
        public void onConnectionsRefused(String description) {
          refusals.add(description);
        }
      };
    }

    @Override
    public boolean isSaturated() {
      return isSaturated;
    }

    @Override
    public boolean isIsolated() {
      return isIsolated;
    }

    @Override
    public boolean isDraining() {
      return brokers.stream()
          .anyMatch(broker -> broker.node().value() == node && broker.isDraining());
    }

    @Override
    public void countDiscardedRecords(int recordCount) {
      discardedCount.addAndGet(recordCount);
    }

    @Override
    public String getClusterId() {
      return "test-cluster";
    }

    @Override
    public List<TopicDescriptor> getTopics() {
      return List.of(
          new TopicDescriptor(INPUT, true, partitions.size()),
          new TopicDescriptor(OUTPUT, false, partitions.size()));
    }

    @Override
    public CatalogClient getCatalog() {
      return catalog;
    }

    @Override
    public TopicSettings findSettings(String topic) {
      return TopicSettings.find(topic, catalog.listTopicSettings().join());
    }

    @Override
    public List<Broker> getBrokers() {
      return brokers;
    }

    @Override
    public Detours getDetours() {
      return detours;
    }

    @Override
    public boolean isSilent(NodeId worker) {
      return worker.value() == silentNode;
    }

    @Override
    public void addLeadershipListener(Runnable listener) {
      partitions.forEach(partition -> partition.leadershipListeners.add(listener));
    }

    @Override
    public InputSchedule getInputSchedule() {
      return InputSchedule.UNTIMED;
    }

    @Override
    public Leader getLeader(TopicDescriptor topic, int index) {
      partitions.get(index).leaderLookupCount++;
      FakePartition partition = partitions.get(index);
      return brokers.stream()
          .filter(broker -> broker.node().value() == partition.leaderNode)
          .map(broker -> new Leader(broker, partition.leaderEpoch))
          .findAny()
          .orElse(null);
    }

    @Override
    public boolean hasIngressChains() {
      return false;
    }

    @Override
    public boolean isRecovering(TopicDescriptor topic, int index) {
      return partitions.get(index).isRecovering;
    }

    @Override
    public boolean mayHaveLostBatches(TopicDescriptor topic, int index) {
      return partitions.get(index).isRestored;
    }

    @Override
    public long allocateProducerId() {
      return nextProducerId++;
    }

    @Override
    public void produce(
        TopicDescriptor topic, int index, ProducerBatch batch, Consumer<ProduceResult> callback) {
      if (!hasCrashed) {
        partitions.get(index).produce(node, batch, callback);
      }
    }

    @Override
    public void fetch(
        TopicDescriptor topic,
        int index,
        long offset,
        int maxBytes,
        Consumer<FetchResult> callback) {
      FetchResult result = partitions.get(index).fetch(node, offset, maxBytes);
      if (index % 2 == 0) { // The contract allows both.
        callback.accept(result);
      } else {
        loop.schedule(Duration.ofMillis(1), () -> callback.accept(result));
      }
    }

    @Override
    public void findOffset(
        TopicDescriptor topic, int index, long timestampMs, Consumer<FetchResult> callback) {
      callback.accept(partitions.get(index).findOffset(node, timestampMs));
    }

    @Override
    public Cancellable watchPartition(TopicDescriptor topic, int index, Runnable callback) {
      List<Runnable> watchers = partitions.get(index).watchers;
      watchers.add(callback);
      return () -> watchers.remove(callback);
    }
  }
}
