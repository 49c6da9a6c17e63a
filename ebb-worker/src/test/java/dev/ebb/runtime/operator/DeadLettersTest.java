package dev.ebb.runtime.operator;

import static dev.ebb.runtime.operator.SingleTask.getHeader;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.control.ErrorTypes;
import dev.ebb.runtime.redrive.RedriveHeader;
import org.junit.jupiter.api.Test;

/** A failed record becomes one storable dead letter, whatever it and its exception do. */
class DeadLettersTest {
  private record Account(String name) {
    @Override
    public String toString() {
      throw new UnsupportedOperationException();
    }
  }

  private static final class BrokenException extends RuntimeException {
    @Override
    public String getMessage() {
      throw new NoClassDefFoundError();
    }

    @Override
    public synchronized Throwable getCause() {
      return this;
    }

    @Override
    public StackTraceElement[] getStackTrace() {
      return new StackTraceElement[] {null};
    }
  }

  private static final KeyType<Account> ACCOUNT_KEY =
      KeyType.of(Codecs.ofRecord(Account.class), account -> "account-" + account.name);

  private final Pipeline pipeline = new Pipeline();
  private final Stream<String> words = SingleTask.readWords(pipeline);

  @Test
  void countsDeadLettersByStageAndErrorType() {
    failOnBadWord(new IllegalStateException("a user's data"));
    var task = new SingleTask(pipeline);

    task.runWords(1, "bad", "good", "bad");
    task.runWords(2, "bad");

    assertThat(task.executor.listCounts())
        .map(
            count ->
                count.stage()
                    + " "
                    + ErrorTypes.findErrorType(count).orElseThrow()
                    + " "
                    + count.value())
        .containsExactly("results java.lang.IllegalStateException 3");
  }

  @Test
  void truncatesAnOversizedError() {
    failOnBadWord(new IllegalStateException("x".repeat(20 << 20), new Error("y".repeat(20 << 20))));

    Message deadLetter = runUntilDeadLetter();

    assertThat(getHeader(deadLetter, "error"))
        .startsWith("java.lang.IllegalStateException: xxx")
        .hasSizeLessThan(5000);
    assertThat(getHeader(deadLetter, "stack")).contains("Caused by: java.lang.Error: yyy");
    assertThat(RedriveHeader.find(deadLetter)).isPresent();
  }

  @Test
  void namesTheClassOfAnExceptionWhoseMethodsThrow() {
    failOnBadWord(new BrokenException());

    assertThat(getHeader(runUntilDeadLetter(), "error")).endsWith("$BrokenException");
  }

  @Test
  void keepsAnOversizedRecordWholeIfItCanBeStored() {
    expandBadWord(20 << 20);

    assertThat(runUntilDeadLetter().value().length()).isGreaterThan(20 << 20);
  }

  @Test
  void showsAnExcerptOfARecordThatExceedsADeadLetter() {
    expandBadWord(33 << 20);

    Message deadLetter = runUntilDeadLetter();

    assertThat(deadLetter.value().length()).isEqualTo(64 << 10);
    assertThat(getHeader(deadLetter, "omitted")).contains("value after 65536 bytes");
    assertThat(RedriveHeader.find(deadLetter)).isPresent();
  }

  @Test
  void keepsTheValueOfAMessageWithAnUnencodableHeader() {
    words
        .map(
            "label",
            word -> Format.TEXT.toMessage(word).withHeader(word.equals("bad") ? null : "a", "b"),
            Message.CODEC)
        .sinkTo("results", message -> message);

    assertThat(runUntilDeadLetter().value().decodeUtf8()).isEqualTo("bad");
  }

  @Test
  void namesTheClassOfARecordWhoseCodecAndToStringThrow() {
    words
        .keyBy(word -> word, KeyType.STRING)
        .process(
            "open",
            (word, context) -> context.emit(new Account(word.equals("bad") ? null : word)),
            Codecs.ofRecord(Account.class))
        .sinkTo("results", account -> Format.TEXT.toMessage(account.name.trim()));

    assertThat(runUntilDeadLetter().value().decodeUtf8()).endsWith("$Account");
  }

  @Test
  void usesTheTextFormOfTheKeyForRecordsAndTimers() {
    words
        .keyBy(Account::new, ACCOUNT_KEY)
        .process(
            "fail",
            new KeyedProcessFunction<Account, String, String>() {
              @Override
              public void process(String word, KeyedContext<Account, String> context) {
                context.setTimer(Long.parseLong(word));
              }

              @Override
              public void onTimer(long timeMs, KeyedContext<Account, String> context) {
                throw new IllegalStateException();
              }
            },
            Codecs.STRING);
    var task = new SingleTask(pipeline);

    task.runWords(1, "bad", "5");
    task.runBlock(5);

    assertThat(task.deadLetters)
        .extracting(deadLetter -> deadLetter.key().decodeUtf8())
        .containsExactly("account-bad", "account-5");
  }

  @Test
  void rejectsOnlyTheWriteUnderAKeyThatIsTooLongForTheStore() {
    var count = new ValueState.Descriptor<>("count", Codecs.INT, 0);
    words
        .keyBy(word -> word.equals("bad") ? "x".repeat(200_000) : word, KeyType.STRING)
        .<String>process(
            "count",
            (word, context) -> {
              context.getState(count).set(1);
              context.emit(word);
            },
            Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);

    assertThat(getHeader(runUntilDeadLetter(), "error")).contains("state key has");
  }

  @Test
  void rejectsOnlyTheRecordWhoseKeyOverflowsTheStackInItsCodec() {
    var count = new ValueState.Descriptor<>("count", Codecs.INT, 0);
    var keyCodec =
        new Codec<String>() {
          @Override
          public void encode(String key, Encoder encoder) {
            if (key.equals("bad")) {
              // This class is in the engine's package, where an overflow ends the process.
              var overflow = new StackOverflowError();
              overflow.setStackTrace(new StackTraceElement[0]);
              throw overflow;
            }
            Codecs.STRING.encode(key, encoder);
          }

          @Override
          public String decode(Decoder decoder) {
            return Codecs.STRING.decode(decoder);
          }
        };
    words
        .keyBy(word -> word, KeyType.of(keyCodec, word -> word))
        .<String>process(
            "count",
            (word, context) -> {
              context.getState(count).set(1);
              context.emit(word);
            },
            Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);

    assertThat(runUntilDeadLetter().key().decodeUtf8()).isEqualTo("bad");
  }

  private void failOnBadWord(RuntimeException failure) {
    words.sinkTo(
        "results",
        word -> {
          if (word.equals("bad")) {
            throw failure;
          }
          return Format.TEXT.toMessage(word);
        });
  }

  private void expandBadWord(int length) {
    words
        .map("expand", word -> word.equals("bad") ? "x".repeat(length) : word, Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
  }

  private Message runUntilDeadLetter() {
    var task = new SingleTask(pipeline);
    task.runWords(1, "first", "bad", "last");
    assertThat(task.outputs).containsExactly("first", "last");
    assertThat(task.deadLetters).hasSize(1);
    return task.deadLetters.getFirst();
  }
}
