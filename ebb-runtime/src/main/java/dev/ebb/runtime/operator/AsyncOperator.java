package dev.ebb.runtime.operator;

import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.SelfDescribingCodec;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.operator.CallResults.Result;
import dev.ebb.runtime.operator.HeldRecords.PendingCall;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic half of an asynchronous stage. It stores each record, and emits the first
 * logged result for it. It never calls the function: the task's owner does, through {@link
 * CallQueue}. See journal/decisions/async-calls.md.
 */
final class AsyncOperator extends Operator implements CallQueue {
  /** Keeps a block's results within an entry of the log. */
  private static final int MAX_RESULT_BYTES = 4 << 20;

  /** A record whose result has arrived, with either its output or its failure. */
  private record Completion(
      HeldRecords.Entry entry,
      @Nullable Object key,
      @Nullable Object output,
      @Nullable Throwable failure) {}

  /** The codec of one input, and the header that its stored records share. */
  private record InputForm(Codec<Object> codec, List<Message.Header> headers) {}

  private final Stage.AsyncMap operation;

  /** By the edge's id. The threads of the calls read it too. */
  private final Map<Integer, InputForm> formsByEdge = new ConcurrentHashMap<>();

  /** Once active it stays so, which keeps its indexes unique. */
  private final HeldRecords requests;

  private final List<Result> results = new ArrayList<>();
  private int nextResultIndex;

  AsyncOperator(ChainContext chain, Stage stage, Stage.AsyncMap operation) {
    super(chain, stage);
    this.operation = operation;
    requests = new HeldRecords(chain, stage.name());
  }

  /** Takes results for the block that has just begun. */
  void offerResults(CallResults offered) {
    if (offered.stageName().equals(stage.name())
        && offered.version() == getVersion()
        && !chain.isSpeculative) {
      results.addAll(offered.results());
    }
  }

  @Override
  boolean holdsRecords() {
    return true;
  }

  @Override
  public String getStageName() {
    return stage.name();
  }

  @Override
  public Stage.AsyncMap getOperation() {
    return operation;
  }

  @Override
  public int getVersion() {
    return chain.topology.getVersion();
  }

  @Override
  public long getFirstIndex() {
    return requests.getBounds().firstIndex();
  }

  @Override
  public long getEndIndex() {
    return requests.getBounds().endIndex();
  }

  @Override
  public @Nullable Request findRequest(long index) {
    HeldRecords.Entry entry = requests.findEntry(index);
    if (entry == null) {
      return null;
    }
    PendingCall call = getCall(entry);
    return new Request(
        call.id().blockNumber(), call.keyHash(), entry.message().length, () -> startCall(entry));
  }

  @Override
  public void prefetchRequests(long startIndex, long endIndex) {
    requests.prefetchEntries(LongStream.range(startIndex, Math.min(endIndex, getEndIndex())));
  }

  @Override
  void prepareBatch(RecordBatch batch) {
    if (requests.isActive()) {
      requests.prefetchEntries(LongStream.range(getEndIndex(), getEndIndex() + batch.size()));
    }
  }

  @Override
  public Bytes encodeResult(Object result) {
    byte[] encoded = chain.topology.callInForm(() -> operation.codec().toByteArray(result));
    if (encoded.length > MAX_RESULT_BYTES) {
      throw new IllegalArgumentException(
          "the call's result has %d bytes, but may have %d"
              .formatted(encoded.length, MAX_RESULT_BYTES));
    }
    return Bytes.wrap(encoded);
  }

  @Override
  void loadState() {
    requests.loadBounds();
    var _ = requests.findFirstEntry();
  }

  @Override
  CallLoop createLoop() {
    return CallLoop.create(this, (_, _) -> {});
  }

  @Override
  boolean tryHoldRecord(RecordBatch batch, int index) {
    if (!chain.isSpeculative) {
      Object key = chain.getKeys().get(batch.getKeyIndex(index));
      Edge edge = chain.getEdge(batch.getEdgeId(index));
      Message message = encodeRecord(edge, batch.getRecord(index));
      Bytes encodedKey = DeadLetters.encodeKey(stage, key);
      Watermark reached = watermark == null ? Watermark.INITIAL : watermark.createReport();
      var call =
          new PendingCall(
              chain.deadLetters.createId(),
              encodedKey,
              chain.hashKey(key),
              getVersion(),
              edge.id(),
              reached.confirmedTimeMs());
      requests.activateQueue();
      requests.addRecord(message, reached.timeMs(), call, findInputOrigin(batch, index));
    }
    return true;
  }

  @Override
  boolean hasPendingOutputs() {
    return getFirstIndex() < getEndIndex();
  }

  /** Passes on no more than the stage had reached when its oldest record arrived. */
  @Override
  Watermark limitWatermark(Watermark reached) {
    HeldRecords.Entry oldest = requests.findFirstEntry();
    return oldest == null
        ? reached
        : reached
            .withTime(Math.min(reached.timeMs(), oldest.watermarkMs()))
            .limitConfirmedTime(getCall(oldest).confirmedTimeMs());
  }

  /** Emits a batch of the block's results, which follow overdue timers and expiry as records do. */
  @Override
  boolean fireTimers(BooleanSupplier shouldYield) {
    if (results.isEmpty()) {
      return false;
    }
    chain.guard.enterSite(this);
    chain.clearKeys();
    List<Completion> completions;
    try {
      completions = takeCompletions();
    } catch (StateUnavailableException e) {
      chain.rollback();
      throw e;
    }
    completions.forEach(this::emitCompletion);
    outputs.routeRecords();
    return true;
  }

  /** Changes nothing if a read misses. */
  private List<Completion> takeCompletions() {
    var completions = new ArrayList<Completion>();
    var indexes = new LinkedHashSet<Long>();
    int endIndex = Math.min(results.size(), nextResultIndex + ChainExecutor.BATCH_SIZE);
    List<Result> batch = results.subList(nextResultIndex, endIndex);
    requests.prefetchEntries(batch.stream().mapToLong(Result::index));
    for (Result result : batch) {
      // An earlier owner may have logged a result too.
      HeldRecords.Entry entry = requests.findEntry(result.index());
      if (entry != null && indexes.add(result.index())) {
        completions.add(decodeCompletion(entry, result));
      }
    }
    requests.removeEntries(indexes);
    nextResultIndex = endIndex;
    if (nextResultIndex == results.size()) {
      results.clear();
      nextResultIndex = 0;
    }
    return completions;
  }

  private Completion decodeCompletion(HeldRecords.Entry entry, Result result) {
    if (result.failure() != null) {
      return new Completion(entry, null, null, result.failure().toThrowable());
    }
    try {
      var encodedKey = new Decoder(Objects.requireNonNull(getCall(entry).key()));
      Object key = Objects.requireNonNull(stage.keyType()).codec().decode(encodedKey);
      Object output = operation.codec().decode(new Decoder(result.value()));
      return new Completion(entry, key, output, null);
    } catch (Exception | AssertionError e) {
      return new Completion(entry, null, null, e);
    }
  }

  private void emitCompletion(Completion completion) {
    Throwable failure = completion.failure;
    if (failure == null) {
      beginCall(
          chain.getKeys().add(Objects.requireNonNull(completion.key)),
          DeadLetterReplayer.getPosition(getCall(completion.entry).id()));
      setCallOrigin(findResultOrigin(completion.entry));
      try {
        emit(Objects.requireNonNull(completion.output, "the decoded result is null"));
      } catch (Exception | AssertionError e) {
        abortCall();
        failure = e;
      }
    }
    if (failure != null) {
      chain.deadLetters.addFailedCall(stage, completion.entry.decodeMessage(), failure, checksum);
    }
    finishCall();
  }

  private CompletionStage<Object> startCall(HeldRecords.Entry entry) throws Exception {
    Object record = chain.topology.callInForm(() -> decodeRecord(entry));
    try (var _ = chain.topology.enterClassLoader()) {
      return Objects.requireNonNull(
          chain
              .topology
              .layout()
              .codecRules()
              .call(() -> operation.function().startCall(record, formatIdempotencyKey(entry))),
          "the function returned null");
    }
  }

  /** A record without an origin was made in the block that has stored it. */
  private String formatIdempotencyKey(HeldRecords.Entry entry) {
    RecordOrigin origin = entry.origin();
    if (origin != null) {
      return stage.name() + "-" + origin.formatHex();
    }
    RedriveHeader.Id id = getCall(entry).id();
    return stage.name()
        + "-"
        + id.timeMs()
        + "-"
        + id.shard()
        + "-"
        + id.blockNumber()
        + "-"
        + id.index();
  }

  /** Returns the origin of the call's result, for a later asynchronous stage. */
  private @Nullable RecordOrigin findResultOrigin(HeldRecords.Entry entry) {
    if (entry.origin() != null) {
      return entry.origin();
    }
    RedriveHeader.Id id = getCall(entry).id();
    return RecordOrigin.ofBlock(chain.task.chain(), id.shard(), id.blockNumber(), id.timeMs())
        .deriveChild(id.index());
  }

  private Message encodeRecord(Edge edge, Object record) {
    if (record instanceof Message message) {
      return chain.deadLetters.createHeaderTemplate(edge, record).appendTo(message);
    }
    InputForm form = formsByEdge.computeIfAbsent(edge.id(), _ -> createForm(edge, record));
    return new Message(null, Bytes.wrap(form.codec.toByteArray(record)), form.headers, -1);
  }

  private InputForm createForm(Edge edge, Object record) {
    return new InputForm(
        SelfDescribingCodec.enableWithin(edge.input().codec()),
        chain
            .deadLetters
            .createHeaderTemplate(edge, record)
            .appendTo(new Message(null, null))
            .headers());
  }

  /** Converting a record as a dead letter is slow, and needed only after a restart or a deploy. */
  private Object decodeRecord(HeldRecords.Entry entry) {
    PendingCall call = getCall(entry);
    InputForm form = call.version() == getVersion() ? formsByEdge.get(call.edgeId()) : null;
    if (form != null) {
      Message stored = Message.CODEC.fromByteArray(entry.message());
      if (stored.headers().equals(form.headers)) {
        return form.codec.decode(new Decoder(Objects.requireNonNull(stored.value())));
      }
    }
    return chain.heldRecordDecoder.apply(entry.decodeMessage());
  }

  /** A stage of another kind may have held the record under this one's name. */
  private static PendingCall getCall(HeldRecords.Entry entry) {
    PendingCall call = entry.call();
    if (call != null) {
      return call;
    }
    RedriveHeader header = RedriveHeader.find(entry.decodeMessage()).orElseThrow();
    return new PendingCall(header.id(), header.key(), 0, /* version= */ 0, /* edgeId= */ 0, 0);
  }
}
