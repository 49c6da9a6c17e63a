package dev.ebb.cli.client;

import dev.ebb.admin.topics.TopicRoutes;
import dev.ebb.cli.options.Failures;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.time.Duration;
import javax.net.ssl.SSLException;

/** Retries the requests of one command through elections and restarts. */
public final class RequestRetrier {
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration ELECTION_DURATION = Duration.ofSeconds(3);

  @FunctionalInterface
  public interface Request<T> {
    /** If {@code isRetry}, an earlier attempt may have taken effect. */
    T sendRequest(boolean isRetry) throws IOException, InterruptedException;
  }

  /** A {@link Request} without a result. */
  @FunctionalInterface
  public interface Submission {
    void sendRequest(boolean isRetry) throws IOException, InterruptedException;
  }

  private final Duration connectTimeout;
  private volatile boolean hasReachedNode;
  private volatile boolean isNoticeSuppressed;

  /** Waits for a node that has never accepted a connection only as long as a restart takes. */
  public RequestRetrier() {
    this(Duration.ofSeconds(20));
  }

  RequestRetrier(Duration connectTimeout) {
    this.connectTimeout = connectTimeout;
  }

  public void submitWithRetries(long deadlineNanos, Submission submission)
      throws IOException, InterruptedException {
    sendWithRetries(
        deadlineNanos,
        isRetry -> {
          submission.sendRequest(isRetry);
          return true;
        });
  }

  /** Throws a refusal at once, and any other failure from {@code deadlineNanos} on. */
  public <T> T sendWithRetries(long deadlineNanos, Request<T> request)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        T response = request.sendRequest(isRetry);
        hasReachedNode = true;
        isNoticeSuppressed = true;
        return response;
      } catch (HttpStatusException response) {
        hasReachedNode = true;
        response.setFollowsRetry(isRetry);
        if (!isRetriable(response) || System.nanoTime() - deadlineNanos >= 0) {
          throw response;
        }
        if (System.nanoTime() - startNanos > ELECTION_DURATION.toNanos()) {
          printFirstFailure(response, deadlineNanos - startNanos);
        }
      } catch (IOException failure) {
        if (failure.getCause() instanceof SSLException && !hasReachedNode && !isRetry) {
          throw failure;
        }
        hasReachedNode |= !(failure.getCause() instanceof ConnectException);
        long timeoutNanos = deadlineNanos - startNanos;
        if (!hasReachedNode) {
          timeoutNanos = Math.min(timeoutNanos, connectTimeout.toNanos());
        }
        if (System.nanoTime() - startNanos >= timeoutNanos) {
          throw failure;
        }
        printFirstFailure(failure, timeoutNanos);
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private static boolean isRetriable(HttpStatusException response) {
    return response.getStatusCode() == TopicRoutes.HTTP_TOO_MANY_REQUESTS
        || response.getStatusCode() == HttpURLConnection.HTTP_UNAVAILABLE;
  }

  /** The URL may be wrong, which the user should not learn only after the timeout. */
  private void printFirstFailure(IOException failure, long timeoutNanos) {
    if (!isNoticeSuppressed) {
      isNoticeSuppressed = true;
      System.err.printf(
          "%s%s; retrying for %d s%n",
          Failures.MESSAGE_PREFIX, failure.getMessage(), Math.ceilDiv(timeoutNanos, 1_000_000_000));
    }
  }
}
