package dev.ebb.gateway.handler;

import dev.ebb.cluster.NodeId;
import dev.ebb.worker.topic.TopicService;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersionCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Tells clients which versions of which APIs they may use. */
public final class ApiVersionsHandler {
  private final ApiVersionCollection versions = new ApiVersionCollection();
  private final TopicService service;
  private final NodeId localNode;

  public ApiVersionsHandler(TopicService service, NodeId localNode) {
    this.service = service;
    this.localNode = localNode;
  }

  public void advertiseApi(ApiKeys key, int minVersion, int maxVersion) {
    versions.add(
        new ApiVersion()
            .setApiKey(key.id)
            .setMinVersion((short) minVersion)
            .setMaxVersion((short) maxVersion));
  }

  public void handleRequest(ApiVersionsRequestData request, Exchange exchange) {
    if (!request.clientSoftwareName().isEmpty()) {
      exchange.setSoftwareName(request.clientSoftwareName());
    }
    // KIP-1242: another cluster or node may have taken over the address that the client knows.
    boolean isMisrouted =
        request.clusterId() != null
            && !(request.clusterId().equals(service.getClusterId())
                && request.nodeId() == localNode.value());
    Errors error = isMisrouted ? Errors.REBOOTSTRAP_REQUIRED : Errors.NONE;
    exchange.sendResponse(
        new ApiVersionsResponseData().setErrorCode(error.code()).setApiKeys(versions));
  }

  /** Answers a client that is newer than the gateway. It retries with a listed version. */
  public void handleUnsupportedVersion(Exchange exchange) {
    exchange.sendResponse(
        new ApiVersionsResponseData()
            .setErrorCode(Errors.UNSUPPORTED_VERSION.code())
            .setApiKeys(versions));
  }
}
