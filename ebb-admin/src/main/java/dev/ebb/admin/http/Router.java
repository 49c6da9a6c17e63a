package dev.ebb.admin.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import dev.ebb.cluster.security.Right;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** Passes each request to the first route that matches it. Routes may be added while it serves. */
public final class Router implements HttpHandler {
  private final List<Route> routes = new CopyOnWriteArrayList<>();

  private final AccessPolicy policy;

  public Router(AccessPolicy policy) {
    this.policy = policy;
  }

  public void addRoutes(List<Route> addedRoutes) {
    routes.addAll(addedRoutes);
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      createResponse(exchange).sendTo(exchange);
    }
  }

  private Response createResponse(HttpExchange exchange) throws IOException {
    try {
      policy.checkOrigin(exchange);
      String path = exchange.getRequestURI().getPath();
      Route route = findRoute(exchange, path);
      policy.checkRights(exchange, route.rights());
      if (!route.rights().contains(Right.NONE)) {
        RequestExecutor.admitRequest(exchange);
      }
      return route
          .handler()
          .handle(new Request(exchange, path.substring(route.getPrefix().length())));
    } catch (HttpException refusal) {
      return refusal.getResponse();
    }
  }

  private Route findRoute(HttpExchange exchange, String path) {
    for (Route route : routes) {
      if (route.method().equals(exchange.getRequestMethod()) && route.matchesPath(path)) {
        return route;
      }
    }
    policy.checkAuthentication(exchange);
    String routeNames =
        routes.stream()
            .map(route -> route.method() + " " + route.path())
            .collect(Collectors.joining(", "));
    throw new HttpException(HttpURLConnection.HTTP_NOT_FOUND, "the routes are " + routeNames);
  }
}
