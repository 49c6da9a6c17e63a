package dev.ebb.runtime.call;

import dev.ebb.api.codec.Bytes;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls user code outside its record's call, where a failure has no handler. */
public final class UserCode {
  private static final int MAX_ERROR_LENGTH = 4000;
  private static final int MAX_CAUSE_DEPTH = 4;

  private static final class FailureCopy extends Exception {
    FailureCopy(String text, @Nullable Throwable cause) {
      super(text, cause);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }

    @Override
    @SuppressWarnings("OverrideThrowableToString") // The text names the original's class.
    public String toString() {
      return String.valueOf(getMessage());
    }
  }

  private UserCode() {}

  /** Returns the result of {@code call}, or nothing if it returns null or throws. */
  public static <T> Optional<T> tryCall(Supplier<@Nullable T> call) {
    try {
      return Optional.ofNullable(call.get());
    } catch (OutOfMemoryError e) {
      throw e; // It ends the process, which must first report the task at fault.
    } catch (Throwable _) {
      return Optional.empty();
    }
  }

  /** Like {@link #tryCall}, and returns whether {@code action} has returned normally. */
  public static boolean tryRun(Runnable action) {
    return tryCall(
            () -> {
              action.run();
              return true;
            })
        .isPresent();
  }

  /** Returns a copy of {@code failure} whose methods run no user code, and whose text is short. */
  public static Throwable copyFailure(Throwable failure) {
    return copyFailure(failure, MAX_CAUSE_DEPTH);
  }

  /** Returns an exception without a stack trace, whose whole text is {@code text}. */
  public static Throwable createFailure(String text, @Nullable Throwable cause) {
    return new FailureCopy(text, cause);
  }

  private static Throwable copyFailure(Throwable failure, int maxCauseDepth) {
    Throwable cause =
        tryCall(failure::getCause)
            .filter(_ -> maxCauseDepth > 0)
            .map(original -> copyFailure(original, maxCauseDepth - 1))
            .orElse(null);
    var copy = new FailureCopy(describeObject(failure, MAX_ERROR_LENGTH), cause);
    var _ =
        tryCall(
            () -> {
              copy.setStackTrace(Objects.requireNonNull(failure.getStackTrace()));
              return copy;
            });
    return copy;
  }

  /** Returns the {@linkplain #truncateText truncated} text of {@code value}, or else its class. */
  public static String describeObject(Object value, int maxLength) {
    return truncateText(tryCall(value::toString).orElse(value.getClass().getName()), maxLength);
  }

  /** Keeps {@code maxLength} characters, and replaces unpaired surrogates, which codecs reject. */
  public static String truncateText(String text, int maxLength) {
    return Bytes.encodeUtf8(text.length() > maxLength ? text.substring(0, maxLength) + "..." : text)
        .decodeUtf8();
  }
}
