package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.runtime.call.UserCode;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The logged outcomes of some calls of one {@link CallQueue}, in the order of their emission.
 *
 * @param version that of the pipeline which has made the calls. Any other ignores the results,
 *     whose codec it may lack, and calls again.
 */
public record CallResults(String stageName, int version, List<Result> results) {
  /** {@code value} is empty if there is a {@code failure}. */
  public record Result(long index, Bytes value, @Nullable Failure failure) {
    public static Result ofFailure(long index, Throwable cause) {
      return new Result(index, Bytes.EMPTY, Failure.of(UserCode.copyFailure(cause)));
    }

    /** Returns about the size of the encoding. */
    public int getSizeBytes() {
      return 16 + value.length() + (failure == null ? 0 : failure.getSizeBytes());
    }
  }

  /** What a dead letter needs of an exception. */
  public record Failure(String text, List<Frame> frames, @Nullable Failure cause) {
    private static final int MAX_FRAME_COUNT = 30;
    private static final int TYPICAL_FRAME_BYTES = 100;

    static Failure of(Throwable copy) {
      List<Frame> frames =
          Arrays.stream(copy.getStackTrace())
              .limit(MAX_FRAME_COUNT)
              .takeWhile(frame -> !frame.getClassName().startsWith("dev.ebb.runtime."))
              .map(Frame::of)
              .toList();
      Throwable cause = copy.getCause();
      return new Failure(copy.toString(), frames, cause == null ? null : of(cause));
    }

    Throwable toThrowable() {
      Throwable copy = UserCode.createFailure(text, cause == null ? null : cause.toThrowable());
      copy.setStackTrace(frames.stream().map(Frame::toElement).toArray(StackTraceElement[]::new));
      return copy;
    }

    int getSizeBytes() {
      return text.length()
          + TYPICAL_FRAME_BYTES * frames.size()
          + (cause == null ? 0 : cause.getSizeBytes());
    }
  }

  /** One line of a stack trace. */
  public record Frame(String className, String methodName, String fileName, int lineNumber) {
    static Frame of(StackTraceElement element) {
      return new Frame(
          element.getClassName(),
          element.getMethodName(),
          Objects.toString(element.getFileName()),
          element.getLineNumber());
    }

    StackTraceElement toElement() {
      return new StackTraceElement(className, methodName, fileName, lineNumber);
    }
  }
}
