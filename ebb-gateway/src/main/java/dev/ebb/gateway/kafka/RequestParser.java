package dev.ebb.gateway.kafka;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.Limits;
import dev.ebb.gateway.MemoryBudget;
import dev.ebb.gateway.batch.BatchValidator;
import dev.ebb.gateway.batch.PendingBatches;
import dev.ebb.gateway.group.GroupCoordinator;
import dev.ebb.gateway.handler.AdminHandler;
import dev.ebb.gateway.handler.ApiVersionsHandler;
import dev.ebb.gateway.handler.Exchange;
import dev.ebb.gateway.handler.FetchHandler;
import dev.ebb.gateway.handler.FindCoordinatorHandler;
import dev.ebb.gateway.handler.ForwardingOutputReader;
import dev.ebb.gateway.handler.IncrementalMembershipHandler;
import dev.ebb.gateway.handler.InitProducerIdHandler;
import dev.ebb.gateway.handler.ListOffsetsHandler;
import dev.ebb.gateway.handler.MembershipHandler;
import dev.ebb.gateway.handler.MetadataHandler;
import dev.ebb.gateway.handler.OffsetHandler;
import dev.ebb.gateway.handler.PartitionWriter;
import dev.ebb.gateway.handler.ProduceHandler;
import dev.ebb.gateway.handler.RemotePartitions;
import dev.ebb.gateway.handler.TopicDirectory;
import dev.ebb.worker.topic.TopicService;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** Parses requests, and binds each to the handler of its API. */
final class RequestParser {
  private final Map<ApiKeys, Api<?>> apis = new TreeMap<>();
  private final ApiVersionsHandler apiVersions;

  RequestParser(
      EventLoop loop,
      TopicService service,
      NodeId localNode,
      MemoryBudget budget,
      PendingBatches pendingBatches,
      RemotePartitions remotePartitions,
      @Nullable URI adminUrl) {
    apiVersions = new ApiVersionsHandler(service, localNode);
    var directory = new TopicDirectory(loop, service, localNode);
    var outputs = new ForwardingOutputReader(service, remotePartitions, directory);
    var metadata = new MetadataHandler(service, directory);
    var initProducerId = new InitProducerIdHandler(service);
    var produce =
        new ProduceHandler(
            loop,
            service,
            directory,
            new BatchValidator(pendingBatches.getDecoder()),
            new PartitionWriter(
                loop, service, directory, budget, pendingBatches, remotePartitions));
    var fetch = new FetchHandler(loop, service, outputs, directory, budget);
    var listOffsets = new ListOffsetsHandler(outputs, directory);
    var groups = new GroupCoordinator(loop, service, localNode);
    var findCoordinator = new FindCoordinatorHandler(loop, groups);

    // librdkafka enables a feature only if the ranges include certain old versions: compression
    // needs Produce 0 and FindCoordinator 0, idempotence InitProducerId 0, and batches Fetch 4.
    // No client that is offered version 3 of Produce sends an older one, and parsing rejects it.
    addApi(ApiKeys.API_VERSIONS, 0, 5, ApiVersionsRequestData::new, apiVersions::handleRequest);
    addApi(
        ApiKeys.SASL_HANDSHAKE,
        0,
        1,
        SaslHandshakeRequestData::new,
        (request, exchange) ->
            exchange.sendResponse(
                exchange.getAuthenticator().answerHandshake(request, exchange.getVersion())));
    addApi(
        ApiKeys.SASL_AUTHENTICATE,
        0,
        2,
        SaslAuthenticateRequestData::new,
        (request, exchange) ->
            exchange.sendResponse(exchange.getAuthenticator().answerScramMessage(request)));
    addApi(ApiKeys.METADATA, 0, 13, MetadataRequestData::new, metadata::handleRequest);
    addApi(
        ApiKeys.INIT_PRODUCER_ID,
        0,
        4,
        InitProducerIdRequestData::new,
        initProducerId::handleRequest);
    addApi(ApiKeys.PRODUCE, 0, 11, ProduceRequestData::new, produce::handleRequest);
    addApi(ApiKeys.FETCH, 4, 16, FetchRequestData::new, fetch::handleRequest);
    addApi(ApiKeys.LIST_OFFSETS, 1, 6, ListOffsetsRequestData::new, listOffsets::handleRequest);
    addApi(
        ApiKeys.FIND_COORDINATOR,
        0,
        3,
        FindCoordinatorRequestData::new,
        findCoordinator::handleRequest);
    addGroupApis(new MembershipHandler(loop, groups), new OffsetHandler(groups, directory));
    addApi(
        ApiKeys.CONSUMER_GROUP_HEARTBEAT,
        0,
        1,
        ConsumerGroupHeartbeatRequestData::new,
        new IncrementalMembershipHandler(loop, groups, directory)::handleHeartbeat);
    addAdminApis(new AdminHandler(loop, service.getCatalog(), groups, directory, adminUrl));
  }

  /**
   * Parses {@code frame}, which excludes the size prefix.
   *
   * @throws InvalidRequestException if it is malformed, or of an API or version not advertised
   */
  Request parseRequest(ByteBuffer frame) {
    ByteBuffer prefix =
        frame.slice().limit(Math.min(frame.remaining(), Limits.MAX_REQUEST_HEADER_BYTES));
    RequestHeader header = RequestHeader.parse(prefix);
    short version = header.apiVersion();
    Api<?> api = apis.get(header.apiKey());
    if (api != null && version >= api.minVersion() && version <= api.maxVersion()) {
      var body =
          new RequestReader(frame.position(frame.position() + prefix.position()), header.apiKey());
      return api.parseBody(header, body);
    }
    if (header.apiKey() == ApiKeys.API_VERSIONS) {
      return new Request(
          header, (short) 0, 0, RequestContent.NO_RECORDS, apiVersions::handleUnsupportedVersion);
    }
    throw new InvalidRequestException(
        "version " + version + " of API " + header.apiKey().name + " is not supported");
  }

  private void addGroupApis(MembershipHandler membership, OffsetHandler offsets) {
    addApi(ApiKeys.JOIN_GROUP, 0, 5, JoinGroupRequestData::new, membership::handleJoin);
    addApi(ApiKeys.SYNC_GROUP, 0, 3, SyncGroupRequestData::new, membership::handleSync);
    addApi(ApiKeys.HEARTBEAT, 0, 3, HeartbeatRequestData::new, membership::handleHeartbeat);
    addApi(ApiKeys.LEAVE_GROUP, 0, 3, LeaveGroupRequestData::new, membership::handleLeave);
    addApi(ApiKeys.OFFSET_COMMIT, 2, 9, OffsetCommitRequestData::new, offsets::handleCommit);
    addApi(ApiKeys.OFFSET_FETCH, 1, 7, OffsetFetchRequestData::new, offsets::handleFetch);
  }

  private void addAdminApis(AdminHandler admin) {
    addApi(ApiKeys.LIST_GROUPS, 0, 4, ListGroupsRequestData::new, admin::handleListGroups);
    addApi(
        ApiKeys.DESCRIBE_GROUPS, 0, 4, DescribeGroupsRequestData::new, admin::handleDescribeGroups);
    addApi(ApiKeys.DELETE_GROUPS, 0, 1, DeleteGroupsRequestData::new, admin::handleDeleteGroups);
    addApi(ApiKeys.CREATE_TOPICS, 2, 4, CreateTopicsRequestData::new, admin::handleCreateTopics);
    addApi(
        ApiKeys.DESCRIBE_CONFIGS,
        1,
        4,
        DescribeConfigsRequestData::new,
        admin::handleDescribeConfigs);
  }

  private <T> void addApi(
      ApiKeys key,
      int minVersion,
      int maxVersion,
      BiFunction<ByteBufferAccessor, Short, T> parser,
      BiConsumer<T, Exchange> handler) {
    apis.put(key, new Api<>(minVersion, maxVersion, parser, handler));
    apiVersions.advertiseApi(key, minVersion, maxVersion);
  }

  private record Api<T>(
      int minVersion,
      int maxVersion,
      BiFunction<ByteBufferAccessor, Short, T> parser,
      BiConsumer<T, Exchange> handler) {
    Request parseBody(RequestHeader header, RequestReader reader) {
      try {
        T body = parser.apply(reader, header.apiVersion());
        RequestContent content =
            body instanceof ProduceRequestData produce
                ? RequestContent.of(produce)
                : RequestContent.NO_RECORDS;
        return new Request(
            header,
            header.apiVersion(),
            reader.estimateHeapBytes(),
            content,
            exchange -> handler.accept(body, exchange));
      } catch (RuntimeException e) { // The generated parsers throw no more specific type.
        throw new InvalidRequestException("the request body is malformed: " + e, e);
      }
    }
  }
}
