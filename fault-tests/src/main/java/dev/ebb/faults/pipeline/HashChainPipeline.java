package dev.ebb.faults.pipeline;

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
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Passes each event through three stages with different keys, each of which appends it to a hash
 * chain. The later stages merge many event keys, so their chains also record an interleaving, which
 * a replay has to reproduce. Each deploy must raise the parameter {@code revision}.
 */
public final class HashChainPipeline implements PipelineDefinition {
  public static final String NAME = "hash-chain";
  public static final String INPUT_TOPIC = "events";
  public static final String OUTPUT_TOPIC = "traces";
  public static final int STAGE_COUNT = 3;
  public static final String PARSING_STAGE = "parse";
  public static final String LAST_STAGE = "third";
  public static final int LAST_STAGE_KEY_COUNT = 61;

  /** Returns the key under which a stage processes {@code event}. */
  public static int getStageKey(int stageIndex, EventId event) {
    return switch (stageIndex) {
      case 0 -> event.key();
      case 1 -> event.key() % 251;
      default -> event.key() % LAST_STAGE_KEY_COUNT;
    };
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    int revision = parameters.getInt("revision", 0);
    boolean hasFailingRecords = parameters.getInt(RecordFailures.PARAMETER, 0) != 0;
    boolean isAlternate = revision % 2 == 1;
    Codec<Trace> codec = isAlternate ? AlternateCodecs.TRACE : Codecs.ofRecord(Trace.class);
    var chainFunction =
        new ChainFunction(
            revision,
            isAlternate ? AlternateCodecs.CHAIN_STATE : Codecs.ofRecord(ChainState.class));
    Stream<Trace> first =
        pipeline
            .readFrom(INPUT_TOPIC)
            .<Trace>flatMap(
                PARSING_STAGE,
                (message, context) -> {
                  Trace trace = parseMessage(message);
                  context.emit(trace);
                  if (hasFailingRecords) {
                    RecordFailures.disturbCall(trace, context);
                  }
                },
                codec)
            .keyBy(trace -> getStageKey(0, trace.event()), KeyType.INT)
            .process("first", chainFunction, codec);
    Stream<Trace> second =
        keyForStage(1, first, codec, parameters)
            .process("second", chainFunction, codec)
            .process("delay", new DelayFunction(codec), codec);
    keyForStage(2, second, codec, parameters)
        .process(LAST_STAGE, chainFunction, codec)
        .sinkTo(OUTPUT_TOPIC, trace -> new Message(null, Bytes.encodeUtf8(trace.toString())));
  }

  private static KeyedStream<Integer, Trace> keyForStage(
      int stageIndex, Stream<Trace> traces, Codec<Trace> codec, Parameters parameters) {
    Function<Trace, Integer> keySelector = trace -> getStageKey(stageIndex, trace.event());
    return parameters.getInt(FillerRecords.PARAMETER, 0) == 0
        ? traces.keyBy(keySelector, KeyType.INT)
        : FillerRecords.keyWithFillers("fillers-" + stageIndex, traces, keySelector, codec);
  }

  private static Trace parseMessage(Message message) {
    String text = Objects.requireNonNull(message.value()).decodeUtf8();
    return new Trace(EventId.parse(text), 0, List.of());
  }

  /** Holds records in state until a timer fires, so that a lost timer shows as a lost record. */
  private static final class DelayFunction implements KeyedProcessFunction<Integer, Trace, Trace> {
    private static final int DELAY_MS = 10;

    private final ListState.Descriptor<Trace> pendingDescriptor;

    DelayFunction(Codec<Trace> codec) {
      pendingDescriptor = new ListState.Descriptor<>("pending", codec);
    }

    @Override
    public void process(Trace trace, KeyedContext<Integer, Trace> context) {
      ListState<Trace> pending = context.getState(pendingDescriptor);
      if (pending.size() == 0) {
        context.setTimer(context.getTimeMs() + DELAY_MS);
      }
      pending.add(trace);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Integer, Trace> context) {
      ListState<Trace> pending = context.getState(pendingDescriptor);
      pending.getAll().forEach(context::emit);
      pending.clear();
    }
  }
}
