package dev.ebb.runtime.operator;

import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.TableFunction;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Counters;
import dev.ebb.cluster.control.RowRequest;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.eventtime.BatchSender;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.SendTime;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.output.BoundedOutput;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.runtime.output.OutputQueue;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.state.StateUnavailableException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The operators of one task. The caller offers a batch of inputs, and {@link #drain} runs it stage
 * by stage. Draining can stop and resume anywhere without changing the result, so the outputs
 * depend only on the blocks, and on how the caller divides them into batches.
 */
public final class ChainExecutor {
  /** Enough records to overlap many reads, and few enough to stay in the CPU's cache. */
  public static final int BATCH_SIZE = 256;

  /** Long keys, such as URLs, often differ only near their end. */
  private static final int MAX_HOT_KEY_LENGTH = 2000;

  private final ChainContext chain;
  private final Operator[] operators;
  private final Map<Integer, Operator> operatorsByStage;
  private final HandoffInputs handoffInputs;
  private final List<Partitioner> routers = new ArrayList<>();
  private final DeadLetterReplayer replayer;
  private final AbandonedRecords abandonedRecords;
  private final List<AsyncOperator> asyncOperators;
  private final boolean isSource;
  private final @Nullable ParsePrefix prefix;
  private final CombineStages combineStages;
  private final CounterTable counters;
  private final HeldRecordSizes heldRecordSizes;
  private ChainWatermarks watermarks;

  /** The operators that wait in mid-batch for the later ones to take their outputs, ascending. */
  private final IntArrayList pausedIndexes = new IntArrayList();

  private boolean isLoaded;
  private Consumer<String> stageObserver = _ -> {};

  public ChainExecutor(
      TaskId task,
      Topology topology,
      TaskState state,
      ChainOutput output,
      List<CombineBuffer> combineBuffers) {
    this(
        new ChainContext(task, topology, state, output, /* isSpeculative= */ false),
        combineBuffers);
  }

  /**
   * Returns an executor that starts the remote reads of its inputs and has no other effect. It
   * undoes each call, fires no timers, and never throws for state that is unavailable.
   */
  public static ChainExecutor createSpeculative(TaskId task, Topology topology, TaskState state) {
    return new ChainExecutor(
        new ChainContext(task, topology, state, ChainOutput.NONE, /* isSpeculative= */ true),
        List.of());
  }

  ChainExecutor(ChainContext chain, List<CombineBuffer> combineBuffers) {
    this.chain = chain;
    operatorsByStage = chain.operatorsByStage;
    Topology topology = chain.topology;
    operators =
        topology.getChain(chain.task).stages().stream()
            .map(stage -> topology.callInForm(() -> createOperator(chain, stage)))
            .toArray(Operator[]::new);
    for (Operator operator : operators) {
      operatorsByStage.put(operator.stage.index(), operator);
    }
    watermarks = new ChainWatermarks(chain, operators);
    List<Layout.Link> links = topology.layout().links();
    @Nullable HandoffReader[] readersByLink = new HandoffReader[links.size()];
    for (Edge edge : topology.graph().getEdges()) {
      Operator upstream = operatorsByStage.get(edge.upstream().index());
      Operator target = operatorsByStage.get(edge.target().index());
      Operator sender = upstream != null ? upstream : target;
      if (sender == null) {
        continue;
      }
      var partitioner =
          topology.callInForm(() -> new Partitioner(chain, edge, target, sender.checksum));
      routers.add(partitioner);
      if (upstream != null) {
        upstream.outputs.addPartitioner(edge.input().tag(), partitioner);
      }
      int linkIndex = topology.getLinkIndex(edge);
      if (target != null && linkIndex >= 0) {
        readersByLink[linkIndex] = new HandoffReader(chain, edge, target, partitioner, linkIndex);
      }
    }
    isSource = topology.getChain(chain.task).isSource();
    prefix = isSource ? findPrefix(topology, operators) : null;
    replayer = new DeadLetterReplayer(chain, operatorsByStage, routers);
    handoffInputs = new HandoffInputs(chain, readersByLink, replayer);
    chain.heldRecordReceiver = replayer::replayRecord;
    chain.heldRecordDecoder = replayer::decodeRecord;
    asyncOperators =
        Arrays.stream(operators)
            .filter(AsyncOperator.class::isInstance)
            .map(AsyncOperator.class::cast)
            .toList();
    abandonedRecords = new AbandonedRecords(chain, operators);
    combineStages = new CombineStages(chain, operators, combineBuffers);
    counters = new CounterTable(chain.state);
    heldRecordSizes = new HeldRecordSizes(chain);
  }

  public Topology getTopology() {
    return chain.topology;
  }

  /** Sets the task's guard, which outlives its executors. */
  public void setCallGuard(CallGuard guard) {
    chain.guard = guard;
  }

  public void setExternalValues(ExternalValueSource source) {
    chain.externalValues = source;
  }

  /** Sets the source of the earlier versions that have sent handoffs. It may return null. */
  public void setSenderVersions(IntFunction<@Nullable Topology> senderVersions) {
    chain.senderVersions = senderVersions;
  }

  /** Passes each key that a selector returns to {@code observer}, with the selector's edge. */
  public void observeKeys(BiConsumer<Edge, Object> observer) {
    chain.keyObserver = observer;
  }

  /** Lets each speculative call fire its key's timers, so that their keys are observed too. */
  public void traceTimers(TracedTimers timers) {
    chain.tracedTimers = timers;
  }

  /** Passes a stage's name to {@code observer} whenever {@link #drain} has run it. */
  public void observeStages(Consumer<String> observer) {
    stageObserver = observer;
  }

  /** Calls {@code step} with the codecs and formats of the release that first ran the block. */
  public <T> T callInBlock(Supplier<T> step) {
    return chain.callInBlockScope(step);
  }

  /**
   * Returns whether the store must be converted from an earlier release's form before the next
   * call.
   */
  public boolean isRewritingState() {
    return chain.upgrade != null && chain.upgrade.isRewriting();
  }

  /**
   * Continues that conversion between two blocks, where checkpoints can keep its progress.
   * Otherwise {@link #drain} does.
   *
   * @throws StateUnavailableException if it must wait for a remote read
   */
  public void rewriteState(BooleanSupplier shouldYield) {
    var _ = chain.continueUpgrade(shouldYield);
  }

  /** Starts a block. A {@link #drain} must precede its first input, so that time passes first. */
  public void beginBlock(long blockNumber, long timeMs) {
    chain.blockNumber = blockNumber;
    chain.deadLetters.beginBlock();
    chain.timeMs = timeMs;
    chain.timerClockMs = timeMs;
    boolean isBounded = !chain.isSpeculative;
    for (OutputQueue queue : chain.output.getQueues()) {
      queue.beginBlock(isBounded);
    }
    limitOutputs(BoundedOutput.MAX_BLOCK_BYTES);
    for (Operator operator : operators) {
      operator.beginBlock();
    }

    routers.forEach(Partitioner::beginBlock);
    handoffInputs.beginBlock();
  }

  /** Has the block that has just begun queue what it sends beyond {@code maxBytes}. */
  public void limitOutputs(int maxBytes) {
    chain.output.getQueues().forEach(queue -> queue.setMaxBlockBytes(maxBytes));
  }

  /** Lets a test postpone event-time timers after fewer calls of a stage in one block. */
  public void limitEventTimeCalls(int maxCallCount) {
    chain.maxEventTimeCalls = maxCallCount;
  }

  /**
   * Leaves postponed event-time timers, which may be billions, to the tasks of a new shard count.
   */
  public void retainPostponedTimers() {
    for (Operator operator : operators) {
      operator.retainPostponedTimers();
    }
  }

  /** Lets the block that has just begun send queued outputs, before any of its own. */
  public void releaseQueuedOutputs() {
    chain.output.getQueues().forEach(OutputQueue::requestRelease);
  }

  /** Reports the stall before the block that has just begun. */
  public void offerStall(IngressStall stall) {
    watermarks.offerStall(stall);
  }

  /** Gives the block that has just begun watermarks. Earlier blocks must have had their records. */
  public void offerWatermarks(List<LinkWatermark> links) {
    watermarks.offerWatermarks(links);
  }

  /** Gives the block that has just begun the results of outside calls. */
  public void offerCallResults(CallResults results) {
    asyncOperators.forEach(operator -> operator.offerResults(results));
  }

  /** Gives the block that has just begun requests for the rows of the chain's tables. */
  public void offerRowRequests(List<RowRequest> requests) {
    if (!chain.isSpeculative) {
      for (Operator operator : operators) {
        operator.offerRowRequests(requests);
      }
    }
  }

  /** Returns the queues of the asynchronous stages, or null until a block has loaded them. */
  public @Nullable List<? extends CallQueue> findCallQueues() {
    return isLoaded ? asyncOperators : null;
  }

  /** Ends a block whose last {@link #drain} has returned true. It may write dead letters. */
  public void finishBlock() {
    if (chain.topology.graph().hasAbandonedCall()) {
      throw new Speculation.AbandonedError(); // A call may have caught it, and returned.
    }
    callInBlock(
        () -> {
          combineStages.finishBlock();
          return true;
        });
    watermarks.finishBlock();
    chain.sendTimes.finishBlock();
    chain.output.getQueues().forEach(OutputQueue::storeAllChunks);
    chain.output.getLargeDeadLetters().storeDeadLetters();
    if (!chain.isSpeculative) {
      for (Operator operator : operators) {
        operator.collectCounts(counters::addCount);
      }
      chain.deadLetters.collectCounts(counters::addCount);
      if (chain.expiry != null) {
        chain.expiry.finishBlock();
      }
    }
    handoffInputs.finishBlock();
    chain.state.trimBuffers();
  }

  /**
   * Gives the next offered records the positions from {@code firstIndex} on within {@code parent}.
   */
  public void setInputPosition(long parent, long firstIndex) {
    chain.setInputPosition(parent, firstIndex);
  }

  /** Starts a batch whose records, if it has any, all come from {@code sender}. */
  public void offerSender(BatchSender sender) {
    chain.sender = sender;
    if (prefix != null) {
      prefix.recordNextBatch();
    }
  }

  /** Offers dead letters of this task that have a {@link RedriveHeader}. */
  public void offerDeadLetters(List<Message> deadLetters) {
    replayer.offerDeadLetters(deadLetters);
    if (prefix != null) {
      prefix.discardRecording();
    }
  }

  /** Offers the ids of dead letters of this task that must never be replayed. */
  public void offerDiscards(List<RedriveHeader.Id> ids) {
    replayer.offerDiscards(ids);
    if (prefix != null) {
      prefix.discardRecording();
    }
  }

  /** Offers a record of the input topic of a source chain. */
  public void offerMessage(Message message) {
    if (!isSource) {
      chain.orphans.addSourceMessage(message);
      return;
    }
    operators[0].addMessage(message, chain.takeInputPosition());
  }

  /** Returns null unless the chain starts with stages whose outputs can replace its inputs. */
  public @Nullable ParsePrefix findParsePrefix() {
    return prefix;
  }

  /** A stored version may have types that only its own form supports. */
  private static @Nullable ParsePrefix findPrefix(Topology topology, Operator[] operators) {
    return topology
        .callInForm(
            () -> Optional.ofNullable(ParsePrefix.find(operators, topology.graph().getEdges())))
        .orElse(null);
  }

  /** Offers one recorded batch, to be drained by itself, and returns its number of records. */
  public int offerParsed(Bytes batch) {
    return Objects.requireNonNull(prefix).restoreBatch(batch);
  }

  /** Offers from 1 to {@code maxCount} of the handoffs at {@code cursor}, and counts them. */
  public int offerHandoffs(SliceCursor cursor, int maxCount) {
    return handoffInputs.offerHandoffs(cursor, maxCount);
  }

  /** Returns false if the handoff at {@code cursor} needs a new batch for its send time. */
  public boolean canExtendBatch(SliceCursor cursor) {
    SendTime time = chain.sendTimes.isActive() ? cursor.peekSendTime() : null;
    return time == null || chain.sendTimes.isSimultaneous(time);
  }

  /** Returns how many of a sender's {@code messages} can share a batch, by their send times. */
  public int countSimultaneous(BatchSender sender, List<Message> messages) {
    return chain.sendTimes.countSimultaneous(sender, messages);
  }

  /** Offers a record that another task's {@link ChainOutput#appendHandoff} received. */
  public void offerHandoff(Bytes handoff, int senderVersion) {
    handoffInputs.offerHandoff(handoff, senderVersion);
  }

  /** Keeps a producer's batch that cannot be decoded, as one dead letter. */
  public void rejectBatch(Bytes payload, DecodingException cause) {
    if (isSource) {
      operators[0].rejectInput(payload, cause);
    } else {
      chain.orphans.addUndecodableBatch(payload);
    }
  }

  /**
   * Processes what was offered, then the timers that are due. Returns false if {@code shouldYield}
   * cut that short. Nothing more may be offered until it has returned true.
   *
   * @throws StateUnavailableException if it must wait for a remote read
   */
  public boolean drain(BooleanSupplier shouldYield) {
    try {
      return callInBlock(() -> drainOperators(shouldYield));
    } finally {
      chain.state.trimBuffers(); // Any number of tasks may now wait in the middle of a block.
    }
  }

  private boolean drainOperators(BooleanSupplier shouldYield) {
    if (isRewritingState() && !chain.continueUpgrade(shouldYield)) {
      return false;
    }
    if (!chain.isSpeculative) {
      prepareBlock();
    } else if (chain.expiry != null) {
      chain.expiry.advanceTime(chain.timeMs);
      chain.expiry.advanceJoinTime(chain.timeMs);
    }
    if (!chain.continueUpgrade(shouldYield)) {
      return false;
    }
    combineStages.restoreBuffers();
    chain.storeSourceReport();
    chain.sendTimes.beginBatch();
    replayer.replayPending();
    if (!chain.continueUpgrade(shouldYield)) {
      return false; // A dead letter has chosen its key's state.
    }

    while (true) {
      if (!drainRecords(shouldYield)) {
        return false;
      }
      chain.sendTimes.finishInputs();
      if (chain.isSpeculative || !fireTimers(shouldYield)) {
        chain.sendTimes.finishBatch();
        chain.clearKeys();
        chain.sender = null;
        for (Operator operator : operators) {
          operator.releaseFinishedInputs();
        }
        heldRecordSizes.finishEstimates();
        chain.batchNumber++;
        return true;
      }
      if (shouldYield.getAsBoolean()) {
        return false;
      }
    }
  }

  /** Takes the steps that precede a block's first call, unless it has taken them. */
  private void prepareBlock() {
    if (!isLoaded) {
      watermarks.forEach(StageWatermark::loadTime);
      chain.sendTimes.loadState();
      Arrays.stream(operators).forEach(Operator::loadState);
      chain.output.getQueues().forEach(OutputQueue::loadBounds);
      counters.loadTotals();
      if (chain.expiry != null) {
        chain.expiry.loadState();
      }
      isLoaded = true;
    }
    chain.output.getQueues().forEach(OutputQueue::releaseRecords);
    watermarks.applyStall();
  }

  /** Runs the operators until no record is in the chain, and returns false if it has yielded. */
  private boolean drainRecords(BooleanSupplier shouldYield) {
    while (true) {
      int firstIndex = pausedIndexes.isEmpty() ? 0 : pausedIndexes.topInt() + 1;
      for (int index = firstIndex; index < operators.length; index++) {
        if (operators[index].hasWork() && !runOperator(index, shouldYield)) {
          return false;
        }
      }
      chain.output.storeFullChunks();
      if (pausedIndexes.isEmpty()) {
        return true;
      }
      // Only the paused operators have records left, and none has a key before the first keyBy.
      if (Arrays.stream(operators, 0, pausedIndexes.popInt() + 1)
          .allMatch(operator -> operator.stage.keyType() == null)) {
        chain.clearKeys();
      }
      if (shouldYield.getAsBoolean()) {
        return false;
      }
    }
  }

  private boolean runOperator(int index, BooleanSupplier shouldYield) {
    Operator operator = operators[index];
    boolean isDrained = operator.drainInputs(shouldYield);
    stageObserver.accept(operator.stage.name());
    chain.output.storeFullChunks();
    if (isDrained && operator.hasWork()) {
      pausedIndexes.push(index);
      if (prefix != null) {
        prefix.discardRecording(); // A replay would run each part as a batch of its own.
      }
    }
    return isDrained;
  }

  /** Returns about how much of the heap the current block takes between two steps. */
  public long estimateHeldBytes() {
    long byteCount = chain.topology.callInForm(this::sumOperatorBytes);
    heldRecordSizes.finishEstimates();
    chain.state.trimBuffers();
    return byteCount + chain.output.getBlockBytes();
  }

  private long sumOperatorBytes() {
    long byteCount = 0;
    for (Operator operator : operators) {
      byteCount += operator.estimateHeldBytes(heldRecordSizes);
    }
    return byteCount;
  }

  public boolean hasWatermarks() {
    return !watermarks.isEmpty();
  }

  /** Returns whether it needs {@link #offerStall}, and {@link #offerSender} for each producer. */
  public boolean tracksProducers() {
    return watermarks.tracksProducers();
  }

  /** Returns the watermarks after the last block, or null while earlier outputs are queued. */
  public @Nullable WatermarkReport createWatermarkReport() {
    return watermarks.createReport();
  }

  /** Returns whether outputs wait for {@link #releaseQueuedOutputs}. Call it between blocks. */
  public boolean hasQueuedOutputs() {
    return chain.output.hasQueuedRecords();
  }

  /** Returns whether the last block has left outputs or due timers to blocks without inputs. */
  public boolean hasUnfinishedWork() {
    for (Operator operator : operators) {
      if (operator.hasWorkForNextBlock()) {
        return true;
      }
    }
    return hasQueuedOutputs();
  }

  /** Returns the version of the pipeline that has encoded the current block's handoffs. */
  public int getOutputVersion() {
    return chain.output.getBlockVersion();
  }

  /** Returns a time before which a block without inputs has nothing to do. */
  public long getWakeupTimeMs() {
    if (hasUnfinishedWork()
        || abandonedRecords.mayHaveRecords()
        || combineStages.hasUnrestoredBuffers()
        || (chain.upgrade != null && chain.upgrade.hasWork())) {
      return 0;
    }
    long expiryTimeMs = chain.expiry == null ? Long.MAX_VALUE : chain.expiry.getWakeupTimeMs();
    return Math.min(Math.min(getEarliestTimerMs(), expiryTimeMs), watermarks.getWakeupTimeMs());
  }

  /** See {@link TaskProgress#loadingTables}. */
  public @Nullable List<String> findLoadingTables() {
    return isLoaded ? chain.findLoadingTables() : null;
  }

  /** See {@link TaskProgress#rowRequests}. */
  public List<RowRequest> listRowRequests() {
    return isLoaded
        ? chain.loadsByTable.values().stream().flatMap(load -> load.findRequest().stream()).toList()
        : List.of();
  }

  /** Returns the task's totals, or nothing before the first block. */
  public List<Counters.Count> listCounts() {
    return counters.listTotals();
  }

  /** Returns the start of the text form of a key of this chain. */
  public String describeKey(Object key) {
    return UserCode.truncateText(Objects.requireNonNull(chain.formatKey(key)), MAX_HOT_KEY_LENGTH);
  }

  public List<TaskProgress.Source> describeSources(long nowMs) {
    return chain.sources == null ? List.of() : chain.sources.describeProgress(nowMs);
  }

  public List<TaskProgress.StageWatermark> describeWatermarks(long nowMs) {
    return watermarks.describeProgress(nowMs);
  }

  /**
   * Returns, for each of the chain's stages, a checksum of what it sent in the current block. One
   * more follows if the block has dead letters that no stage has written.
   */
  public int[] getChecksums() {
    int[] checksums = new int[operators.length];
    Arrays.setAll(checksums, index -> (int) operators[index].checksum.getValue());
    OptionalInt other = chain.deadLetters.findOwnChecksum();
    return other.isEmpty()
        ? checksums
        : IntStream.concat(Arrays.stream(checksums), other.stream()).toArray();
  }

  /** Returns what the operators hold outside the store. Call it between blocks. */
  public List<CombineBuffer> takeSnapshot() {
    return chain.topology.callInForm(combineStages::takeSnapshot);
  }

  /** Returns a time before which no queued expiry, and no timer of the task's time is due. */
  private long getEarliestTimerMs() {
    long earliest =
        chain.expiry == null ? Long.MAX_VALUE : chain.expiry.getQueued().getWakeupTimeMs();
    for (Operator operator : operators) {
      earliest = Math.min(earliest, operator.getWakeupTimeMs());
    }
    return earliest;
  }

  /** Runs a batch of the earliest expiries or timers, if they were due before the block's time. */
  private boolean fireOverdueTimers(BooleanSupplier shouldYield) {
    for (long dueMs = getEarliestTimerMs(); dueMs < chain.timeMs; dueMs = getEarliestTimerMs()) {
      chain.timerClockMs = dueMs;
      if (expireEntries()) {
        return true;
      }
      for (Operator operator : operators) {
        if (operator.getWakeupTimeMs() <= dueMs && operator.fireTaskTimeTimers(shouldYield)) {
          stageObserver.accept(operator.stage.name());
          return true;
        }
      }
    }
    chain.timerClockMs = chain.timeMs;
    return false;
  }

  /** Returns true if it has deleted a batch of entries, after which more may be due. */
  private boolean expireEntries() {
    return chain.expiry != null && chain.expiry.expireEntries(chain.timerClockMs);
  }

  private boolean fireTimers(BooleanSupplier shouldYield) {
    for (Operator operator : operators) {
      if (operator.continueTimers(shouldYield)) {
        stageObserver.accept(operator.stage.name());
        return true;
      }
    }
    if (abandonedRecords.releaseNextRecord() || fireOverdueTimers(shouldYield) || expireEntries()) {
      return true;
    }
    for (Operator operator : operators) {
      StageWatermark watermark = operator.watermark;
      if (watermark != null) {
        watermark.updateTime();
      }
      if (operator.fireTimers(shouldYield)) {
        stageObserver.accept(operator.stage.name());
        return true;
      }
      if (watermark != null) {
        watermark.publishTime(operatorsByStage);
      }
    }
    return chain.expiry != null && chain.expiry.expireJoinEntries(watermarks.getJoinTimeMs());
  }

  private static Operator createOperator(ChainContext chain, Stage stage) {
    return switch (stage.operation()) {
      case Stage.Source _ ->
          new StatelessOperator(chain, stage, (message, context) -> context.emit(message));
      case Stage.FlatMap flatMap -> new StatelessOperator(chain, stage, flatMap.function());
      case Stage.KeyedProcess(TableFunction table) when TableOperator.keepsRows(chain, stage) ->
          new TableOperator(chain, stage, table);
      case Stage.KeyedProcess process when stage.usesEventTime() ->
          new EventTimeKeyedOperator(chain, stage, process);
      case Stage.KeyedProcess process -> new KeyedOperator(chain, stage, process);
      case Stage.EventTime eventTime -> new EventTimeOperator(chain, stage, eventTime);
      case Stage.Combine combine -> new CombineOperator(chain, stage, combine);
      case Stage.Lookup lookup -> new LookupOperator(chain, stage, lookup);
      case Stage.AsyncMap async -> new AsyncOperator(chain, stage, async);
      case Stage.Sink sink -> new SinkOperator(chain, stage, sink);
    };
  }
}
