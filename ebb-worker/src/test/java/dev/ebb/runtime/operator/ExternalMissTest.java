package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.external.ExternalValue;
import dev.ebb.state.StateUnavailableException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A call that has waited for an external value is repeated, whatever it did with the error. */
class ExternalMissTest {
  private static final ExternalValue VALUE =
      new ExternalValue("key") {
        @Override
        public Optional<Bytes> fetch() {
          throw new AssertionError("the test answers for the service");
        }
      };

  private enum Site {
    MAP,
    KEYED_PROCESS,
    SINK
  }

  private boolean isLoaded;

  @ParameterizedTest
  @EnumSource
  void repeatsCallThatPassesTheErrorOn(Site site) {
    assertRepeatedCalls(site, ExternalMissTest::resolveWord);
  }

  @ParameterizedTest
  @EnumSource
  void repeatsCallThatCatchesTheError(Site site) {
    assertRepeatedCalls(site, ExternalMissTest::resolveOrFallBack);
  }

  @ParameterizedTest
  @EnumSource
  void repeatsCallThatWrapsTheError(Site site) {
    assertRepeatedCalls(
        site,
        word ->
            CompletableFuture.completedFuture(word)
                .thenApply(ExternalMissTest::resolveWord)
                .join());
  }

  private void assertRepeatedCalls(Site site, UnaryOperator<String> function) {
    SingleTask task = createTask(site, function);
    // The calls of a new stage run one at a time.
    task.runWords(1, "warm ".repeat(40).split(" "));
    task.outputs.clear();

    assertThatThrownBy(() -> task.runWords(2, "first", "?", "between", "?", "last"))
        .isInstanceOf(StateUnavailableException.class);
    isLoaded = true;
    task.executor.drain(() -> false);
    task.executor.finishBlock();

    assertThat(task.outputs).containsExactly("first", "value", "between", "value", "last");
    assertThat(task.deadLetters).isEmpty();
  }

  private SingleTask createTask(Site site, UnaryOperator<String> function) {
    var pipeline = new Pipeline();
    var words = SingleTask.readWords(pipeline).keyBy(word -> word, KeyType.STRING);
    switch (site) {
      case MAP ->
          words.map("resolve", function, Codecs.STRING).sinkTo("out", Format.TEXT::toMessage);
      case KEYED_PROCESS ->
          words
              .<String>process(
                  "resolve", (word, context) -> context.emit(function.apply(word)), Codecs.STRING)
              .sinkTo("out", Format.TEXT::toMessage);
      case SINK -> words.sinkTo("out", word -> Format.TEXT.toMessage(function.apply(word)));
    }
    var task = new SingleTask(pipeline);
    task.executor.setExternalValues(
        (_, _) -> {
          if (!isLoaded) {
            throw StateUnavailableException.READS_PENDING;
          }
          return Optional.of(Bytes.encodeUtf8("value"));
        });
    return task;
  }

  private static String resolveWord(String word) {
    return word.equals("?") ? VALUE.get().orElseThrow().decodeUtf8() : word;
  }

  private static String resolveOrFallBack(String word) {
    try {
      return resolveWord(word);
    } catch (Throwable _) {
      return "fallback";
    }
  }
}
