package dev.ebb.admin.monitoring;

import dev.ebb.admin.http.HttpException;
import dev.ebb.admin.http.Response;
import dev.ebb.admin.http.Route;
import dev.ebb.cluster.security.Right;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The routes for probes, for Prometheus and for a browser. */
public final class MonitoringRoutes {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final String TEXT_TYPE = "text/plain; charset=utf-8";
  private static final Pattern ASSET_NAME = Pattern.compile("[a-z]+\\.(html|css|js|svg)");
  private static final Map<String, String> ASSET_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private MonitoringRoutes() {}

  public static List<Route> createRoutes(Observable subject) {
    return List.of(
        new Route("GET", "/health", Right.NONE, _ -> checkHealth(subject)),
        new Route("GET", "/ready", Right.NONE, _ -> checkReadiness(subject)),
        new Route("GET", "/metrics", Right.MONITOR, _ -> exportMetrics(subject)),
        new Route("GET", "/", Right.MONITOR, _ -> readAsset("index.html")),
        new Route(
            "GET", "/dashboard/*", Right.MONITOR, request -> readAsset(request.pathSuffix())));
  }

  private static Response checkHealth(Observable subject) {
    awaitResult(subject.probeLoop());
    return Response.create(HttpURLConnection.HTTP_OK, TEXT_TYPE, "alive\n");
  }

  private static Response checkReadiness(Observable subject) {
    Optional<String> problem = awaitResult(subject.findReadinessProblem());
    return Response.create(
        problem.isPresent() ? HttpURLConnection.HTTP_UNAVAILABLE : HttpURLConnection.HTTP_OK,
        TEXT_TYPE,
        problem.orElse("ready") + "\n");
  }

  private static Response exportMetrics(Observable subject) {
    var text = new PrometheusText();
    Metrics.addProcess(text, awaitResult(subject.findReadinessProblem()).isEmpty());
    awaitResult(subject.findWorkerUsage())
        .ifPresent(usage -> Metrics.addUsage(text, "worker_process", usage));
    awaitResult(subject.findOverview()).ifPresent(overview -> Metrics.addCluster(text, overview));
    return Response.create(HttpURLConnection.HTTP_OK, PrometheusText.CONTENT_TYPE, text.toString());
  }

  private static Response readAsset(String name) throws IOException {
    Matcher matcher = ASSET_NAME.matcher(name);
    try (InputStream input =
        matcher.matches()
            ? MonitoringRoutes.class.getResourceAsStream("/dashboard/" + name)
            : null) {
      if (input == null) {
        throw new HttpException(HttpURLConnection.HTTP_NOT_FOUND, "the dashboard has no such file");
      }
      return Response.create(
              HttpURLConnection.HTTP_OK,
              ASSET_TYPES.get(matcher.group(1)) + "; charset=utf-8",
              new String(input.readAllBytes(), StandardCharsets.UTF_8))
          .withHeader("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
          .withHeader("Cache-Control", "no-cache");
    }
  }

  private static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException failure) {
      throw new HttpException(
          HttpURLConnection.HTTP_UNAVAILABLE,
          "the process does not respond: " + failure.getCause());
    }
  }
}
