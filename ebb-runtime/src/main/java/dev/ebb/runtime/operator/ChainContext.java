package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.external.ExternalValue;
import dev.ebb.api.external.ReplaceableValue;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.call.CallSite;
import dev.ebb.runtime.call.RecordPositions;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.eventtime.BatchSender;
import dev.ebb.runtime.eventtime.BatchTimes;
import dev.ebb.runtime.eventtime.PartitionUpdate;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.runtime.eventtime.SourceTable;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import dev.ebb.runtime.output.BoundedOutput;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What the operators of one task share: the current block, and the exits from the chain. */
final class ChainContext {
  /** Keeps any record within a network message, with room for others beside it. */
  static final int MAX_RECORD_BYTES = 16 << 20;

  /** Leaves room for the other records of its chunk, which is one value in the store. */
  private static final int MAX_DEAD_LETTER_BYTES = TaskStore.MAX_VALUE_BYTES - (1 << 20);

  final TaskId task;
  final Topology topology;
  final TaskState state;

  /** Null if the chain is not keyed. */
  final @Nullable StateExpiry expiry;

  /** Null unless the chain reads an input topic. */
  final @Nullable SourceTable sources;

  /** Null unless the current batch has only the records of one connector or producer. */
  @Nullable BatchSender sender;

  /** Counts the batches that this executor has drained. */
  long batchNumber;

  /** Whether every call is undone, and only serves to find out which state it reads. */
  boolean isSpeculative;

  /** Receives each key that a selector returns, with the selector's edge. */
  @Nullable BiConsumer<Edge, Object> keyObserver;

  /** Whether a record is dropped once {@link #keyObserver} has seen its key. */
  boolean stopsAtKeys;

  /** Whether a call has ended early, or has read what another run of it would find different. */
  boolean hasUnrepeatableCall;

  @Nullable TracedTimers tracedTimers;

  final OriginPaths originPaths;

  final BoundedOutput output;
  final SendTimes sendTimes;

  /** Null in a cluster that this release has created, and in a speculative run. */
  final @Nullable StateUpgrade upgrade;

  ExternalValueSource externalValues = ExternalValueSource.DIRECT;
  IntFunction<@Nullable Topology> senderVersions = _ -> null;

  /** Gives a record of {@link HeldRecords} to its stage. */
  Consumer<Message> heldRecordReceiver = _ -> {};

  /** See {@link DeadLetterReplayer#decodeRecord}. */
  Function<Message, Object> heldRecordDecoder = message -> message;

  CallGuard guard = new CallGuard(Runnable::run);
  final Map<Integer, Operator> operatorsByStage = new HashMap<>();
  final Map<String, TableReplica> tablesByName = new HashMap<>();
  final Map<String, CopyLoad> loadsByTable = new TreeMap<>();
  final DeadLetters deadLetters = new DeadLetters(this);
  final OrphanedRecords orphans = new OrphanedRecords(this);
  final ShardSelector shardSelector = new ShardSelector();
  int maxEventTimeCalls = EventTimeKeyedOperator.MAX_BLOCK_CALLS;
  long blockNumber;
  long timeMs;

  /** The time through which timers are due. It steps through the due times up to {@code timeMs}. */
  long timerClockMs;

  final @Nullable KeyType<Object> keyType;
  private final @Nullable BatchKeys keys;
  private final ExternalValue.Resolver resolver = new BlockResolver();
  private final Encoder scratch;
  private long inputParentPosition;
  private long nextInputIndex;

  ChainContext(
      TaskId task, Topology topology, TaskState state, ChainOutput output, boolean isSpeculative) {
    this.task = task;
    this.isSpeculative = isSpeculative;
    this.topology = topology;
    originPaths = new OriginPaths(topology.graph());
    this.state = state;
    scratch = state.getBuffers().createEncoder();
    sendTimes = new SendTimes(this);
    this.output = new BoundedOutput(state, output, topology.getVersion());
    state.getSchemas().setLayout(topology.layout());
    sources = topology.getChain(task).isSource() ? new SourceTable(state) : null;
    // The second release opens the sources before the rows, which only 0.1.0 can thus have opened.
    List<String> tableNames = state.getTableNames();
    if (sources != null
        && tableNames.subList(0, tableNames.indexOf(SourceTable.TABLE_NAME)).contains("values")) {
      state.getSchemas().markInheritedKeys();
    }
    keyType = topology.getChain(task).findKeyType();
    upgrade =
        isSpeculative ? null : StateUpgrade.open(state, topology, keyType, () -> timerClockMs);
    keys =
        keyType == null
            ? null
            : new BatchKeys(
                state,
                upgrade != null
                    ? upgrade.getKeyForm()
                    : StateUpgrade.readKeyForm(state, topology.layout(), keyType));
    expiry = keys == null ? null : new StateExpiry(state, keys, () -> timeMs, this::hashCurrentKey);
    if (expiry != null && !isSpeculative) {
      expiry.reportTables();
    }
  }

  List<SourceTable.Entry> listSources() {
    return sources == null ? List.of() : sources.getEntries();
  }

  /** See {@link StateUpgrade#continueWork}. */
  boolean continueUpgrade(BooleanSupplier shouldYield) {
    return upgrade == null
        || upgrade.continueWork(expiry == null ? null : expiry.getQueued(), shouldYield);
  }

  /**
   * Returns null until the sources are loaded. Call it once the operators have loaded their state.
   */
  @Nullable List<String> findLoadingTables() {
    if (sources != null && !sources.isLoaded()) {
      return null;
    }
    var names = new ArrayList<String>();
    loadsByTable.forEach(
        (name, load) -> {
          if (load.isLoading()) {
            names.add(name);
          }
        });
    if (listSources().stream().anyMatch(SourceTable.Entry::isLoading)) {
      names.addAll(topology.graph().getTablePaths().listFedTables(topology.getChain(task)));
    }
    return names;
  }

  PartitionUpdate createPartitionUpdate(BatchTimes times) {
    return new PartitionUpdate(listSources(), sender, times, timeMs);
  }

  void storeSourceReport() {
    if (sources != null && !isSpeculative) {
      sources.applyReport(sender instanceof SourceReport report ? report : null, timeMs);
    }
  }

  /** Returns whether the state of {@code stage} expires by the time that its inputs confirm. */
  boolean expiresByConfirmation(Stage stage) {
    return stage.isJoin() || sendTimes.isReadBy(stage);
  }

  /** Throws an exception if the call that {@code site} is about to make must be skipped. */
  void checkCall(CallSite site) {
    if (guard.hasSkips()) {
      guard.checkCall(site, isSpeculative);
    }
  }

  /**
   * Undoes the call of {@code site}, and makes it again through {@code retry} unless it has no
   * effect.
   */
  void handleOverflow(CallSite site, StackOverflowError overflow, Runnable retry) {
    if (CallGuard.hasInterruptedEngine(overflow)) {
      throw overflow;
    }
    site.abortCall();
    hasUnrepeatableCall = true;
    if (!isSpeculative) {
      // The retry may run on another thread, which lacks this one's scoped values.
      guard.retryCall(
          site,
          overflow,
          () ->
              callInBlockScope(
                  () -> {
                    retry.run();
                    return true;
                  }));
    }
  }

  /** Runs {@code step} with the version's stored form and the task's external values. */
  <T> T callInBlockScope(Supplier<T> step) {
    return topology.callInForm(() -> resolver.callInScope(step));
  }

  /** Gives the calls of the current block their external values. */
  private final class BlockResolver implements ExternalValue.Resolver {
    @Override
    public Optional<Bytes> resolveValue(ExternalValue value) {
      return callRepeatably(() -> externalValues.findValue(value, timeMs));
    }

    @Override
    public List<Bytes> resolveHistory(ReplaceableValue value) {
      return callRepeatably(() -> externalValues.findHistory(value, timeMs));
    }

    /** Only a stage's own calls can be undone and repeated. */
    private <T> T callRepeatably(Supplier<T> lookup) {
      if (!(guard.getSite() instanceof Operator operator) || !operator.canAwaitExternalValues()) {
        throw new IllegalStateException(
            "a key selector or a combine cannot use a format that needs an external value; use it"
                + " in a map");
      }
      try {
        return lookup.get();
      } catch (StateUnavailableException miss) {
        operator.failCall(miss);
        throw miss;
      }
    }
  }

  Edge getEdge(int id) {
    return topology.graph().getEdges().get(id);
  }

  /** Returns the keys of the current batch. Only a keyed chain has them. */
  BatchKeys getKeys() {
    return Objects.requireNonNull(keys);
  }

  @Nullable Object findKey(int keyIndex) {
    return keyIndex == BatchKeys.NO_KEY ? null : getKeys().get(keyIndex);
  }

  /** See {@link BatchKeys#peekKey}. */
  @Nullable Object peekKey(int keyIndex) {
    return keys == null ? null : keys.peekKey(keyIndex);
  }

  /** Returns the text form of a key of this chain, or a description if that fails. */
  @Nullable String formatKey(@Nullable Object key) {
    return key == null
        ? null
        : UserCode.tryCall(() -> Objects.requireNonNull(keyType).formatKey(key))
            .orElseGet(() -> UserCode.describeObject(key, MAX_RECORD_BYTES));
  }

  /** Returns the position of the timer for {@code timerTimeMs} of a key of {@code stage}. */
  long getTimerPosition(Stage stage, Object key, long timerTimeMs) {
    return RecordPositions.derivePosition(
        RecordPositions.Origin.TIMER.createPosition(stage.index(), hashKey(key)), timerTimeMs);
  }

  private int hashCurrentKey() {
    return hashKey(getKeys().getCurrent());
  }

  int hashKey(Object key) {
    return UserCode.tryCall(() -> shardSelector.computeHash(Objects.requireNonNull(keyType), key))
        .orElse(0);
  }

  void setInputPosition(long parent, long firstIndex) {
    inputParentPosition = parent;
    nextInputIndex = firstIndex;
  }

  /** Returns the position of the record that is being offered. */
  long peekInputPosition() {
    return RecordPositions.derivePosition(inputParentPosition, nextInputIndex);
  }

  /** Like {@link #peekInputPosition}, and moves to the next record. */
  long takeInputPosition() {
    long position = peekInputPosition();
    nextInputIndex++;
    return position;
  }

  /** Returns whether a call must also emit what it defers, so that its keys are observed. */
  boolean isTracingKeys() {
    return isSpeculative && keyObserver != null;
  }

  void reportKey(Edge edge, Object key) {
    if (keyObserver != null && edge.input().keySelector() != null) {
      keyObserver.accept(edge, key);
    }
  }

  void rollback() {
    if (keys == null) {
      state.getStore().rollback();
    } else {
      keys.rollback();
    }
  }

  void clearKeys() {
    if (keys != null) {
      if (!isSpeculative) {
        guard.getKeySamples().sampleBatch(keys);
      }
      keys.clear();
    }
  }

  /** Returns the empty buffer for the record that {@link #sendHandoff} sends next. */
  Encoder beginRecord() {
    scratch.clear();
    return scratch;
  }

  /** {@code checksum} gets {@code checkedForm} in place of the record's bytes. */
  void sendHandoff(int targetChain, int targetShard, CRC32C checksum, Encoder checkedForm) {
    acceptScratch(checksum, checkedForm);
    output.appendHandoff(targetChain, targetShard, scratch);
  }

  void sendMessage(Stage sink, @Nullable Object key, Message message, CRC32C checksum) {
    long timestampMs = encodeMessage(message, sink.keyType(), key);
    acceptScratch(checksum, scratch);
    output.appendMessage(sink.name(), timestampMs, scratch);
  }

  /** Returns false if {@code deadLetter} cannot be encoded, or is too large to be stored. */
  boolean tryAppendDeadLetter(Message deadLetter) {
    Long timestampMs = UserCode.tryCall(() -> encodeMessage(deadLetter, null, null)).orElse(null);
    if (timestampMs == null || scratch.getSize() > MAX_DEAD_LETTER_BYTES) {
      return false;
    }
    output.appendMessage(Pipeline.DEAD_LETTER_TOPIC, timestampMs, scratch);
    return true;
  }

  /** Returns the shard of this chain that owns {@code key}. */
  int selectShard(Object key) {
    return shardSelector.selectShard(
        Objects.requireNonNull(keyType), key, topology.getShardCount(task.chain()));
  }

  boolean ownsKey(KeyType<Object> keyType, Object key) {
    return shardSelector.selectShard(keyType, key, topology.getShardCount(task.chain()))
        == task.shard();
  }

  private long encodeMessage(
      Message message, @Nullable KeyType<Object> keyType, @Nullable Object key) {
    long timestampMs = message.timestampMs() < 0 ? timeMs : message.timestampMs();
    scratch.clear();
    Message.CODEC.encode(
        new Message(message.key(), message.value(), message.headers(), timestampMs), scratch);
    if (keyType != null && key != null) {
      scratch.writeInt(shardSelector.computeHash(keyType, key));
    } else if (message.key() != null) {
      scratch.writeInt(shardSelector.computeHash(ShardSelector.MESSAGE_KEY, message.key()));
    } else {
      scratch.writeInt(task.shard());
    }
    return timestampMs;
  }

  private void acceptScratch(CRC32C checksum, Encoder checkedForm) {
    if (scratch.getSize() > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "record of " + scratch.getSize() + " bytes exceeds the limit of " + MAX_RECORD_BYTES);
    }
    checksum.update(checkedForm.getArray(), 0, checkedForm.getSize());
  }
}
