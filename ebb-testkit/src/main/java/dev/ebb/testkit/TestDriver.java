package dev.ebb.testkit;

import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.call.StageFailedError;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.runtime.graph.Chain;
import dev.ebb.runtime.graph.CodecValidator;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.RecordingParameters;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pipeline through the production operators, in the calling thread and on a clock that the
 * test controls. {@link #close} replays the test as a recovery would, so use try-with-resources.
 */
public final class TestDriver implements AutoCloseable {
  /** The settings of a driver. */
  public static final class Builder {
    private final BiConsumer<Pipeline, Parameters> definition;
    private final Map<String, String> parameters = new TreeMap<>();
    private int shardCount = 1;
    private @Nullable Long interleavingSeed;

    /** Later than real event times, because a watermark never passes the task's time. */
    private Instant startTime = Instant.parse("2100-01-01T00:00:00Z");

    private Builder(BiConsumer<Pipeline, Parameters> definition) {
      this.definition = definition;
    }

    /** Sets what {@code --param name=value} would. */
    public Builder setParameter(String name, String value) {
      parameters.put(name, value);
      return this;
    }

    /** Sets the number of partitions of each input topic. The default is 1. */
    public Builder setShardCount(int count) {
      shardCount = count;
      return this;
    }

    /**
     * Delivers the records between tasks in a random order that {@code seed} determines, as a
     * cluster may: only those from one task to one other keep their order. Use several shards.
     */
    public Builder setInterleavingSeed(long seed) {
      interleavingSeed = seed;
      return this;
    }

    public Builder setStartTime(Instant time) {
      startTime = time;
      return this;
    }

    /** Defines and validates the pipeline, as a deployment does. */
    public TestDriver start() {
      return new TestDriver(this);
    }
  }

  private final BiConsumer<Pipeline, Parameters> definition;
  private final Map<String, String> parameterValues;
  private final int shardCount;
  private final Topology topology;
  private final Map<String, List<TestCluster.OutputRecord>> outputs = new TreeMap<>();
  private final TestCluster cluster;
  private long nextSourceId;
  private boolean hasFailed;

  private TestDriver(Builder builder) {
    definition = builder.definition;
    parameterValues = Map.copyOf(builder.parameters);
    shardCount = builder.shardCount;
    List<Stage> stages = defineStages();
    CodecValidator.validateStages(stages);
    topology =
        Topology.createFirst(
            new CheckedStages(stages, /* forwardsCopies= */ false).wrapStages(),
            /* isChainingEnabled= */ true,
            shardCount);
    outputs.put(Pipeline.DEAD_LETTER_TOPIC, new ArrayList<>());
    topology.graph().getEdges().stream()
        .map(Edge::target)
        .filter(Stage::isTopic)
        .forEach(sink -> outputs.put(sink.name(), new ArrayList<>()));
    cluster =
        new TestCluster(
            topology,
            builder.startTime.toEpochMilli(),
            new TestChannels(
                builder.interleavingSeed == null
                    ? null
                    : new SplittableRandom(builder.interleavingSeed)),
            (topic, output) -> getOutputQueue(topic).add(output));
    advanceTime(Duration.ZERO);
  }

  /** Starts a driver with the default settings. {@code factory} must return new instances. */
  public static TestDriver start(Supplier<PipelineDefinition> factory) {
    return configure(factory).start();
  }

  /** Starts a driver for the stages that {@code definition} adds, without parameters. */
  public static TestDriver startStages(Consumer<Pipeline> definition) {
    return configureStages(definition).start();
  }

  public static Builder configure(Supplier<PipelineDefinition> factory) {
    return new Builder((pipeline, parameters) -> factory.get().define(pipeline, parameters));
  }

  public static Builder configureStages(Consumer<Pipeline> definition) {
    return new Builder((pipeline, _) -> definition.accept(pipeline));
  }

  /** Sends a message without a key, whose value is {@code text} in UTF-8. */
  public void sendText(String topic, String text) {
    sendMessage(topic, Format.TEXT.toMessage(text));
  }

  /** Sends {@code message} to its key's partition, or else to the first, and processes it fully. */
  public void sendMessage(String topic, Message message) {
    Bytes key = message.key();
    sendMessage(
        topic,
        key == null
            ? 0
            : new ShardSelector().selectShard(ShardSelector.MESSAGE_KEY, key, shardCount),
        message);
  }

  public void sendMessage(String topic, int partition, Message message) {
    var source = new TaskId(findSourceChain(topic), Objects.checkIndex(partition, shardCount));
    runChecked(() -> cluster.sendBatch(source, null, List.of(stampMessage(message))));
  }

  /**
   * Runs {@code sends}, and then finishes all that its messages cause. With {@link
   * Builder#setInterleavingSeed}, a message may overtake the effects of earlier ones.
   */
  public void sendConcurrently(Runnable sends) {
    runChecked(() -> cluster.sendConcurrently(sends));
  }

  /** Connects a Kafka topic with {@code partitionCount} partitions to the input {@code topic}. */
  public TestSource connectSource(String topic, int partitionCount) {
    var source = new TestSource(this, topic, nextSourceId, partitionCount);
    nextSourceId += partitionCount;
    return source;
  }

  /** Moves the clock forward, and fires each timer on the way at its own time. */
  public void advanceTime(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration must not be negative, but is " + duration);
    }
    runChecked(() -> cluster.advanceTime(getTimeMs() + duration.toMillis()));
  }

  /**
   * Waits until the calls of {@code mapAsync} have ended, and processes their results. If none ends
   * within the next timeout in real time, the clock moves to that timeout.
   */
  public void awaitCalls() {
    runChecked(cluster::awaitCalls);
  }

  public long getTimeMs() {
    return cluster.getTimeMs();
  }

  /** Returns the entries in all stores, with timers. Use it to test that state does not leak. */
  public int getStateEntryCount() {
    return cluster.getStateEntryCount();
  }

  /** Removes and returns what {@code topic} has received, in the order of emission. */
  public List<Message> takeMessages(String topic) {
    return takeOutputs(topic).stream().map(TestCluster.OutputRecord::message).toList();
  }

  /** Like {@link #takeMessages}, by partition. Only within one does a consumer see an order. */
  public Map<Integer, List<Message>> takeMessagesByPartition(String topic) {
    return takeOutputs(topic).stream()
        .collect(
            Collectors.groupingBy(
                TestCluster.OutputRecord::partition,
                TreeMap::new,
                Collectors.mapping(TestCluster.OutputRecord::message, Collectors.toList())));
  }

  public <T> List<T> takeValues(String topic, Format<T> format) {
    return takeMessages(topic).stream().map(format::readValue).toList();
  }

  public List<String> takeTexts(String topic) {
    return takeValues(topic, Format.TEXT);
  }

  /** Removes the dead letters, and returns each as its headers: {@code stage=..., error=...}. */
  public List<String> takeDeadLetters() {
    return takeMessages(Pipeline.DEAD_LETTER_TOPIC).stream()
        .map(TestDriver::formatHeaders)
        .toList();
  }

  /**
   * Replays the test with a cold cache and new function instances.
   *
   * @throws AssertionError if the replay differs, or the test has not taken all dead letters
   */
  @Override
  public void close() {
    if (hasFailed) {
      return;
    }
    List<String> deadLetters = takeDeadLetters();
    if (!deadLetters.isEmpty()) {
      throw new AssertionError("the test did not take these dead letters: " + deadLetters);
    }
    // A function that reads the system clock must get another value in the replay.
    LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    runChecked(() -> cluster.verifyReplay(this::defineReplayTopology));
  }

  Message stampMessage(Message message) {
    long timestampMs = message.timestampMs() < 0 ? getTimeMs() : message.timestampMs();
    return new Message(message.key(), message.value(), message.headers(), timestampMs);
  }

  void sendSourceBatch(
      String topic, int upstreamPartition, SourceReport report, List<Message> messages) {
    var source = new TaskId(findSourceChain(topic), upstreamPartition % shardCount);
    runChecked(() -> cluster.sendBatch(source, report, messages));
  }

  /** Each step has new functions. Analyzing them again would take far longer than the step. */
  private Topology defineReplayTopology() {
    List<Stage> stages = new CheckedStages(defineStages(), /* forwardsCopies= */ true).wrapStages();
    return Topology.ofLayout(stages, /* isChainingEnabled= */ true, topology.layout());
  }

  private List<Stage> defineStages() {
    var pipeline = new Pipeline();
    var parameters =
        new RecordingParameters(parameterValues, (_, path) -> Files.readAllBytes(Path.of(path)));
    definition.accept(pipeline, parameters);
    parameters.requireAllRead();
    pipeline.validate();
    return pipeline.getStages();
  }

  private void runChecked(Runnable action) {
    try {
      action.run();
    } catch (ContractViolation e) {
      hasFailed = true;
      throw new AssertionError(e.getMessage(), e);
    } catch (StageFailedError e) {
      hasFailed = true;
      throw new AssertionError("a task has stopped: its stage " + e.getMessage(), e);
    }
  }

  private int findSourceChain(String topic) {
    var chainIndexes = new TreeMap<String, Integer>();
    topology.graph().getChains().stream()
        .filter(Chain::isSource)
        .forEach(chain -> chainIndexes.put(chain.stages().getFirst().name(), chain.index()));
    return getByTopic(chainIndexes, "input", topic);
  }

  private List<TestCluster.OutputRecord> takeOutputs(String topic) {
    List<TestCluster.OutputRecord> taken = List.copyOf(getOutputQueue(topic));
    getOutputQueue(topic).clear();
    return taken;
  }

  private List<TestCluster.OutputRecord> getOutputQueue(String topic) {
    return getByTopic(outputs, "output", topic);
  }

  private static <V> V getByTopic(Map<String, V> values, String kind, String topic) {
    V value = values.get(topic);
    if (value == null) {
      throw new IllegalArgumentException(
          "the pipeline has no " + kind + " topic '" + topic + "', only " + values.keySet());
    }
    return value;
  }

  private static String formatHeaders(Message message) {
    return message.headers().stream()
        .filter(header -> !Set.of("stack", RedriveHeader.NAME).contains(header.name()))
        .map(
            header ->
                header.name()
                    + "="
                    + Objects.requireNonNullElse(header.value(), Bytes.EMPTY).decodeUtf8())
        .collect(Collectors.joining(", "));
  }
}
