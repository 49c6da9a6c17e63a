package dev.ebb.gateway.handler;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.Referral;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.Broker;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;

/** Describes the workers, the topics and their leaders. It never creates a topic. */
public final class MetadataHandler {
  private static final short FIRST_VERSION_WITH_LOOKUP_BY_ID = 12;

  /** The highest version of KafkaJS. The Java client and librdkafka use others. */
  private static final short KAFKAJS_VERSION = 6;

  private final TopicService service;
  private final TopicDirectory directory;

  public MetadataHandler(TopicService service, TopicDirectory directory) {
    this.service = service;
    this.directory = directory;
  }

  public void handleRequest(MetadataRequestData request, Exchange exchange) {
    // Before version 7 there are no leader epochs, so a late response would undo a newer one.
    exchange.sendCurrentResponse(() -> createResponse(request, exchange));
  }

  private MetadataResponseData createResponse(MetadataRequestData request, Exchange exchange) {
    var response = new MetadataResponseData().setClusterId(service.getClusterId());
    service.getBrokers().stream()
        .filter(broker -> !service.isSilent(broker.node()))
        .forEach(broker -> addBroker(broker, response));
    if (request.topics() == null || (exchange.getVersion() == 0 && request.topics().isEmpty())) {
      service.getTopics().forEach(topic -> addTopic(topic, topic.isInput(), response));
    } else {
      for (MetadataRequestTopic requested : request.topics()) {
        addRequestedTopic(requested, exchange.getVersion(), response);
      }
    }
    setController(response);
    Optional<Broker> kafkaJsLeader =
        exchange.getVersion() == KAFKAJS_VERSION
            ? KafkaJsLeader.chooseWorker(
                service.getDetours().selectBrokers(service.getBrokers()),
                exchange.getClientId() + exchange.getClientHost())
            : Optional.empty();
    for (TopicDescriptor topic : service.getTopics()) {
      MetadataResponseTopic description = response.topics().find(topic.name());
      if (description != null) {
        listLeaders(description, kafkaJsLeader.filter(_ -> topic.isInput()))
            .forEach(
                worker ->
                    exchange.reportReferral(
                        new Referral(worker, Referral.Kind.TOPIC, topic.name())));
      }
    }
    kafkaJsLeader.ifPresent(worker -> assignInputs(worker, request.topics() != null, response));
    return response;
  }

  private static List<NodeId> listLeaders(
      MetadataResponseTopic topic, Optional<Broker> substitute) {
    return substitute.isPresent()
        ? List.of(substitute.get().node())
        : topic.partitions().stream()
            .map(MetadataResponsePartition::leaderId)
            .filter(id -> id != MetadataResponse.NO_LEADER_ID)
            .distinct()
            .map(NodeId::new)
            .toList();
  }

  /**
   * Makes {@code worker} the leader of all input partitions. Only producers request an input topic
   * by name, so no consumer sees a substitute under the id of another worker.
   */
  private void assignInputs(Broker worker, boolean isRequestByName, MetadataResponseData response) {
    NodeId leader = isRequestByName ? KafkaJsLeader.ID : worker.node();
    List<MetadataResponsePartition> partitions =
        service.getTopics().stream()
            .filter(TopicDescriptor::isInput)
            .flatMap(topic -> Stream.ofNullable(response.topics().find(topic.name())))
            .flatMap(topic -> topic.partitions().stream())
            .toList();
    if (partitions.isEmpty()) {
      return;
    }
    partitions.forEach(
        partition -> setLeader(partition.setErrorCode(Errors.NONE.code()), leader.value()));
    // KafkaJS gives its bootstrap connection the id of the last broker with that address.
    response.brokers().removeIf(broker -> broker.nodeId() == leader.value());
    // Its connection to the controller supplies new metadata if the leader stops responding.
    setController(response);
    addBroker(new Broker(leader, worker.address(), worker.isDraining()), response);
  }

  private void addRequestedTopic(
      MetadataRequestTopic requested, short version, MetadataResponseData response) {
    boolean isLookupById =
        version >= FIRST_VERSION_WITH_LOOKUP_BY_ID && !requested.topicId().equals(Uuid.ZERO_UUID);
    String name = Objects.requireNonNullElse(requested.name(), "");
    TopicDescriptor topic =
        isLookupById ? directory.findTopic(requested.topicId()) : directory.findTopic(name);
    if (topic != null) {
      addTopic(topic, /* isInternal= */ false, response);
    } else if (isLookupById) {
      response
          .topics()
          .add(
              new MetadataResponseTopic()
                  .setName(null)
                  .setTopicId(requested.topicId())
                  .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code()));
    } else if (response.topics().find(name) == null) {
      response
          .topics()
          .add(
              new MetadataResponseTopic()
                  .setName(name)
                  .setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code()));
    }
  }

  /**
   * Patterns and MirrorMaker list all topics and skip the internal ones, as they must an input.
   * Some producers ignore an internal topic even if they have asked for it.
   */
  private void addTopic(TopicDescriptor topic, boolean isInternal, MetadataResponseData response) {
    if (response.topics().find(topic.name()) != null) {
      return;
    }
    var description =
        new MetadataResponseTopic().setName(topic.name()).setTopicId(directory.getTopicId(topic));
    description.setIsInternal(isInternal);
    for (int index = 0; index < topic.partitionCount(); index++) {
      var partition = new MetadataResponsePartition().setPartitionIndex(index);
      Leader leader = directory.findLeader(topic, index);
      // A client that connects to a silent leader again learns of its successor only after a
      // timeout.
      if (leader == null || service.isSilent(leader.broker().node())) {
        partition
            .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code())
            .setLeaderId(MetadataResponse.NO_LEADER_ID);
      } else {
        setLeader(partition.setLeaderEpoch(leader.epoch()), leader.broker().node().value());
        addBroker(leader.broker(), response); // A draining worker may be a leader and unlisted.
      }
      description.partitions().add(partition);
    }
    response.topics().add(description);
  }

  /** There is no controller to talk to, but admin clients wait until one is named. */
  private void setController(MetadataResponseData response) {
    response.brokers().stream()
        .map(MetadataResponseBroker::nodeId)
        .min(
            Comparator.<Integer, Boolean>comparing(
                    id -> !service.getDetours().isReachable(new NodeId(id)))
                .thenComparing(Comparator.naturalOrder()))
        .ifPresent(response::setControllerId);
  }

  private static void setLeader(MetadataResponsePartition partition, int nodeId) {
    partition.setLeaderId(nodeId).setReplicaNodes(List.of(nodeId)).setIsrNodes(List.of(nodeId));
  }

  private static void addBroker(Broker broker, MetadataResponseData response) {
    if (response.brokers().find(broker.node().value()) == null) {
      response
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(broker.node().value())
                  .setHost(broker.address().host())
                  .setPort(broker.address().port()));
    }
  }
}
