package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The driver's replay has a cold cache, and fails unless it repeats the warm run's outputs. */
class CaughtMissTest {
  private static final ValueState.Descriptor<String> LAST =
      new ValueState.Descriptor<>("last", Codecs.STRING, "none");
  private static final MapState.Descriptor<String, String> NOTES =
      new MapState.Descriptor<>("notes", Codecs.STRING, Codecs.STRING);

  enum Caller {
    REFLECTION {
      @Override
      String readState(Supplier<String> read) {
        try {
          return (String) Supplier.class.getMethod("get").invoke(read);
        } catch (ReflectiveOperationException e) {
          throw new IllegalStateException(e.toString());
        }
      }
    },
    CATCH_ALL {
      @Override
      String readState(Supplier<String> read) {
        try {
          return read.get();
        } catch (Throwable _) {
          return "fallback";
        }
      }
    };

    abstract String readState(Supplier<String> read);
  }

  private record Reader(Caller caller) implements KeyedProcessFunction<String, String, String> {
    @Override
    public void process(String text, KeyedContext<String, String> context) {
      context.emit(caller.readState(context.getState(LAST)::get));
      context.getState(LAST).set(text);
      context.getState(NOTES).put("timer", "noted");
      context.setTimer(context.getTimeMs() + 1);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<String, String> context) {
      context.emit(caller.readState(() -> context.getState(NOTES).get("timer")));
    }
  }

  @ParameterizedTest
  @EnumSource
  void repeatsKeyedCallsAndTimers(Caller caller) {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                readKeyedTexts(pipeline)
                    .process("read", new Reader(caller), Codecs.STRING)
                    .sinkTo("out", Format.TEXT::toMessage))) {
      driver.sendText("in", "a");
      driver.sendText("in", "a");
      driver.advanceTime(Duration.ofSeconds(1));
      assertThat(driver.takeTexts("out")).containsExactly("none", "a", "noted");
    }
  }

  @ParameterizedTest
  @EnumSource
  void repeatsLookups(Caller caller) {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                pipeline
                    .readFrom("queries")
                    .lookUp(
                        "find",
                        readKeyedTexts(pipeline).toTable("table", text -> text, Codecs.STRING),
                        (_, table, context) -> context.emit(caller.readState(() -> table.get("a"))),
                        Codecs.STRING)
                    .sinkTo("out", Format.TEXT::toMessage))) {
      driver.sendText("in", "a");
      driver.sendText("queries", "");
      assertThat(driver.takeTexts("out")).containsExactly("a");
    }
  }

  private static KeyedStream<String, String> readKeyedTexts(Pipeline pipeline) {
    return pipeline
        .readFrom("in")
        .map("parse", Format.TEXT::readValue, Codecs.STRING)
        .keyBy(text -> text, KeyType.STRING);
  }
}
