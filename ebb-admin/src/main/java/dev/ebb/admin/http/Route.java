package dev.ebb.admin.http;

import dev.ebb.cluster.security.Right;
import java.io.IOException;
import java.util.List;

/**
 * One endpoint of the HTTP server.
 *
 * @param path an exact path, or a prefix followed by {@code *}, such as {@code /topics/*}
 * @param rights any of which allows the request
 */
public record Route(
    String method, String path, List<Right> rights, Filter filter, Handler handler) {
  public Route(String method, String path, List<Right> rights, Handler handler) {
    this(method, path, rights, (request, next) -> next.handle(request), handler);
  }

  public Route(String method, String path, Right right, Handler handler) {
    this(method, path, List.of(right), handler);
  }

  /** Answers a request. It runs on the connection's own thread, so it may block. */
  @FunctionalInterface
  public interface Handler {
    Response handle(Request request) throws IOException;
  }

  /** Surrounds an authorized request's wait for a permit, and its handler. */
  @FunctionalInterface
  public interface Filter {
    Response filterRequest(Request request, Handler next) throws IOException;
  }

  public Route withFilter(Filter newFilter) {
    return new Route(method, path, rights, newFilter, handler);
  }

  boolean matchesPath(String requestPath) {
    return path.endsWith("*") ? requestPath.startsWith(getPrefix()) : requestPath.equals(path);
  }

  String getPrefix() {
    return path.replace("*", "");
  }
}
