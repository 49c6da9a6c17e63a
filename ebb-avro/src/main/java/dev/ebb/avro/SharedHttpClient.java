package dev.ebb.avro;

import java.net.http.HttpClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Spares the periodic checks a connection each. A client expires, since nothing closes a format,
 * and its threads would outlive the pipeline's version.
 */
final class SharedHttpClient {
  private static final Duration USE_DURATION = Duration.ofMinutes(1);

  /** Leaves the last request its timeout. */
  private static final Duration LIFETIME = USE_DURATION.plusSeconds(15);

  private static @Nullable HttpClient client;
  private static long creationNanos;

  private SharedHttpClient() {}

  static synchronized HttpClient getClient() {
    if (client == null || System.nanoTime() - creationNanos > USE_DURATION.toNanos()) {
      client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
      creationNanos = System.nanoTime();
      CompletableFuture.delayedExecutor(LIFETIME.toSeconds(), TimeUnit.SECONDS)
          .execute(client::shutdownNow);
    }
    return client;
  }
}
