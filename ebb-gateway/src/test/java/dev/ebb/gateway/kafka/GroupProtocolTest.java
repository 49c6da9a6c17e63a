package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class GroupProtocolTest {
  private static final String GROUP = "group";

  @RegisterExtension final FakeCluster cluster = new FakeCluster();
  private int coordinatorNode;
  @AutoClose private RawClient client;

  @BeforeEach
  void connectToCoordinator() throws IOException {
    try (var bootstrap = new RawClient(cluster.getPort(0))) {
      var request = new FindCoordinatorRequestData().setKey(GROUP);
      coordinatorNode = bootstrap.call(request, 2, FindCoordinatorResponseData.class).nodeId();
    }
    client = new RawClient(cluster.getPort(coordinatorNode));
  }

  @Test
  void fencesOnlyThePredecessorOfAStaticMemberAfterTheCoordinatorMoves() throws IOException {
    var predecessor = joinGroup("", "a");
    syncGroup(client, predecessor, "a", List.of());
    var successor = joinGroup("", "a");

    cluster.removeWorker(coordinatorNode);
    client.close();
    client = new RawClient(cluster.getPort(1 - coordinatorNode));

    assertThat(sendHeartbeat(predecessor, "a")).isEqualTo(Errors.FENCED_INSTANCE_ID);
    assertThat(sendHeartbeat(successor, "a")).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(joinGroup(successor.memberId(), "a").errorCode()).isZero();
  }

  @Test
  void keepsAFollowerInItsJoinUntilItsAssignmentIsReady() throws IOException {
    try (var follower = new RawClient(cluster.getPort(coordinatorNode))) {
      var leader = startRebalanceWithFollower(follower);
      // The leader's second join starts another generation, which the follower must join too.
      client.sendRequest(createJoinRequest(leader.memberId(), "a"), 5);
      leader = client.readResponse(JoinGroupResponseData.class);
      var assignment =
          new SyncGroupRequestAssignment()
              .setMemberId(leader.members().getLast().memberId())
              .setAssignment(new byte[] {7});
      syncGroup(client, leader, "a", List.of(assignment));

      var joined = follower.readResponse(JoinGroupResponseData.class);
      assertThat(joined.generationId()).isEqualTo(leader.generationId());
      assertThat(syncGroup(follower, joined, "b", List.of()).assignment()).containsExactly(7);
    }
  }

  @Test
  void deletesAGroupWhoseLastLeaveIsNotStoredYet() throws IOException {
    syncGroup(client, joinGroup("", "a"), "a", List.of());
    cluster.updateCatalog(catalog -> catalog.setChangesDelayed(true));
    var leave =
        new LeaveGroupRequestData()
            .setGroupId(GROUP)
            .setMembers(List.of(new MemberIdentity().setGroupInstanceId("a")));
    assertThat(client.call(leave, 3, LeaveGroupResponseData.class).errorCode()).isZero();

    client.sendRequest(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)), 1);
    try (var other = new RawClient(cluster.getPort(coordinatorNode))) {
      // This round trip lets the gateway read the deletion first.
      assertThat(fetchOffsets(other)).isEqualTo(Errors.NONE);
    }
    cluster.updateCatalog(catalog -> catalog.setChangesDelayed(false));

    var response = client.readResponse(DeleteGroupsResponseData.class);
    assertThat(Errors.forCode(response.results().find(GROUP).errorCode())).isEqualTo(Errors.NONE);
  }

  @Test
  void servesOffsetsOnEveryWorker() throws IOException {
    try (var other = new RawClient(cluster.getPort(1 - coordinatorNode))) {
      assertThat(fetchOffsets(other)).isEqualTo(Errors.NONE);
    }
  }

  @Test
  void refusesOffsetsWithoutALeaderByAnErrorThatLibrdkafkaRetries() throws IOException {
    cluster.updateCatalog(catalog -> catalog.setHasLeader(false));
    assertThat(fetchOffsets(client)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  /** Returns the leader's response in the first generation that has both members. */
  private JoinGroupResponseData startRebalanceWithFollower(RawClient follower) throws IOException {
    var leader = joinGroup("", "a");
    syncGroup(client, leader, "a", List.of());
    follower.sendRequest(createJoinRequest("", "b"), 5);
    await().until(() -> sendHeartbeat(leader, "a") == Errors.REBALANCE_IN_PROGRESS);
    return joinGroup(leader.memberId(), "a");
  }

  private JoinGroupResponseData joinGroup(String memberId, String instanceId) throws IOException {
    return client.call(createJoinRequest(memberId, instanceId), 5, JoinGroupResponseData.class);
  }

  private Errors sendHeartbeat(JoinGroupResponseData member, String instanceId) throws IOException {
    var request =
        new HeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId(member.memberId())
            .setGroupInstanceId(instanceId)
            .setGenerationId(member.generationId());
    return Errors.forCode(client.call(request, 3, HeartbeatResponseData.class).errorCode());
  }

  private static JoinGroupRequestData createJoinRequest(String memberId, String instanceId) {
    var request =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(memberId)
            .setGroupInstanceId(instanceId)
            .setSessionTimeoutMs(600_000)
            .setProtocolType("consumer");
    request.protocols().add(new JoinGroupRequestProtocol().setName("range"));
    return request;
  }

  private static SyncGroupResponseData syncGroup(
      RawClient sender,
      JoinGroupResponseData member,
      String instanceId,
      List<SyncGroupRequestAssignment> assignments)
      throws IOException {
    var request =
        new SyncGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(member.memberId())
            .setGroupInstanceId(instanceId)
            .setGenerationId(member.generationId())
            .setAssignments(assignments);
    return sender.call(request, 3, SyncGroupResponseData.class);
  }

  private static Errors fetchOffsets(RawClient sender) throws IOException {
    var request = new OffsetFetchRequestData().setGroupId(GROUP);
    return Errors.forCode(sender.call(request, 7, OffsetFetchResponseData.class).errorCode());
  }
}
