package dev.ebb.testkit;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.EntryResharder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.CombineBuffer;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The first task of a pipeline, which restarts before each block and drops its handoffs. */
final class SingleTask implements ChainOutput {
  static final long START_MS = 1_800_000_000_000L;

  /** If present, it causes cache misses and yields. */
  @Nullable RandomGenerator faults;

  /** Distinguishes the pipelines of one test among the recorded blocks. */
  String variant = "";

  private final StringBuilder history = new StringBuilder();
  private final Map<String, List<String>> textsByTopic = new HashMap<>();
  private final List<Message> deadLetters = new ArrayList<>();
  private InMemoryTaskStore store = new InMemoryTaskStore();
  private Topology topology;
  private @Nullable Consumer<Pipeline> firstDefinition;
  private TaskState state;
  private long timeMs = START_MS;
  private long blockNumber;
  private Supplier<List<CombineBuffer>> takeBuffers = List::of;

  SingleTask(int shardCount, List<String> tableNames, Consumer<Pipeline> definition) {
    var pipeline = new Pipeline();
    definition.accept(pipeline);
    this(Topology.createFirst(pipeline.getStages(), true, shardCount), tableNames);
    firstDefinition = definition;
  }

  SingleTask(Topology topology, List<String> tableNames) {
    this.topology = topology;
    history.append(tableNames);
    state = new TaskState(store, tableNames, Map.of());
  }

  /** Returns the task of a version that an earlier release has deployed. */
  static SingleTask createLegacy(
      int shardCount, List<String> tableNames, Consumer<Pipeline> definition) {
    return LegacyForm.call(() -> new SingleTask(shardCount, tableNames, definition));
  }

  /** Deploys the first version's code again, as a migration does. */
  void migrate() {
    deployVersion(Objects.requireNonNull(firstDefinition));
  }

  /** Makes {@code definition} the next version, which does not have the legacy form. */
  void deployVersion(Consumer<Pipeline> definition) {
    var pipeline = new Pipeline();
    definition.accept(pipeline);
    Layout previous = topology.layout();
    topology =
        Topology.createSuccessor(pipeline.getStages(), true, previous, previous.getShardCounts());
  }

  /**
   * Restarts, takes up to {@code maxStepCount} steps of the rewrite, and returns whether it has
   * ended.
   */
  boolean rewriteState(int maxStepCount) {
    ChainExecutor executor = restartExecutor();
    store.clearCache();
    for (int step = 0; step < maxStepCount && executor.isRewritingState(); step++) {
      try {
        executor.rewriteState(() -> true);
      } catch (StateUnavailableException _) {
        // The store has cached the key, so the next step gets further.
      }
    }
    return !executor.isRewritingState();
  }

  /** Returns the number of entries in the tables whose names contain {@code text}. */
  int countEntries(String text) {
    return state.getTableNames().stream()
        .filter(name -> name.contains(text))
        .map(name -> Bytes.wrap(state.beginKey(state.openTable(name)).toByteArray()))
        .mapToInt(prefix -> store.openScan(prefix).readEntries().size())
        .sum();
  }

  /** Returns the number of entries whose new shard a restore with {@code keyType} cannot know. */
  @SuppressWarnings("unchecked")
  long countAlteredEntries(KeyType<?> keyType) {
    List<String> tableNames = state.getTableNames();
    var resharder =
        new EntryResharder(
            state, tableNames, topology.layout(), (KeyType<Object>) keyType, 2, /* output= */ null);
    return tableNames.stream()
        .map(name -> Bytes.wrap(state.beginKey(state.openTable(name)).toByteArray()))
        .flatMap(prefix -> store.openScan(prefix).readEntries().stream())
        .filter(entry -> resharder.mayHaveAlteredKey(entry.key()))
        .count();
  }

  List<String> listErrors() {
    return deadLetters.stream()
        .flatMap(deadLetter -> deadLetter.headers().stream())
        .filter(header -> header.name().equals("error"))
        .map(header -> header.value().decodeUtf8())
        .toList();
  }

  /** Replays each dead letter once. See {@link RedriveHeader#stateChoice}. */
  void replayDeadLetters(@Nullable Integer stateChoice) {
    var replays = new ArrayList<Message>();
    for (Message deadLetter : deadLetters) {
      RedriveHeader header = RedriveHeader.find(deadLetter).orElseThrow();
      replays.add(
          header.withStateChoice(stateChoice).appendTo(header.removeFailureHeaders(deadLetter)));
    }
    deadLetters.clear();
    runInputs(executor -> executor.offerDeadLetters(replays));
  }

  Topology getTopology() {
    return topology;
  }

  void setTopology(Topology topology) {
    this.topology = topology;
  }

  void advanceTime(long durationMs) {
    timeMs += durationMs;
    runBlock();
  }

  /** Like {@link #advanceTime}, with a {@link #loadBlock}. */
  void loadTimeAdvance(Revision revision, long durationMs) {
    timeMs += durationMs;
    loadBlock(revision);
  }

  void runBlock(String... texts) {
    runInputs(
        executor ->
            Arrays.stream(texts).map(Format.TEXT::toMessage).forEach(executor::offerMessage));
  }

  /** Continues from the {@link RecordedBlock} in which {@code revision} has run {@code texts}. */
  void loadBlock(Revision revision, String... texts) {
    if (!revision.isBefore(Revision.V5)) {
      runBlock(texts);
      return;
    }
    RecordedBlock block = RecordedBlock.load(nameBlock(revision, texts));
    store = new InMemoryTaskStore();
    block.entries().forEach((key, value) -> store.writeCommitted(key, value.toByteArray()));
    store.advanceExpiryTime(block.expiryTime());
    state = new TaskState(store, block.tableNames(), block.schemas());
    takeBuffers = block::buffers;
    textsByTopic.clear();
    block.textsByTopic().forEach((topic, outputs) -> getTexts(topic).addAll(outputs));
    deadLetters.clear();
    deadLetters.addAll(block.deadLetters());
    blockNumber++;
  }

  /** Names the test, its variant, and the blocks so far. */
  private String nameBlock(Revision revision, String... texts) {
    history.append(" %s@%d%s".formatted(revision, timeMs - START_MS, List.of(texts)));
    String test =
        StackWalker.getInstance()
            .walk(frames -> frames.filter(frame -> frame.getClassName().endsWith("Test")).toList())
            .getLast()
            .getMethodName();
    return test + " " + variant + history;
  }

  private ChainExecutor restartExecutor() {
    List<CombineBuffer> buffers = takeBuffers.get();
    state = state.createDetachedView();
    var executor = new ChainExecutor(new TaskId(0, 0), topology, state, this, buffers);
    takeBuffers = executor::takeSnapshot;
    return executor;
  }

  private void runInputs(Consumer<ChainExecutor> inputs) {
    ChainExecutor executor = restartExecutor();
    executor.beginBlock(blockNumber++, timeMs);
    drainExecutor(executor);
    inputs.accept(executor);
    drainExecutor(executor);
    executor.finishBlock();
  }

  List<String> getTexts(String topic) {
    return textsByTopic.computeIfAbsent(topic, _ -> new ArrayList<>());
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {}

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder encoded) {
    Message message = Message.CODEC.fromByteArray(encoded.toByteArray());
    if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
      deadLetters.add(message);
    }
    Bytes value = message.value();
    getTexts(topic).add(value == null ? "" : value.decodeUtf8());
  }

  private void drainExecutor(ChainExecutor executor) {
    if (faults != null) {
      store.clearCache();
    }
    for (boolean isDrained = false; !isDrained; ) {
      try {
        isDrained = executor.drain(() -> faults != null && faults.nextBoolean());
      } catch (StateUnavailableException _) {
        // The store has cached the key, so the repeated call gets further.
      }
    }
  }
}
