package dev.ebb.runtime.redrive;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.runtime.keyed.KeyText;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The dead letter of a timer: its key's text, and its time in the first header. */
public record FailedTimer(Message message) {
  /** The {@link RedriveHeader#input} of a timer. Those of records have a name in quotes. */
  public static final String INPUT = "timer";

  /** The input of a timer of {@link dev.ebb.api.KeyedContext#setProcessingTimeTimer}. */
  public static final String PROCESSING_TIME_INPUT = "processing-time timer";

  private static final String TIME_HEADER = "timer";

  public static FailedTimer create(String keyText, long timeMs) {
    return new FailedTimer(
        new Message(Bytes.encodeUtf8(keyText), null)
            .withHeader(TIME_HEADER, Long.toString(timeMs)));
  }

  /**
   * Returns a header without a key, if {@code deadLetter} is a timer's and was stored with none.
   */
  static Optional<RedriveHeader> inferHeader(Message deadLetter) {
    List<Message.Header> headers = deadLetter.headers();
    List<String> names = headers.stream().map(Message.Header::name).toList();
    if (deadLetter.value() != null
        || !names.equals(List.of(TIME_HEADER, "stage", "error", "stack"))) {
      return Optional.empty();
    }
    String stageName = Objects.requireNonNull(headers.get(1).value()).decodeUtf8();
    return Optional.of(
        createHeader(RedriveHeader.Id.hashContent(deadLetter), stageName, INPUT, null));
  }

  public static RedriveHeader createHeader(
      RedriveHeader.Id id, String stageName, String input, @Nullable Bytes key) {
    return new RedriveHeader(
        id, stageName, input, key, null, /* headerCount= */ 1, null, /* isTopic= */ false);
  }

  public static boolean isTimer(RedriveHeader header) {
    return header.input().equals(INPUT) || header.input().equals(PROCESSING_TIME_INPUT);
  }

  public String getKeyText() {
    return Objects.requireNonNull(message.key()).decodeUtf8();
  }

  /**
   * Throws unless the result of {@link #parseKey}, whose text is {@code parsedText}, is its key.
   */
  public void requireKeyText(String parsedText) {
    if (!parsedText.equals(getKeyText())) {
      throw new IllegalStateException(
          "an earlier release stored only the text of this timer's key, which is not the key"
              + " itself");
    }
  }

  public long getTimeMs() {
    return Long.parseLong(
        Objects.requireNonNull(message.headers().getFirst().value()).decodeUtf8());
  }

  public Object parseKey(Codec<?> keyCodec) {
    return KeyText.parseKey(keyCodec, getKeyText());
  }
}
