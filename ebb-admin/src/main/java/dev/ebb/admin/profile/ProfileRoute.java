package dev.ebb.admin.profile;

import dev.ebb.admin.http.HttpException;
import dev.ebb.admin.http.Json;
import dev.ebb.admin.http.QueryParameters;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.admin.http.Route;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.security.Right;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** {@code POST /profile?node=ID&seconds=N}, which answers with a {@link Profile}. */
public final class ProfileRoute {
  public static final String PATH = "/profile";
  public static final int MAX_SECONDS = 60;

  /** For the start of JFR on a saturated core, and for reading its recording. */
  public static final Duration EXTRA_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final Network network;
  private final CoordinatorList coordinators;

  public ProfileRoute(EventLoop loop, Network network, CoordinatorList coordinators) {
    this.loop = loop;
    this.network = network;
    this.coordinators = coordinators;
  }

  /** A profile slows its worker down, so the right to monitor is not enough. */
  public Route createRoute() {
    return new Route("POST", PATH, Right.ADMINISTER, this::profileWorker);
  }

  private Response profileWorker(Request request) throws IOException {
    // A web page of another origin cannot make a browser send this content type.
    var _ = request.readBody(Json.CONTENT_TYPE, 16);
    var query = new QueryParameters(request, Set.of("node", "seconds"));
    int node = (int) query.getNumber("node", Integer.MAX_VALUE);
    int seconds = (int) query.getNumber("seconds", MAX_SECONDS);
    return switch (sendRequest(findAddress(node), seconds).join()) {
      case ProfileMessage.Samples(List<StackSample> samples) ->
          Response.createJson(Profile.summarizeSamples(node, seconds, samples));
      case ProfileMessage.Failure(String reason) ->
          throw new HttpException(
              HttpURLConnection.HTTP_UNAVAILABLE, "cannot profile node-" + node + ": " + reason);
      case ProfileMessage.Request _ ->
          throw new IllegalStateException("a worker has sent a request");
    };
  }

  private Address findAddress(int node) {
    ControlMessage.View view;
    try {
      view =
          CoordinatorClient.fetchView(loop, network, coordinators)
              .orTimeout(VIEW_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .join();
    } catch (CompletionException _) {
      throw new HttpException(
          HttpURLConnection.HTTP_UNAVAILABLE, "the coordinators have no leader");
    }
    return view.content().members().stream()
        .filter(
            member ->
                member.getNodeId().value() == node
                    && member.descriptor().isWorker()
                    && member.isRunning())
        .map(member -> member.descriptor().address())
        .findAny()
        .orElseThrow(
            () ->
                new HttpException(
                    HttpURLConnection.HTTP_NOT_FOUND, "node-" + node + " is not a running worker"));
  }

  private CompletableFuture<ProfileMessage> sendRequest(Address worker, int seconds) {
    var answer = new CompletableFuture<ProfileMessage>();
    var receiver =
        new Receiver<ProfileMessage>() {
          @Override
          public void onMessage(Connection<ProfileMessage> connection, ProfileMessage message) {
            answer.complete(message);
            connection.close();
          }

          @Override
          public void onClose(Connection<ProfileMessage> connection) {
            answer.complete(
                new ProfileMessage.Failure("it has stopped, or has not answered in time"));
          }
        };
    loop.execute(
        () -> {
          Connection<ProfileMessage> connection =
              network.connect(worker, ProfileMessage.PROTOCOL, loop, receiver);
          connection.send(new ProfileMessage.Request(seconds));
          loop.schedule(
              EXTRA_TIMEOUT.plusSeconds(seconds),
              () -> {
                receiver.onClose(connection);
                connection.close();
              });
        });
    return answer;
  }
}
