package dev.ebb.gateway.kafka;

import dev.ebb.cluster.Address;
import dev.ebb.worker.topic.TopicService.Leader;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;

/** Names a partition's new leader in an error response (KIP-951), in versions that can carry it. */
final class LeaderHints {
  private static final short FIRST_PRODUCE_VERSION = 10;
  private static final short FIRST_FETCH_VERSION = 16;

  private LeaderHints() {}

  static void addHint(
      Leader leader,
      PartitionProduceResponse partition,
      ProduceResponseData response,
      short version) {
    if (version < FIRST_PRODUCE_VERSION) {
      return;
    }
    int nodeId = leader.broker().node().value();
    Address address = leader.broker().address();
    partition.currentLeader().setLeaderId(nodeId).setLeaderEpoch(leader.epoch());
    if (response.nodeEndpoints().find(nodeId) == null) {
      response
          .nodeEndpoints()
          .add(
              new ProduceResponseData.NodeEndpoint()
                  .setNodeId(nodeId)
                  .setHost(address.host())
                  .setPort(address.port()));
    }
  }

  static void addHint(
      Leader leader, PartitionData partition, FetchResponseData response, short version) {
    if (version < FIRST_FETCH_VERSION) {
      return;
    }
    int nodeId = leader.broker().node().value();
    Address address = leader.broker().address();
    partition.currentLeader().setLeaderId(nodeId).setLeaderEpoch(leader.epoch());
    if (response.nodeEndpoints().find(nodeId) == null) {
      response
          .nodeEndpoints()
          .add(
              new FetchResponseData.NodeEndpoint()
                  .setNodeId(nodeId)
                  .setHost(address.host())
                  .setPort(address.port()));
    }
  }
}
