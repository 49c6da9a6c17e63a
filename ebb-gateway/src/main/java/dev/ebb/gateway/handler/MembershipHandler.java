package dev.ebb.gateway.handler;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.group.ClassicMembership;
import dev.ebb.gateway.group.GroupCoordinator;
import dev.ebb.gateway.group.MemberIdentity;
import java.util.HashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Serves the requests by which classic consumers join a group, stay in it, and leave it. */
public final class MembershipHandler {
  private static final int MIN_SESSION_TIMEOUT_MS = 1000;
  private static final int MAX_SESSION_TIMEOUT_MS = 1_800_000;
  private static final short FIRST_LEAVE_VERSION_WITH_MEMBERS = 3;

  private final EventLoop loop;
  private final GroupCoordinator coordinator;

  public MembershipHandler(EventLoop loop, GroupCoordinator coordinator) {
    this.loop = loop;
    this.coordinator = coordinator;
  }

  public void handleJoin(JoinGroupRequestData request, Exchange exchange) {
    Consumer<Errors> onError =
        error ->
            exchange.sendResponse(
                new JoinGroupResponseData()
                    .setErrorCode(error.code())
                    .setMemberId(request.memberId()));
    if (request.sessionTimeoutMs() < MIN_SESSION_TIMEOUT_MS
        || request.sessionTimeoutMs() > MAX_SESSION_TIMEOUT_MS) {
      onError.accept(Errors.INVALID_SESSION_TIMEOUT);
      return;
    }
    var subscription =
        new Generation.Subscription(
            request.groupInstanceId(),
            exchange.getClientId(),
            exchange.getClientHost(),
            request.sessionTimeoutMs(),
            Math.max(request.rebalanceTimeoutMs(), request.sessionTimeoutMs()),
            request.protocols().stream()
                .map(
                    protocol ->
                        new Generation.Assignor(protocol.name(), Bytes.wrap(protocol.metadata())))
                .toList());
    modifyMembers(
        request.groupId(),
        exchange,
        request.memberId().isEmpty(),
        onError,
        members ->
            members.join(
                request.memberId(),
                request.protocolType(),
                subscription,
                response -> {
                  exchange.sendResponse(response);
                  // A client that never learns its id would keep its partitions until its timeout.
                  if (!exchange.isOpen() && request.memberId().isEmpty()) {
                    loop.execute(() -> removeMember(request.groupId(), response.memberId()));
                  }
                }));
  }

  public void handleSync(SyncGroupRequestData request, Exchange exchange) {
    var assignments = new HashMap<String, Bytes>();
    request
        .assignments()
        .forEach(each -> assignments.put(each.memberId(), Bytes.wrap(each.assignment())));
    var identity = new MemberIdentity(request.memberId(), request.groupInstanceId());
    modifyMembers(
        request.groupId(),
        exchange,
        /* isJoining= */ false,
        error -> exchange.sendResponse(new SyncGroupResponseData().setErrorCode(error.code())),
        members ->
            members.sync(identity, request.generationId(), assignments, exchange::sendResponse));
  }

  public void handleHeartbeat(HeartbeatRequestData request, Exchange exchange) {
    Consumer<Errors> respond =
        error -> exchange.sendResponse(new HeartbeatResponseData().setErrorCode(error.code()));
    var identity = new MemberIdentity(request.memberId(), request.groupInstanceId());
    modifyMembers(
        request.groupId(),
        exchange,
        /* isJoining= */ false,
        respond,
        members -> respond.accept(members.acceptHeartbeat(identity, request.generationId())));
  }

  public void handleLeave(LeaveGroupRequestData request, Exchange exchange) {
    var response = new LeaveGroupResponseData();
    modifyMembers(
        request.groupId(),
        exchange,
        /* isJoining= */ false,
        error -> exchange.sendResponse(response.setErrorCode(error.code())),
        members -> {
          if (exchange.getVersion() < FIRST_LEAVE_VERSION_WITH_MEMBERS) {
            response.setErrorCode(
                members.leave(new MemberIdentity(request.memberId(), null)).code());
          }
          for (LeaveGroupRequestData.MemberIdentity member : request.members()) {
            Errors error =
                members.leave(new MemberIdentity(member.memberId(), member.groupInstanceId()));
            response
                .members()
                .add(
                    new LeaveGroupResponseData.MemberResponse()
                        .setMemberId(member.memberId())
                        .setGroupInstanceId(member.groupInstanceId())
                        .setErrorCode(error.code()));
          }
          exchange.sendResponse(response);
        });
  }

  /**
   * Returns the error for a client whose group uses the other protocol. One that joins retries, so
   * an application can change its protocol in a rolling restart.
   */
  static Errors getProtocolError(boolean isJoining) {
    return isJoining ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.UNKNOWN_MEMBER_ID;
  }

  private void modifyMembers(
      String groupId,
      Exchange exchange,
      boolean isJoining,
      Consumer<Errors> onError,
      Consumer<ClassicMembership> action) {
    coordinator.modifyGroup(
        groupId,
        exchange.getAuthenticator().getUser(),
        onError,
        group ->
            group
                .selectClassic()
                .ifPresentOrElse(action, () -> onError.accept(getProtocolError(isJoining))));
  }

  private void removeMember(String groupId, String memberId) {
    coordinator.accessGroup(
        groupId,
        _ -> {},
        group ->
            group
                .selectClassic()
                .ifPresent(members -> members.leave(new MemberIdentity(memberId, null))));
  }
}
