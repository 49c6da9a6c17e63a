package dev.ebb.runtime.operator;

import dev.ebb.api.LateRecordException;
import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.SelfDescribingCodec;
import dev.ebb.api.codec.UnsupportedTypeException;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.control.Counters;
import dev.ebb.cluster.control.ErrorTypes;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.call.StageFailedError;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.handoff.HandoffHeader;
import dev.ebb.runtime.keyed.UnreadableKey;
import dev.ebb.runtime.redrive.FailedTimer;
import dev.ebb.runtime.redrive.LargeDeadLetters;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes a task's failed records to the dead-letter topic. That cannot fail: a record that cannot
 * be stored whole is described instead. An exception's text may vary in a replay.
 */
final class DeadLetters {
  private static final int MAX_FRAME_COUNT = 30;
  private static final int MAX_STACK_LENGTH = 32_000;

  /** Applies to the key and to the value of a dead letter that only describes its record. */
  private static final int MAX_EXCERPT_BYTES = 64 << 10;

  /**
   * A record of {@code edge} that its codec cannot decode. A keyBy has yet to select a null key.
   */
  record EncodedRecord(Edge edge, @Nullable Bytes key, Schema schema, Bytes value) {}

  private final ChainContext chain;
  private final Map<Counters.Key, Long> countsByError = new LinkedHashMap<>();

  /** Covers the current block's dead letters that no stage's checksum does. */
  private final CRC32C ownChecksum = new CRC32C();

  private boolean hasOwnChecksum;
  private int countInBlock;
  private int lowestIndexInBlock;

  DeadLetters(ChainContext chain) {
    this.chain = chain;
  }

  void beginBlock() {
    lowestIndexInBlock = 0;
    countInBlock = 0;
    ownChecksum.reset();
    hasOwnChecksum = false;
  }

  /** Returns nothing if each dead letter of the current block is in a stage's checksum. */
  OptionalInt findOwnChecksum() {
    return hasOwnChecksum ? OptionalInt.of((int) ownChecksum.getValue()) : OptionalInt.empty();
  }

  /** Passes on the counts, by stage and error type, since the previous call. */
  void collectCounts(Consumer<Counters.Count> target) {
    if (!countsByError.isEmpty()) {
      countsByError.forEach((key, count) -> target.accept(key.withValue(count)));
      countsByError.clear();
    }
  }

  /** Writes a record that failed on {@code edge} or in its target, so that it can be replayed. */
  void addRecord(Edge edge, @Nullable Object key, Object record, Throwable cause, CRC32C checksum) {
    addRecord(edge, key, record, cause, checksum, null);
  }

  /** Like {@link #addRecord}, for a record on which its stage has failed. */
  void addInput(StageInput input, @Nullable Object key, Throwable cause, CRC32C checksum) {
    addRecord(input.getEdge(), key, input.getRecord(), cause, checksum, input);
  }

  private void addRecord(
      Edge edge,
      @Nullable Object key,
      Object record,
      Throwable cause,
      CRC32C checksum,
      @Nullable StageInput input) {
    if (chain.isSpeculative) {
      return;
    }
    Stage stage = edge.target();
    stopIfRequired(stage, cause);
    checksum.update(stage.index());
    String keyText = chain.formatKey(key);
    Bytes messageKey = keyText == null ? null : Bytes.encodeUtf8(keyText);
    if (CallGuard.hasDeadLetterFailed(cause)) {
      Bytes className = Bytes.encodeUtf8(record.getClass().getName());
      writeDeadLetter(stage.name(), new Message(messageKey, className), cause, () -> null);
      return;
    }
    Message original = tryEncodeOriginal(edge, messageKey, record);
    if (original == null
        && cause instanceof UnsupportedTypeException
        && chain.topology.layout().hasLegacyHistory()
        && !LegacyForm.isActive()) {
      // The pipeline could store this record before its upgrade, and that form is replayable.
      LegacyForm.run(() -> addRecord(edge, key, record, cause, checksum, input));
      return;
    }
    if (original != null) {
      writeDeadLetter(stage.name(), original, cause, () -> createHeader(edge, key, record));
    } else if (input == null || !tryWriteEarlierInput(stage, input, key, messageKey, cause)) {
      writeDeadLetter(
          stage.name(), new Message(messageKey, describeRecord(record)), cause, () -> null);
    }
  }

  private void stopIfRequired(Stage stage, Throwable cause) {
    if (stage.stopsOnException()
        && !chain.isSpeculative
        && !CallGuard.isSkip(cause)
        && !(cause instanceof LateRecordException)) {
      throw new StageFailedError(cause);
    }
  }

  /** Writes the latest encodable record of those that {@code refused} alone was made of. */
  private boolean tryWriteEarlierInput(
      Stage failed,
      StageInput refused,
      @Nullable Object key,
      @Nullable Bytes messageKey,
      Throwable cause) {
    StageInput earlier = refused.findSoleCause().orElse(null);
    if (earlier == null) {
      return false;
    }
    Message original = tryEncodeOriginal(earlier.getEdge(), messageKey, earlier.getRecord());
    if (original == null) {
      return tryWriteEarlierInput(failed, earlier, key, messageKey, cause);
    }
    writeDeadLetter(
        failed.name(),
        original,
        cause,
        () -> createHeader(earlier.getEdge(), key, earlier.getRecord()));
    return true;
  }

  private static @Nullable Message tryEncodeOriginal(
      Edge edge, @Nullable Bytes messageKey, Object record) {
    return record instanceof Message message
        ? message
        : UserCode.tryCall(() -> new Message(messageKey, encodeRecord(edge, record))).orElse(null);
  }

  /** Returns a record of {@code edge} in the form that {@link DeadLetterReplayer} reads. */
  Message createReplayableMessage(Edge edge, @Nullable Object key, Object record) {
    Message original =
        record instanceof Message message ? message : new Message(null, encodeRecord(edge, record));
    return createHeader(edge, key, record).appendTo(original);
  }

  /** Returns the header of any record like {@code record}, with placeholders for its id and key. */
  RedriveHeader createHeaderTemplate(Edge edge, Object record) {
    var id = new RedriveHeader.Id(0, 0, 0, 0);
    return record instanceof Message message
        ? createHeader(id, edge, Bytes.EMPTY, null, message.headers().size())
        : createHeader(id, edge, Bytes.EMPTY, edge.input().codec().getSchema(), 0);
  }

  private static Bytes encodeRecord(Edge edge, Object record) {
    return Bytes.wrap(SelfDescribingCodec.enableWithin(edge.input().codec()).toByteArray(record));
  }

  /** Writes {@code original}, which is no record that {@code stage} could take again. */
  void addMessage(Stage stage, Message original, Throwable cause, CRC32C checksum) {
    if (!chain.isSpeculative) {
      checksum.update(stage.index());
      writeDeadLetter(stage.name(), original, cause, () -> null);
    }
  }

  /** Writes {@code record} so that a version with a repaired codec can replay it. */
  void addEncodedRecord(EncodedRecord record, Throwable cause, CRC32C checksum) {
    if (!chain.isSpeculative) {
      Stage stage = record.edge.target();
      checksum.update(stage.index());
      RedriveHeader.Id id = createNegativeId();
      writeDeadLetter(
          stage.name(),
          new Message(null, record.value),
          cause,
          () -> createHeader(id, record.edge, record.key, record.schema, /* headerCount= */ 0));
    }
  }

  /** Writes a timer whose call has failed, so that a replay can set it again. */
  void addTimer(
      Stage stage, String input, Object key, long timeMs, Throwable cause, CRC32C checksum) {
    stopIfRequired(stage, cause);
    checksum.update(stage.index());
    RedriveHeader.Id id = createNegativeId();
    writeDeadLetter(
        stage.name(),
        FailedTimer.create(Objects.requireNonNull(chain.formatKey(key)), timeMs).message(),
        cause,
        () -> FailedTimer.createHeader(id, stage.name(), input, encodeKey(stage, key)));
  }

  /**
   * Writes a record whose stage or link this version lacks. A replay needs {@code headerFactory}.
   */
  void addOrphanedRecord(
      String removedName,
      Message original,
      @Nullable Function<RedriveHeader.Id, RedriveHeader> headerFactory) {
    updateOwnChecksum(removedName);
    RedriveHeader header = headerFactory == null ? null : headerFactory.apply(createNegativeId());
    writeDeadLetter(removedName, original, createOrphanError(), () -> header);
  }

  /** Passes {@code deadLetter} to the task of {@code shard} in this chain, which replays it. */
  void forwardDeadLetter(Message deadLetter, RedriveHeader header, int shard) {
    List<Layout.Link> links = chain.topology.layout().links();
    int linkIndex =
        IntStream.range(0, links.size())
            .filter(index -> links.get(index).targetChain() == chain.task.chain())
            .findFirst()
            .orElseThrow(this::createOrphanError);
    Encoder handoff = chain.beginRecord();
    handoff.writeVarLong(HandoffHeader.ofDeadLetter(linkIndex));
    Message.CODEC.encode(deadLetter, handoff);
    // A replay of the block may encode a held record's hash table in another order.
    var checkedForm = new Encoder();
    checkedForm.writeVarLong(shard);
    chain.sendHandoff(chain.task.chain(), shard, ownChecksum, checkedForm);
    updateOwnChecksum(header.stage());
  }

  /** Writes a dead letter again that could not be given to its stage. */
  void addFailedReplay(Message deadLetter, RedriveHeader header, Throwable cause) {
    updateOwnChecksum(header.stage());
    writeAgain(deadLetter, header, cause);
  }

  private void writeAgain(Message deadLetter, RedriveHeader header, Throwable cause) {
    writeDeadLetter(
        header.stage(),
        header.removeFailureHeaders(deadLetter),
        cause,
        // An excerpt fails only if an accepted loss has taken its record.
        () -> header.input().equals(LargeDeadLetters.INPUT) ? null : header.withId(createId()));
  }

  private void updateOwnChecksum(String stageName) {
    hasOwnChecksum = true;
    ownChecksum.update(stageName.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes a record of {@link #createReplayableMessage} whose outside call has failed. */
  void addFailedCall(Stage stage, Message request, Throwable cause, CRC32C checksum) {
    RedriveHeader header = RedriveHeader.find(request).orElseThrow();
    checksum.update(stage.index());
    String keyText =
        stage.keyType() == null
            ? null
            : UserCode.tryCall(
                    () ->
                        chain.formatKey(
                            header.decodeKey(Objects.requireNonNull(stage.keyType()).codec())))
                .orElse(null);
    writeAgain(
        keyText == null || header.schema() == null
            ? request
            : new Message(Bytes.encodeUtf8(keyText), request.value()),
        header,
        cause);
  }

  IllegalStateException createOrphanError() {
    return new IllegalStateException(
        "version " + chain.topology.getVersion() + " has no stage that reads this record");
  }

  /** Returns the value of the dead letter of a record that its codec rejects. */
  static Bytes describeRecord(Object record) {
    return Bytes.encodeUtf8(UserCode.describeObject(record, ChainContext.MAX_RECORD_BYTES));
  }

  /** Writes the first form that can be stored: replayable, whole, without headers, an excerpt. */
  private void writeDeadLetter(
      String stageName,
      Message original,
      Throwable cause,
      Supplier<@Nullable RedriveHeader> headerFactory) {
    Throwable failure = UserCode.copyFailure(cause);
    countsByError.merge(
        new Counters.Key(stageName, ErrorTypes.getCounterName(failure.toString())), 1L, Long::sum);
    Message whole =
        UserCode.tryCall(() -> describeFailure(stageName, original, failure)).orElse(null);
    if (whole != null) {
      Message replayable =
          UserCode.tryCall(headerFactory)
              .flatMap(header -> UserCode.tryCall(() -> header.appendTo(whole)))
              .orElse(null);
      if ((replayable != null
              && (chain.tryAppendDeadLetter(replayable) || tryStoreLarge(replayable, failure)))
          || chain.tryAppendDeadLetter(whole)) {
        return;
      }
    }
    if (!chain.tryAppendDeadLetter(describeFailure(stageName, removeHeaders(original), failure))
        && !chain.tryAppendDeadLetter(
            describeFailure(stageName, createExcerpt(original), failure))) {
      throw new IllegalStateException("cannot encode a dead letter of stage '" + stageName + "'");
    }
  }

  /** Keeps {@code replayable} in the store, and writes an excerpt through which it is replayed. */
  private boolean tryStoreLarge(Message replayable, Throwable failure) {
    byte[] encoded = UserCode.tryCall(() -> Message.CODEC.toByteArray(replayable)).orElse(null);
    if (encoded == null) {
      return false;
    }
    RedriveHeader header = RedriveHeader.find(replayable).orElseThrow();
    var reference =
        new RedriveHeader(
            header.id(),
            header.stage(),
            LargeDeadLetters.INPUT,
            header.key(),
            null,
            /* headerCount= */ 1,
            null,
            /* isTopic= */ false,
            header.hasLegacyForm(),
            /* stateChoice= */ null);
    if (!chain.tryAppendDeadLetter(
        reference.appendTo(describeFailure(header.stage(), createExcerpt(replayable), failure)))) {
      return false;
    }
    chain.output.getLargeDeadLetters().addDeadLetter(header.id(), encoded);
    return true;
  }

  private RedriveHeader createHeader(Edge edge, @Nullable Object key, Object record) {
    Bytes encodedKey = encodeKey(edge.target(), key); // If it fails, no id must be used up.
    return record instanceof Message message
        ? createHeader(createId(), edge, encodedKey, null, message.headers().size())
        : createHeader(createId(), edge, encodedKey, edge.input().codec().getSchema(), 0);
  }

  private RedriveHeader createHeader(
      RedriveHeader.Id id,
      Edge edge,
      @Nullable Bytes key,
      @Nullable Schema schema,
      int headerCount) {
    Stage stage = edge.target();
    return new RedriveHeader(
        id,
        stage.name(),
        RedriveInputs.describeInput(edge),
        key,
        schema,
        headerCount,
        key == null ? new RedriveInputs(chain).listExcludedStages(edge) : null,
        stage.isTopic());
  }

  static @Nullable Bytes encodeKey(Stage stage, @Nullable Object key) {
    if (key instanceof UnreadableKey unreadable) {
      return unreadable.encoding();
    }
    return key == null || stage.keyType() == null
        ? null
        : Bytes.wrap(stage.keyType().codec().toByteArray(key));
  }

  RedriveHeader.Id createId() {
    return createId(countInBlock++);
  }

  /** Leaves the decoded records of a block the ids that every release gives them. */
  private RedriveHeader.Id createNegativeId() {
    return createId(--lowestIndexInBlock);
  }

  private RedriveHeader.Id createId(int index) {
    return new RedriveHeader.Id(chain.task.shard(), chain.blockNumber, chain.timeMs, index);
  }

  private static Message removeHeaders(Message original) {
    return new Message(original.key(), original.value(), List.of(), original.timestampMs())
        .withHeader("omitted", "the record's headers");
  }

  private static Message createExcerpt(Message original) {
    return new Message(
            truncateBytes(original.key()),
            truncateBytes(original.value()),
            List.of(),
            original.timestampMs())
        .withHeader(
            "omitted",
            "the record's headers, and its key and value after " + MAX_EXCERPT_BYTES + " bytes");
  }

  private static @Nullable Bytes truncateBytes(@Nullable Bytes bytes) {
    return bytes == null
        ? null
        : new Bytes(bytes.array(), bytes.offset(), Math.min(bytes.length(), MAX_EXCERPT_BYTES));
  }

  private static Message describeFailure(String stageName, Message original, Throwable failure) {
    return original
        .withHeader("stage", stageName)
        .withHeader("error", failure.toString())
        .withHeader("stack", UserCode.truncateText(formatStack(failure), MAX_STACK_LENGTH));
  }

  /** Omits the engine's frames below the call, which differ in a replay. */
  private static String formatStack(Throwable failure) {
    var lines = new StringJoiner("\n");
    Arrays.stream(failure.getStackTrace())
        .limit(MAX_FRAME_COUNT)
        .takeWhile(frame -> !frame.getClassName().startsWith(DeadLetters.class.getPackageName()))
        .forEach(
            frame ->
                lines.add(
                    "at %s.%s(%s:%s)"
                        .formatted(
                            frame.getClassName(),
                            frame.getMethodName(),
                            frame.getFileName(),
                            frame.getLineNumber())));
    Throwable cause = failure.getCause();
    if (cause != null) {
      lines.add("Caused by: " + cause).add(formatStack(cause));
    }
    return lines.toString().stripTrailing();
  }
}
