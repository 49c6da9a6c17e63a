package dev.ebb.admin.http;

import dev.ebb.cluster.security.Right;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Passes each request to the first route that matches it. Routes may be added while it serves. */
public final class Router {
  public static final int MAX_AUTHORIZED_REQUESTS = 128;

  private final Semaphore requestPermits = new Semaphore(MAX_AUTHORIZED_REQUESTS, /* fair= */ true);
  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final AccessPolicy policy;

  public Router(AccessPolicy policy) {
    this.policy = policy;
  }

  public void addRoutes(List<Route> addedRoutes) {
    routes.addAll(addedRoutes);
  }

  /** Runs {@code onAuthorized} before the handler of a route that needs a right. */
  Response createResponse(Request request, Runnable onAuthorized) throws IOException {
    policy.checkOrigin(request);
    String path = Objects.requireNonNullElse(request.uri().getPath(), "");
    Route route = findRoute(request, path);
    policy.checkRights(request, route.rights());
    Request matched = request.withPathSuffix(path.substring(route.getPrefix().length()));
    return route.filter().filterRequest(matched, each -> runHandler(route, each, onAuthorized));
  }

  private Response runHandler(Route route, Request request, Runnable onAuthorized)
      throws IOException {
    if (route.rights().contains(Right.NONE)) {
      return route.handler().handle(request);
    }
    if (!tryAcquirePermit()) {
      return Response.createError(
          HttpURLConnection.HTTP_UNAVAILABLE,
          "the node is serving " + MAX_AUTHORIZED_REQUESTS + " other requests");
    }
    try {
      onAuthorized.run();
      return route.handler().handle(request);
    } finally {
      requestPermits.release();
    }
  }

  /** Short requests of more clients than there are permits wait in turn. */
  private boolean tryAcquirePermit() throws InterruptedIOException {
    try {
      return requestPermits.tryAcquire(1, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private Route findRoute(Request request, String path) {
    for (Route route : routes) {
      if (route.method().equals(request.method()) && route.matchesPath(path)) {
        return route;
      }
    }
    policy.checkAuthentication(request);
    String routeNames =
        routes.stream()
            .map(route -> route.method() + " " + route.path())
            .collect(Collectors.joining(", "));
    throw new HttpException(HttpURLConnection.HTTP_NOT_FOUND, "the routes are " + routeNames);
  }
}
