package dev.ebb.worker.operator;

import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.worker.deploy.Edge;
import dev.ebb.worker.topic.ReplayHeader;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes a task's failed records to the dead-letter topic. An exception's text may vary in a
 * replay.
 */
final class DeadLetters {
  private static final int MAX_CAUSE_COUNT = 5;
  private static final int MAX_FRAME_COUNT = 30;

  private final ChainContext chain;
  private int countInBlock;

  DeadLetters(ChainContext chain) {
    this.chain = chain;
  }

  void beginBlock() {
    countInBlock = 0;
  }

  /** Writes a record that failed on {@code edge} or in its target, so that it can be replayed. */
  void addRecord(Edge edge, @Nullable Object key, Object record, Throwable cause, CRC32C checksum) {
    if (chain.isSpeculative) {
      return;
    }
    Stage stage = edge.target();
    Codec<Object> codec = edge.input().codec();
    checksum.update(stage.index());
    Message original = new Call(stage.name(), key, record, codec).toMessage();
    Message deadLetter = describeFailure(stage.name(), original, cause);
    try {
      Bytes encodedKey =
          key == null || stage.keyType() == null
              ? null
              : Bytes.wrap(stage.keyType().codec().toByteArray(key));
      if (record instanceof Message
          || Bytes.wrap(codec.toByteArray(record)).equals(original.value())) {
        deadLetter =
            new ReplayHeader(
                    createId(),
                    stage.name(),
                    edge.getOutputName(),
                    encodedKey,
                    record instanceof Message ? null : codec.getSchema(),
                    original.headers().size())
                .appendTo(deadLetter);
      }
    } catch (RuntimeException | StackOverflowError _) {
      // A codec is what failed, so the dead letter only describes the record.
    }
    chain.appendDeadLetter(deadLetter);
  }

  /** Writes {@code original}, which is no record that {@code stage} could take again. */
  void addMessage(Stage stage, Message original, Throwable cause, CRC32C checksum) {
    if (!chain.isSpeculative) {
      checksum.update(stage.index());
      chain.appendDeadLetter(describeFailure(stage.name(), original, cause));
    }
  }

  /** Writes a record whose stage or link this version lacks. */
  void addOrphanedRecord(String removedName, Message original) {
    chain.appendDeadLetter(describeFailure(removedName, original, createOrphanError()));
  }

  /** Writes a dead letter again that could not be given to its stage. */
  void addFailedReplay(Message deadLetter, ReplayHeader header, Throwable cause) {
    chain.appendDeadLetter(
        header
            .withId(createId())
            .appendTo(
                describeFailure(header.stage(), header.removeFailureHeaders(deadLetter), cause)));
  }

  IllegalStateException createOrphanError() {
    return new IllegalStateException(
        "version " + chain.topology.getVersion() + " has no stage that reads this record");
  }

  private ReplayHeader.Id createId() {
    return new ReplayHeader.Id(chain.task.shard(), chain.blockNumber, chain.timeMs, countInBlock++);
  }

  private static Message describeFailure(String stageName, Message original, Throwable cause) {
    return original
        .withHeader("stage", stageName)
        .withHeader("error", replaceUnpairedSurrogates(cause.toString()))
        .withHeader("stack", replaceUnpairedSurrogates(formatStack(cause)));
  }

  /** An exception's message may quote any text, and the dead letter must still be written. */
  private static String replaceUnpairedSurrogates(String text) {
    return Bytes.encodeUtf8(text).decodeUtf8();
  }

  /** Omits the engine's frames below the call, which differ in a replay. */
  private static String formatStack(Throwable failure) {
    var lines = new StringJoiner("\n");
    Throwable cause = failure;
    for (int depth = 0; cause != null && depth < MAX_CAUSE_COUNT; depth++) {
      if (depth > 0) {
        lines.add("Caused by: " + cause);
      }
      Arrays.stream(cause.getStackTrace())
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
      cause = cause.getCause();
    }
    return lines.toString();
  }
}
