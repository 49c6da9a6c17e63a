package dev.ebb.gateway.kafka;

import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;

/** Rejects consumer groups and transactions. librdkafka needs the API advertised to enable lz4. */
final class FindCoordinatorHandler {
  void handleRequest(FindCoordinatorRequestData request, Exchange exchange) {
    String message =
        request.keyType() == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id()
            ? "Ebb does not support transactions: unset transactional.id"
            : "Ebb does not support consumer groups: assign partitions and set their offsets";
    exchange.sendResponse(
        new FindCoordinatorResponseData()
            .setErrorCode(Errors.UNSUPPORTED_VERSION.code())
            .setErrorMessage(message)
            .setNodeId(-1)
            .setPort(-1));
  }
}
