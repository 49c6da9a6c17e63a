package dev.ebb.admin;

import dev.ebb.admin.http.Json;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.coordinator.OperatorRequest;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Map;

/** What an admin server and a coordinator say to each other: one request per connection. */
public sealed interface AdminMessage {
  Protocol<AdminMessage> PROTOCOL = new Protocol<>("admin", 5, AdminMessage.class);

  record GetStatus(boolean includesKeys) implements AdminMessage {}

  record GetOverview(boolean includesKeys) implements AdminMessage {}

  record GetHistory(long startMs, long endMs) implements AdminMessage {}

  record GetDeployment() implements AdminMessage {}

  record EstimateCapacity(double rate) implements AdminMessage {}

  record Submit(OperatorRequest request) implements AdminMessage {}

  record Recover(boolean acceptsLoss) implements AdminMessage {}

  record ListCoordinators() implements AdminMessage {}

  record ChangeCoordinator(NodeId node, boolean isRemoved) implements AdminMessage {}

  record RenewLease(String connectorName, long commandId) implements AdminMessage {}

  /** What a coordinator that does not lead is waiting for. It then closes the connection. */
  record Waiting(List<String> reasons) implements AdminMessage {}

  /** The leader's HTTP response. */
  record Reply(int statusCode, String json) implements AdminMessage {
    public static Reply createSuccess(Object body) {
      return new Reply(HttpURLConnection.HTTP_OK, Json.MAPPER.writeValueAsString(body));
    }

    static Reply createError(int statusCode, String message) {
      return new Reply(statusCode, Json.MAPPER.writeValueAsString(Map.of("error", message)));
    }
  }
}
