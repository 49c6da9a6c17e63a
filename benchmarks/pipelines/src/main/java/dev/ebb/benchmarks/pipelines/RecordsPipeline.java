package dev.ebb.benchmarks.pipelines;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.ValueState;
import java.util.Objects;

/**
 * The pipeline of {@code ebb bench records}. It folds each record's token into its key's digest,
 * and writes that to {@code results} at the key's final record. The parameter {@code stage} selects
 * the kind of state that the tokens pass through.
 */
public final class RecordsPipeline implements PipelineDefinition {
  private static final int TOKEN_OFFSET = "{\"token\":\"".length();
  static final long FINAL_TOKEN = Bytes.encodeUtf8("--------").toByteBuffer().getLong();
  private static final int LIST_SIZE = 64;

  private static final ValueState.Descriptor<Long> DIGEST =
      new ValueState.Descriptor<>("digest", Codecs.LONG, 0L);
  private static final ListState.Descriptor<Long> TOKENS =
      new ListState.Descriptor<>("tokens", Codecs.LONG);
  private static final ValueState.Descriptor<Bytes> LAST_VALUE =
      new ValueState.Descriptor<>("last-value", Codecs.BYTES, Bytes.EMPTY);

  @Override
  public String getName() {
    return "records";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    String stageName = parameters.getString("stage").orElse("digest");
    Stream<Message> records = pipeline.readFrom("records");
    Stream<Message> results =
        switch (stageName) {
          case "tumbling" -> RecordWindows.addStages(records, /* slideCount= */ 1);
          case "sliding" -> RecordWindows.addStages(records, /* slideCount= */ 6);
          case "updating" -> RecordWindows.addUpdatingStages(records);
          case "interval_join" ->
              RecordOperators.addStages(records, RecordOperators::joinIntervals);
          case "temporal_join" -> RecordOperators.addStages(records, RecordOperators::joinVersions);
          case "deduplicate", "deduplicate_event_time" ->
              RecordOperators.addStages(
                  records,
                  spans -> RecordOperators.deduplicate(spans, !stageName.equals("deduplicate")));
          case "async" -> RecordOperators.addStages(records, RecordOperators::callService);
          default -> keyRecords(records).process(stageName, createStage(stageName), Message.CODEC);
        };
    results.sinkTo("results", result -> result);
  }

  static KeyedStream<String, Message> keyRecords(Stream<Message> records) {
    return records.keyBy(
        record -> Objects.requireNonNull(record.key()).decodeUtf8(), KeyType.STRING);
  }

  private static KeyedProcessFunction<String, Message, Message> createStage(String stageName) {
    return switch (stageName) {
      case "digest" -> (record, context) -> addToDigest(readToken(record), context);
      case "list" -> RecordsPipeline::passThroughList;
      case "map" -> CheckedStates::countInMap;
      case "ttl_value" -> CheckedStates::writeExpiringValue;
      case "ttl_map" -> CheckedStates::addExpiringMapping;
      case "ttl_list" -> CheckedStates::addExpiringElement;
      case "overwrite" -> RecordsPipeline::overwriteValue;
      case "timer" -> new TimerStage();
      case "copy" -> (record, context) -> context.emit(record);
      default -> throw new IllegalArgumentException("stage '" + stageName + "' is unknown");
    };
  }

  private static void passThroughList(Message record, KeyedContext<String, Message> context) {
    ListState<Long> tokens = context.getState(TOKENS);
    long token = readToken(record);
    tokens.add(token);
    if (token == FINAL_TOKEN) {
      tokens.getAll().forEach(remaining -> addToDigest(remaining, context));
      tokens.clear();
    } else if (tokens.size() > LIST_SIZE) {
      addToDigest(tokens.removeFirst(), context);
    }
  }

  private static void overwriteValue(Message record, KeyedContext<String, Message> context) {
    ValueState<Bytes> lastValue = context.getState(LAST_VALUE);
    Bytes previous = lastValue.get();
    lastValue.set(Objects.requireNonNull(record.value()));
    if (previous.length() > 0) {
      addToDigest(readToken(previous), context);
    }
    if (readToken(record) == FINAL_TOKEN) {
      addToDigest(FINAL_TOKEN, context);
    }
  }

  private static void addToDigest(long token, KeyedContext<String, Message> context) {
    ValueState<Long> digest = context.getState(DIGEST);
    if (token == FINAL_TOKEN) {
      emitDigest(digest.get(), context);
    } else {
      digest.set(foldToken(digest.get(), token));
    }
  }

  static long foldToken(long digest, long token) {
    return Long.rotateLeft((digest + token) * 0x9E3779B97F4A7C15L, 29);
  }

  static void emitDigest(long digest, KeyedContext<String, Message> context) {
    context.emit(
        new Message(Bytes.encodeUtf8(context.getKey()), Bytes.encodeUtf8(Long.toString(digest))));
  }

  /** Fails the call, so that the key's digest is wrong or missing. */
  static void requireExpected(boolean isExpected, String subject) {
    if (!isExpected) {
      throw new IllegalStateException(subject + " has unexpected content");
    }
  }

  static long readToken(Message record) {
    return readToken(Objects.requireNonNull(record.value()));
  }

  private static long readToken(Bytes value) {
    return value.toByteBuffer().getLong(TOKEN_OFFSET);
  }

  /** Sets a timer for each record, and writes a key's digest only once all of them have fired. */
  private static final class TimerStage implements KeyedProcessFunction<String, Message, Message> {
    private static final long DELAY_MS = 10_000;

    private record Pending(int count, long lastTimeMs, boolean hasFinalRecord) {}

    private static final ValueState.Descriptor<Pending> PENDING =
        new ValueState.Descriptor<>(
            "pending", Codecs.ofRecord(Pending.class), new Pending(0, 0, false));

    @Override
    public void process(Message record, KeyedContext<String, Message> context) {
      long token = readToken(record);
      if (token != FINAL_TOKEN) {
        addToDigest(token, context);
      }
      ValueState<Pending> state = context.getState(PENDING);
      Pending pending = state.get();
      long timeMs = Math.max(context.getTimeMs() + DELAY_MS, pending.lastTimeMs + 1);
      context.setTimer(timeMs);
      state.set(new Pending(pending.count + 1, timeMs, token == FINAL_TOKEN));
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<String, Message> context) {
      ValueState<Pending> state = context.getState(PENDING);
      Pending pending = state.get();
      state.set(new Pending(pending.count - 1, pending.lastTimeMs, pending.hasFinalRecord));
      if (pending.count == 1 && pending.hasFinalRecord) {
        addToDigest(FINAL_TOKEN, context);
      }
    }
  }
}
