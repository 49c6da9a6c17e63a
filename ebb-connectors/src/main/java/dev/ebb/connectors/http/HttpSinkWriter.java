package dev.ebb.connectors.http;

import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.connectors.common.TrialWriter;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends one partition's requests, one after the other. */
final class HttpSinkWriter implements TrialWriter {
  /** These concern the record. Any other, such as 401 or 404, would fail all records alike. */
  private static final Set<Integer> REJECTION_CODES = Set.of(400, 413, 422, 431);

  private static final Duration MAX_RETRY_AFTER = Duration.ofHours(1);

  /** The client shows this successful response only in its exception's message. */
  private static final String LENGTH_IN_204 = "unexpected content length header with 204 response";

  interface RequestFactory {
    HttpRequest createRequest(SinkBatch batch, int index);
  }

  private final HttpClient client;
  private final Duration timeout;
  private final RequestFactory requests;
  private long retryNanos = System.nanoTime();

  HttpSinkWriter(HttpClient client, Duration timeout, RequestFactory requests) {
    this.client = client;
    this.timeout = timeout;
    this.requests = requests;
  }

  @Override
  public void writeBatches(List<SinkBatch> batches)
      throws RejectedRecordException, IOException, InterruptedException {
    if (System.nanoTime() - retryNanos < 0) {
      throw new IOException("the endpoint has asked for a pause, with Retry-After");
    }
    for (SinkBatch batch : batches) {
      for (int index = 0; index < batch.messages().size(); index++) {
        sendRequest(requests.createRequest(batch, index));
      }
    }
  }

  @Override
  public void tryBatch(SinkBatch batch)
      throws RejectedRecordException, IOException, InterruptedException {
    writeBatches(List.of(batch));
  }

  /** A request's own timeout would not cover the response's body. */
  private void sendRequest(HttpRequest request)
      throws RejectedRecordException, IOException, InterruptedException {
    CompletableFuture<HttpResponse<Void>> response =
        client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    try {
      checkResponse(response.get(timeout.toMillis(), TimeUnit.MILLISECONDS));
    } catch (ExecutionException e) {
      if (!String.valueOf(e.getMessage()).endsWith(LENGTH_IN_204)) {
        throw new IOException("cannot reach the endpoint", e);
      }
    } catch (TimeoutException _) {
      response.cancel(true);
      throw new IOException("the endpoint has not answered within " + timeout.toMillis() + " ms");
    }
  }

  private void checkResponse(HttpResponse<Void> response)
      throws RejectedRecordException, IOException {
    int statusCode = response.statusCode();
    String description = "the endpoint answers with status " + statusCode;
    if (REJECTION_CODES.contains(statusCode)) {
      throw new RejectedRecordException(description);
    }
    if (statusCode / 100 != 2) {
      Duration delay =
          response
              .headers()
              .firstValue("Retry-After")
              .map(HttpSinkWriter::parseDelay)
              .orElse(Duration.ZERO);
      retryNanos =
          System.nanoTime()
              + TimeUnit.SECONDS.toNanos(
                  Math.clamp(delay.toSeconds(), 0, MAX_RETRY_AFTER.toSeconds()));
      throw new IOException(description);
    }
  }

  private static Duration parseDelay(String retryAfter) {
    try {
      return retryAfter.matches("\\d{1,18}")
          ? Duration.ofSeconds(Long.parseLong(retryAfter))
          : Duration.between(
              Instant.now(), DateTimeFormatter.RFC_1123_DATE_TIME.parse(retryAfter, Instant::from));
    } catch (DateTimeParseException _) {
      return Duration.ZERO;
    }
  }
}
