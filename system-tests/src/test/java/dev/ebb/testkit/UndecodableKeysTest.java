package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The key "bad" can be encoded, but not decoded. Each record is a key and a command. */
class UndecodableKeysTest {
  private static final ScopedValue<Boolean> IS_VALIDATING = ScopedValue.newInstance();

  /** Fails before it has read the whole key. */
  private static final Codec<String> CUSTOM_CODEC =
      new Codec<>() {
        @Override
        public void encode(String key, Encoder encoder) {
          Codecs.STRING.encode(key, encoder);
          encoder.writeLong(0);
        }

        @Override
        public String decode(Decoder decoder) {
          String key = requireValidKey(Codecs.STRING.decode(decoder));
          decoder.readLong();
          return key;
        }
      };

  record Name(String text) {
    Name {
      if (IS_VALIDATING.isBound()) {
        requireValidKey(text);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void turnsOnlyItsTimerIntoDeadLetter(Revision revision) {
    for (int seed = 0; seed < 10; seed++) {
      SingleTask task = createTask(revision);
      task.loadBlock(revision, "a timer", "bad timer", "b timer");
      task.faults = new Random(seed);
      task.advanceTime(2000);

      assertThat(task.getTexts("results")).containsExactly("a", "b");
      assertThat(task.getTexts(Pipeline.DEAD_LETTER_TOPIC)).hasSize(1);
    }
  }

  @Test
  void turnsTimerThatIsDueAtOnceIntoDeadLetter() {
    SingleTask task = createTask(CUSTOM_CODEC, key -> key);
    task.advanceTime(2000);
    task.runBlock("a timer", "bad timer", "b timer");

    assertThat(task.getTexts("results")).containsExactly("a", "b");
    assertThat(task.getTexts(Pipeline.DEAD_LETTER_TOPIC)).hasSize(1);
  }

  @Test
  void turnsTimerIntoDeadLetterIfConstructorRejectsKey() {
    SingleTask task = createTask(Codecs.ofRecord(Name.class), Name::new);
    task.runBlock("bad timer", "b timer");
    ScopedValue.where(IS_VALIDATING, true).run(() -> task.advanceTime(2000));

    assertThat(task.getTexts("results")).containsExactly("Name[text=b]");
    assertThat(task.getTexts(Pipeline.DEAD_LETTER_TOPIC)).hasSize(1);
  }

  @Test
  void ignoresWakeupsThatOutliveAllEntriesOfKey() {
    SingleTask task = createTask(CUSTOM_CODEC, key -> key);
    task.runBlock("bad cancel", "b timer");
    task.advanceTime(1000);
    task.advanceTime(1000);

    assertThat(task.getTexts("results")).containsExactly("b");
    assertThat(task.getTexts(Pipeline.DEAD_LETTER_TOPIC)).isEmpty();
  }

  @Test
  void ignoresWakeupOfKeyThatBecameUndecodableAfterItsLastEntry() {
    var codec =
        new Codec<Name>() {
          @Override
          public void encode(Name key, Encoder encoder) {
            Codecs.STRING.encode(key.text(), encoder);
          }

          @Override
          public Name decode(Decoder decoder) {
            return new Name(Codecs.STRING.decode(decoder));
          }
        };
    SingleTask task = createTask(codec, Name::new);
    task.runBlock("bad cancel", "b timer");
    task.advanceTime(1000);

    assertThatCode(() -> ScopedValue.where(IS_VALIDATING, true).run(() -> task.advanceTime(1000)))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @EnumSource
  void expiresItsValues(Revision revision) {
    for (String command : List.of("count", "clear")) {
      SingleTask task = createTask(revision);
      task.loadBlock(revision, "bad count", "b count", "bad " + command);
      task.faults = new Random(0);
      task.advanceTime(5000);
      task.getTexts("results").clear();
      task.runBlock("bad count", "b count");

      assertThat(task.getTexts("results")).containsExactly("1", "1");
      assertThat(task.getTexts(Pipeline.DEAD_LETTER_TOPIC)).isEmpty();
    }
  }

  private static String requireValidKey(String key) {
    if (key.equals("bad")) {
      throw new IllegalArgumentException("key must not be " + key);
    }
    return key;
  }

  private static SingleTask createTask(Revision revision) {
    Supplier<SingleTask> factory = () -> createTask(CUSTOM_CODEC, key -> key);
    return revision == Revision.LATEST ? factory.get() : LegacyForm.call(factory);
  }

  private static <K> SingleTask createTask(Codec<K> codec, Function<String, K> keyFactory) {
    return new SingleTask(
        1,
        List.of(),
        pipeline ->
            pipeline
                .readFrom("commands")
                .map("parse", Format.TEXT::readValue, Codecs.STRING)
                .keyBy(
                    text -> keyFactory.apply(text.split(" ", 2)[0]),
                    KeyType.of(codec, String::valueOf))
                .process("execute", new CommandExecutor<>(), Codecs.STRING)
                .sinkTo("results", Format.TEXT::toMessage));
  }

  private record CommandExecutor<K>() implements KeyedProcessFunction<K, String, String> {
    static final long DUE_TIME_MS = SingleTask.START_MS + 1000;
    static final ValueState.Descriptor<Integer> COUNT =
        new ValueState.Descriptor<>("count", Codecs.INT, 0).withTtl(Duration.ofSeconds(2));

    @Override
    public void process(String text, KeyedContext<K, String> context) {
      ValueState<Integer> count = context.getState(COUNT);
      switch (text.split(" ", 2)[1]) {
        case "timer" -> context.setTimer(DUE_TIME_MS);
        case "cancel" -> {
          LongStream.range(DUE_TIME_MS, DUE_TIME_MS + 100).forEach(context::setTimer);
          LongStream.range(DUE_TIME_MS, DUE_TIME_MS + 100).forEach(context::deleteTimer);
        }
        case "clear" -> count.clear();
        default -> {
          count.set(count.get() + 1);
          context.emit(count.get().toString());
        }
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<K, String> context) {
      context.emit(String.valueOf(context.getKey()));
    }
  }
}
