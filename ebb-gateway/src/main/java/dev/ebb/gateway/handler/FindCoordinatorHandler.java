package dev.ebb.gateway.handler;

import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.group.GroupCoordinator;
import dev.ebb.worker.topic.TopicService.Broker;
import java.util.Optional;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** Names the worker that coordinates a consumer group, and rejects transactions. */
public final class FindCoordinatorHandler {
  private final GroupCoordinator coordinator;
  private final CoordinatorLookups lookups;

  public FindCoordinatorHandler(EventLoop loop, GroupCoordinator coordinator) {
    this.coordinator = coordinator;
    lookups = new CoordinatorLookups(loop);
  }

  public void handleRequest(FindCoordinatorRequestData request, Exchange exchange) {
    exchange.sendCurrentResponse(() -> createResponse(request, exchange));
  }

  private FindCoordinatorResponseData createResponse(
      FindCoordinatorRequestData request, Exchange exchange) {
    var response = new FindCoordinatorResponseData().setNodeId(-1).setPort(-1);
    if (request.keyType() == CoordinatorType.GROUP.id()) {
      Optional<Broker> found = coordinator.findCoordinator(request.key());
      found.ifPresent(
          broker ->
              exchange.reportReferral(
                  new Referral(broker.node(), Referral.Kind.GROUP, request.key())));
      found
          .filter(broker -> !lookups.trackLookup(exchange, request.key(), broker))
          .ifPresentOrElse(
              broker ->
                  response
                      .setNodeId(broker.node().value())
                      .setHost(broker.address().host())
                      .setPort(broker.address().port()),
              () -> response.setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code()));
    } else {
      // Java, which alone uses version 3, drops the message of an authorization error. librdkafka
      // retries every other error until it times out.
      Errors error =
          exchange.getVersion() >= 3
              ? Errors.UNSUPPORTED_VERSION
              : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      response
          .setErrorCode(error.code())
          .setErrorMessage("Ebb does not support transactions: unset transactional.id");
    }
    return response;
  }
}
