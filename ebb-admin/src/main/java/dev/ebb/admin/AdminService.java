package dev.ebb.admin;

import dev.ebb.admin.AdminMessage.Reply;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.coordinator.Coordinator;
import dev.ebb.coordinator.NotLeaderException;
import dev.ebb.coordinator.OperatorRequest;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A coordinator's side of the admin API. It serves requests only while it is the leader. */
public final class AdminService {
  private final EventLoop loop;
  private final Coordinator coordinator;

  private AdminService(EventLoop loop, Coordinator coordinator) {
    this.loop = loop;
    this.coordinator = coordinator;
  }

  /** Serves the requests that any {@link AdminServer} relays. */
  public static Cancellable listen(EventLoop loop, Network network, Coordinator coordinator) {
    return network.listen(
        AdminMessage.PROTOCOL, loop, new AdminService(loop, coordinator)::handleRequest);
  }

  private void handleRequest(Connection<AdminMessage> connection, AdminMessage request) {
    switch (request) {
      case AdminMessage.GetStatus query -> sendStatus(connection, query.includesKeys());
      case AdminMessage.GetOverview query -> sendOverview(connection, query.includesKeys());
      case AdminMessage.GetHistory query -> sendHistory(connection, query);
      case AdminMessage.GetDeployment _ -> sendDeployment(connection);
      case AdminMessage.EstimateCapacity query -> sendEstimate(connection, query.rate());
      case AdminMessage.Submit submit -> submitRequest(connection, submit.request());
      case AdminMessage.ListCoordinators _ ->
          sendResult(connection, coordinator.listCoordinators());
      case AdminMessage.ChangeCoordinator(NodeId node, boolean isRemoved) ->
          sendResult(
              connection,
              coordinator
                  .changeCoordinator(node, isRemoved)
                  .thenCompose(_ -> coordinator.listCoordinators()));
      case AdminMessage.Recover(boolean acceptsLoss) ->
          sendResult(connection, coordinator.recoverMetadata(acceptsLoss));
      case AdminMessage.RenewLease(String name, long commandId) ->
          sendResult(connection, coordinator.renewLease(name, commandId));
      case Reply _, AdminMessage.Waiting _ -> connection.close();
    }
  }

  private void sendStatus(Connection<AdminMessage> connection, boolean includesKeys) {
    loop.whenSucceeded(
        coordinator.getStatus(includesKeys),
        status -> {
          connection.send(
              status.isLeader()
                  ? Reply.createSuccess(status)
                  : new AdminMessage.Waiting(status.waits()));
          connection.close();
        });
  }

  private void sendOverview(Connection<AdminMessage> connection, boolean includesKeys) {
    loop.whenSucceeded(
        coordinator.getOverview(includesKeys),
        overview -> {
          overview.ifPresent(value -> connection.send(Reply.createSuccess(value)));
          connection.close();
        });
  }

  private void sendHistory(Connection<AdminMessage> connection, AdminMessage.GetHistory query) {
    loop.whenComplete(
        coordinator.readHistory(query.startMs(), query.endMs()),
        history -> {
          connection.send(Reply.createSuccess(history));
          connection.close();
        },
        failure -> {
          if (!(failure instanceof NotLeaderException)) {
            connection.send(
                Reply.createError(
                    HttpURLConnection.HTTP_UNAVAILABLE,
                    "cannot read the history: " + failure.getMessage()));
          }
          connection.close();
        });
  }

  private void sendDeployment(Connection<AdminMessage> connection) {
    loop.whenSucceeded(
        coordinator.getDeployment(),
        current -> {
          current
              .map(Deployment.CODEC::toByteArray)
              .ifPresent(
                  encoded -> connection.send(Reply.createSuccess(Map.of("encoded", encoded))));
          connection.close();
        });
  }

  private void sendEstimate(Connection<AdminMessage> connection, double rate) {
    loop.whenComplete(
        coordinator.estimateCapacity(rate),
        estimate -> {
          connection.send(
              estimate
                  .map(Reply::createSuccess)
                  .orElseGet(
                      () ->
                          Reply.createError(
                              HttpURLConnection.HTTP_CONFLICT,
                              "the planner has no costs to estimate from: it needs a few seconds of"
                                  + " input")));
          connection.close();
        },
        _ -> connection.close());
  }

  private void submitRequest(Connection<AdminMessage> connection, OperatorRequest request) {
    loop.whenComplete(
        coordinator.submit(request),
        _ -> sendStatus(connection, /* includesKeys= */ false),
        failure -> sendFailure(connection, failure));
  }

  private void sendResult(Connection<AdminMessage> connection, CompletableFuture<?> result) {
    loop.whenComplete(
        result,
        body -> {
          connection.send(Reply.createSuccess(body));
          connection.close();
        },
        failure -> sendFailure(connection, failure));
  }

  /** A coordinator that does not lead sends nothing, and so leaves the reply to the leader. */
  private static void sendFailure(Connection<AdminMessage> connection, Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof IllegalArgumentException) {
      connection.send(Reply.createError(HttpURLConnection.HTTP_BAD_REQUEST, message));
    } else if (failure instanceof IOException) {
      connection.send(Reply.createError(HttpURLConnection.HTTP_UNAVAILABLE, message));
    }
    connection.close();
  }
}
