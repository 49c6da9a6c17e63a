package dev.ebb.cli.admin;

import dev.ebb.cli.client.HttpStatusException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpTimeoutException;
import java.time.Duration;

/** Retries the requests of one command through elections and restarts. */
final class RequestRetrier {
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  @FunctionalInterface
  interface Request<T> {
    /** If {@code isRetry}, an earlier attempt may have taken effect. */
    T sendRequest(boolean isRetry) throws IOException, InterruptedException;
  }

  /** A {@link Request} without a result. */
  @FunctionalInterface
  interface Submission {
    void sendRequest(boolean isRetry) throws IOException, InterruptedException;
  }

  private boolean hasReachedNode;

  void submitWithRetries(long deadlineNanos, Submission submission)
      throws IOException, InterruptedException {
    sendWithRetries(
        deadlineNanos,
        isRetry -> {
          submission.sendRequest(isRetry);
          return true;
        });
  }

  /** Throws a refusal at once, and any other failure from {@code deadlineNanos} on. */
  <T> T sendWithRetries(long deadlineNanos, Request<T> request)
      throws IOException, InterruptedException {
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        T response = request.sendRequest(isRetry);
        hasReachedNode = true;
        return response;
      } catch (IOException failure) {
        if (failure instanceof HttpStatusException refusal
            && refusal.getStatusCode() != HttpURLConnection.HTTP_UNAVAILABLE) {
          throw failure;
        }
        hasReachedNode |=
            failure instanceof HttpStatusException
                || failure.getCause() instanceof HttpTimeoutException;
        // A wrong --url must not wait for the deadline, but one response may have been lost.
        if ((isRetry && !hasReachedNode) || System.nanoTime() - deadlineNanos >= 0) {
          throw failure;
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
  }
}
