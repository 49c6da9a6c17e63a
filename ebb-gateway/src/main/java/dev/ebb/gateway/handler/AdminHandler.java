package dev.ebb.gateway.handler;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.group.Group;
import dev.ebb.gateway.group.GroupCoordinator;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.jspecify.annotations.Nullable;

/** Serves admin clients, such as {@code kafka-consumer-groups}. */
public final class AdminHandler {
  /** The broker setting that has the URL of the node's HTTP port. */
  public static final String ADMIN_URL_CONFIG = "ebb.admin.url";

  private final EventLoop loop;
  private final CatalogClient catalog;
  private final GroupCoordinator coordinator;
  private final TopicDirectory directory;
  private final @Nullable URI adminUrl;

  public AdminHandler(
      EventLoop loop,
      CatalogClient catalog,
      GroupCoordinator coordinator,
      TopicDirectory directory,
      @Nullable URI adminUrl) {
    this.adminUrl = adminUrl;
    this.loop = loop;
    this.catalog = catalog;
    this.coordinator = coordinator;
    this.directory = directory;
  }

  /** Lists this worker's groups. A client asks every worker. */
  public void handleListGroups(ListGroupsRequestData request, Exchange exchange) {
    var response = new ListGroupsResponseData();
    if (!catalog.isLeaderResponsive()) {
      exchange.sendResponse(response.setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code()));
      return;
    }
    loop.whenSucceeded(
        catalog.listGroups(),
        groups -> {
          for (CatalogAnswer.GroupSummary group : groups) {
            Group.State storedState =
                group.memberCount() == 0 ? Group.State.EMPTY : Group.State.STABLE;
            String state = coordinator.findState(group.id()).orElse(storedState).getKafkaName();
            if (coordinator.isLocal(group.id())
                && (request.statesFilter().isEmpty()
                    || request.statesFilter().stream().anyMatch(state::equalsIgnoreCase))) {
              response
                  .groups()
                  .add(
                      new ListedGroup()
                          .setGroupId(group.id())
                          .setProtocolType(group.protocolType())
                          .setGroupState(state));
            }
          }
          exchange.sendResponse(response);
        });
  }

  public void handleDescribeGroups(DescribeGroupsRequestData request, Exchange exchange) {
    collectResults(
        request.groups(),
        this::describeGroup,
        groups -> exchange.sendResponse(new DescribeGroupsResponseData().setGroups(groups)));
  }

  public void handleDeleteGroups(DeleteGroupsRequestData request, Exchange exchange) {
    AdminHandler.<DeletableGroupResult>collectResults(
        request.groupsNames(),
        (groupId, callback) ->
            coordinator.deleteGroup(
                groupId,
                error ->
                    callback.accept(
                        new DeletableGroupResult().setGroupId(groupId).setErrorCode(error.code()))),
        results -> {
          var response = new DeleteGroupsResponseData();
          response.results().addAll(results);
          exchange.sendResponse(response);
        });
  }

  /** Creates nothing, but lets an application that ensures its topics at startup continue. */
  public void handleCreateTopics(CreateTopicsRequestData request, Exchange exchange) {
    var response = new CreateTopicsResponseData();
    for (CreateTopicsRequestData.CreatableTopic topic : request.topics()) {
      Errors error =
          directory.findTopic(topic.name()) != null
              ? Errors.TOPIC_ALREADY_EXISTS
              : Errors.POLICY_VIOLATION;
      response
          .topics()
          .add(
              new CreatableTopicResult()
                  .setName(topic.name())
                  .setErrorCode(error.code())
                  .setErrorMessage(
                      "Ebb's topics are defined by its pipeline, and clients cannot create any"));
    }
    exchange.sendResponse(response);
  }

  /**
   * Reports an output topic's retention under Kafka's names. A broker has only the {@link
   * #ADMIN_URL_CONFIG}.
   */
  public void handleDescribeConfigs(DescribeConfigsRequestData request, Exchange exchange) {
    exchange.sendResponse(
        new DescribeConfigsResponseData()
            .setResults(request.resources().stream().map(this::describeConfigs).toList()));
  }

  private DescribeConfigsResult describeConfigs(DescribeConfigsResource resource) {
    var result =
        new DescribeConfigsResult()
            .setResourceType(resource.resourceType())
            .setResourceName(resource.resourceName())
            .setErrorMessage(null);
    if (resource.resourceType() == ConfigResource.Type.BROKER.id() && adminUrl != null) {
      return result.setConfigs(
          List.of(
              new DescribeConfigsResourceResult()
                  .setName(ADMIN_URL_CONFIG)
                  .setValue(adminUrl.toString())
                  .setReadOnly(true)
                  .setConfigSource(DescribeConfigsResponse.ConfigSource.STATIC_BROKER_CONFIG.id())
                  .setConfigType(DescribeConfigsResponse.ConfigType.STRING.id())));
    }
    if (resource.resourceType() != ConfigResource.Type.TOPIC.id()) {
      return result;
    }
    TopicDescriptor topic = directory.findTopic(resource.resourceName());
    if (topic == null) {
      return result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    }
    if (topic.isInput()) {
      return result;
    }
    TopicSettings settings = directory.findSettings(topic);
    if (settings == null) {
      return result.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
    }
    List<String> names = resource.configurationKeys();
    return result.setConfigs(
        Stream.of(
                describeLimit(TopicConfig.RETENTION_MS_CONFIG, settings.retentionMs()),
                describeLimit(TopicConfig.RETENTION_BYTES_CONFIG, settings.retentionBytes()))
            .filter(config -> names == null || names.isEmpty() || names.contains(config.name()))
            .toList());
  }

  private static DescribeConfigsResourceResult describeLimit(String name, long limit) {
    return new DescribeConfigsResourceResult()
        .setName(name)
        .setValue(Long.toString(limit == TopicSettings.UNLIMITED ? -1 : limit))
        .setReadOnly(true)
        .setConfigSource(DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG.id())
        .setConfigType(DescribeConfigsResponse.ConfigType.LONG.id());
  }

  private void describeGroup(String groupId, Consumer<DescribedGroup> callback) {
    var description = new DescribedGroup().setGroupId(groupId);
    coordinator.accessGroup(
        groupId,
        error -> callback.accept(description.setErrorCode(error.code())),
        group -> {
          Generation generation = group.getGeneration();
          description
              .setGroupState(group.getState().getKafkaName())
              .setProtocolType(generation.protocolType())
              .setProtocolData(generation.protocolName())
              .setMembers(
                  generation.members().stream()
                      .map(member -> describeMember(member, generation.protocolName()))
                      .toList());
          callback.accept(description);
        });
  }

  private static DescribedGroupMember describeMember(
      Generation.Member member, String protocolName) {
    Generation.Subscription subscription = member.subscription();
    return new DescribedGroupMember()
        .setMemberId(member.id())
        .setGroupInstanceId(subscription.instanceId())
        .setClientId(subscription.clientId())
        .setClientHost(subscription.clientHost())
        .setMemberMetadata(
            Objects.requireNonNullElse(subscription.findMetadata(protocolName), Bytes.EMPTY)
                .toByteArray())
        .setMemberAssignment(member.assignment().toByteArray());
  }

  /** Runs {@code operation} once for each distinct group, and passes on all of its results. */
  private static <T> void collectResults(
      List<String> groupIds,
      BiConsumer<String, Consumer<T>> operation,
      Consumer<List<T>> callback) {
    var distinctIds = new LinkedHashSet<>(groupIds);
    var results = new ArrayList<T>();
    if (distinctIds.isEmpty()) {
      callback.accept(results);
    }
    for (String groupId : distinctIds) {
      operation.accept(
          groupId,
          result -> {
            results.add(result);
            if (results.size() == distinctIds.size()) {
              callback.accept(results);
            }
          });
    }
  }
}
