package dev.ebb.gateway.kafka;

import dev.ebb.cluster.security.Right;
import dev.ebb.cluster.security.User;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** The right that each API needs. An API that is not listed here is denied to every user. */
final class ApiRights {
  private ApiRights() {}

  static boolean isAllowedBeforeAuthentication(short apiId) {
    return apiId == ApiKeys.API_VERSIONS.id
        || apiId == ApiKeys.SASL_HANDSHAKE.id
        || apiId == ApiKeys.SASL_AUTHENTICATE.id;
  }

  static boolean isAllowed(ApiKeys api, User user) {
    return switch (api) {
      case API_VERSIONS,
          SASL_HANDSHAKE,
          SASL_AUTHENTICATE,
          METADATA,
          DESCRIBE_CONFIGS,
          CREATE_TOPICS, // It only tells whether a topic exists.
          FIND_COORDINATOR ->
          true;
      case INIT_PRODUCER_ID, PRODUCE -> user.rights().contains(Right.PRODUCE);
      case FETCH, LIST_OFFSETS, OFFSET_FOR_LEADER_EPOCH -> user.rights().contains(Right.CONSUME);
      case DELETE_GROUPS, OFFSET_DELETE -> user.rights().contains(Right.ADMINISTER);
      default -> isGroupApi(api) && user.rights().contains(Right.CONSUME);
    };
  }

  /** Returns the response that denies a request, with an error that clients do not retry. */
  static ApiMessage createDenial(ByteBuffer frame) {
    RequestHeader header = RequestHeader.parse(frame);
    AbstractRequest request =
        AbstractRequest.parseRequest(
                header.apiKey(), header.apiVersion(), new ByteBufferAccessor(frame))
            .request;
    Errors error =
        switch (header.apiKey()) {
          case PRODUCE, FETCH, LIST_OFFSETS, OFFSET_FOR_LEADER_EPOCH ->
              Errors.TOPIC_AUTHORIZATION_FAILED;
          case ApiKeys api when isGroupApi(api) -> Errors.GROUP_AUTHORIZATION_FAILED;
          default -> Errors.CLUSTER_AUTHORIZATION_FAILED;
        };
    return request instanceof FetchRequest fetch
        ? createFetchDenial(fetch, error)
        : request.getErrorResponse(error.exception()).data();
  }

  private static boolean isGroupApi(ApiKeys api) {
    return switch (api) {
      case JOIN_GROUP,
          SYNC_GROUP,
          HEARTBEAT,
          LEAVE_GROUP,
          CONSUMER_GROUP_HEARTBEAT,
          OFFSET_COMMIT,
          OFFSET_FETCH,
          OFFSET_DELETE,
          LIST_GROUPS,
          DESCRIBE_GROUPS,
          CONSUMER_GROUP_DESCRIBE,
          DELETE_GROUPS ->
          true;
      default -> false;
    };
  }

  /** Kafka's own error response has a top-level code, which the Java consumer retries forever. */
  private static ApiMessage createFetchDenial(FetchRequest request, Errors error) {
    var response = new FetchResponseData();
    for (var topic : request.data().topics()) {
      response
          .responses()
          .add(
              new FetchableTopicResponse()
                  .setTopic(topic.topic())
                  .setTopicId(topic.topicId())
                  .setPartitions(
                      topic.partitions().stream()
                          .map(each -> FetchResponse.partitionResponse(each.partition(), error))
                          .toList()));
    }
    return response;
  }
}
