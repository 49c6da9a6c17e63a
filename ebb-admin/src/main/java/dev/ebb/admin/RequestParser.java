package dev.ebb.admin;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.coordinator.OperatorRequest;
import tools.jackson.databind.JsonNode;

/** Reads the bodies of the admin API. Each method throws {@link IllegalArgumentException}. */
final class RequestParser {
  private RequestParser() {}

  static OperatorRequest parseScale(JsonNode body) {
    JsonNode workers = body.path("workers");
    if (workers.isInt() && workers.intValue() >= 1) {
      return new OperatorRequest.Scale(workers.intValue());
    }
    if (workers.isString() && workers.stringValue().equals("auto")) {
      return new OperatorRequest.Scale(null);
    }
    throw new IllegalArgumentException(
        "the body must be {\"workers\": N} with N >= 1, or {\"workers\": \"auto\"}");
  }

  static OperatorRequest parseFeatureLevel(JsonNode body) {
    if (!body.path("level").isInt()) {
      throw new IllegalArgumentException("the body must have an integer in \"level\"");
    }
    return new OperatorRequest.RaiseFeatureLevel(body.path("level").intValue());
  }

  static OperatorRequest parseDrain(JsonNode body) {
    JsonNode node = body.path("node");
    JsonNode cancel = body.path("cancel");
    if (!node.isInt() || node.intValue() < 1 || !(cancel.isBoolean() || cancel.isMissingNode())) {
      throw new IllegalArgumentException(
          "the body must be {\"node\": ID} with ID >= 1, and may have \"cancel\": true");
    }
    return new OperatorRequest.Drain(new NodeId(node.intValue()), cancel.asBoolean(false));
  }

  static AdminMessage parseCoordinatorChange(JsonNode body) {
    boolean isRemoved = body.has("remove");
    JsonNode node = body.path(isRemoved ? "remove" : "add");
    if (body.size() != 1 || !node.isInt() || node.intValue() < 1) {
      throw new IllegalArgumentException(
          "the body must be {\"add\": ID} or {\"remove\": ID}, with ID >= 1");
    }
    return new AdminMessage.ChangeCoordinator(new NodeId(node.intValue()), isRemoved);
  }

  static AdminMessage parseRecover(JsonNode body) {
    if (!body.path("accept_loss").isBoolean()) {
      throw new IllegalArgumentException("the body must have a boolean in \"accept_loss\"");
    }
    return new AdminMessage.Recover(body.path("accept_loss").booleanValue());
  }

  static OperatorRequest parseResume(JsonNode body) {
    String task = getString(body, "task");
    String accepted = body.has("accept") ? getString(body, "accept") : "none";
    for (RecoveryOverride waiver : RecoveryOverride.values()) {
      if (waiver.name().equalsIgnoreCase(accepted)) {
        return new OperatorRequest.ResumeTask(task, waiver);
      }
    }
    throw new IllegalArgumentException(
        "\"accept\" must be \"none\", \"divergence\" or \"loss\", but is \"" + accepted + "\"");
  }

  static OperatorRequest parseSkip(JsonNode body) {
    return new OperatorRequest.SkipRecord(getString(body, "task"));
  }

  static OperatorRequest parseAcceptLoss(JsonNode body) {
    return new OperatorRequest.AcceptLoss(getString(body, "log"));
  }

  private static String getString(JsonNode body, String field) {
    if (!body.path(field).isString()) {
      throw new IllegalArgumentException("the body must have a string in \"" + field + "\"");
    }
    return body.path(field).stringValue();
  }
}
