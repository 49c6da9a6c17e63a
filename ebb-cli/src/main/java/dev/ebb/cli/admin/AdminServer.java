package dev.ebb.cli.admin;

import com.sun.net.httpserver.HttpServer;
import dev.ebb.cli.http.HttpServers;
import dev.ebb.cli.http.Route;
import dev.ebb.cli.http.Router;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.net.URI;
import java.util.Collection;
import java.util.List;

/** A process's HTTP port. It serves the admin API, and the routes that are added to it. */
public final class AdminServer implements AutoCloseable {
  private final Router router = new Router();
  private final HttpServer server;
  private final URI url;

  /** Starts to serve at {@code address}, where port 0 chooses a free port. */
  public AdminServer(
      Address address, EventLoop loop, Network network, Collection<Address> coordinators) {
    var adminRoutes =
        new AdminRoutes(request -> LeaderRelay.send(loop, network, coordinators, request).join());
    addRoutes(adminRoutes.createRoutes());
    server = HttpServers.startServer(address, router);
    url = URI.create("http://" + new Address(address.host(), server.getAddress().getPort()));
  }

  public void addRoutes(List<Route> routes) {
    router.addRoutes(routes);
  }

  public URI getUrl() {
    return url;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
