package dev.ebb.gateway.group;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.cluster.io.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A consumer in a {@link Group}, and the request of it that awaits a response. */
final class GroupMember {
  private final EventLoop loop;
  private Generation.Member record;
  private long lastContactNanos;
  private @Nullable Consumer<JoinGroupResponseData> pendingJoin;
  private @Nullable Consumer<SyncGroupResponseData> pendingSync;

  GroupMember(EventLoop loop, Generation.Member record) {
    this.loop = loop;
    this.record = record;
    lastContactNanos = loop.getNanoTime();
  }

  Generation.Member getRecord() {
    return record;
  }

  String getId() {
    return record.id();
  }

  Generation.Subscription getSubscription() {
    return record.subscription();
  }

  void setAssignment(Bytes assignment) {
    record = new Generation.Member(getId(), getSubscription(), assignment);
  }

  void renewSession() {
    lastContactNanos = loop.getNanoTime();
  }

  /** A consumer sends no heartbeats while it waits for a response. */
  boolean isExpired() {
    return !isWaiting()
        && loop.getNanoTime() - lastContactNanos
            > TimeUnit.MILLISECONDS.toNanos(getSubscription().sessionTimeoutMs());
  }

  boolean isWaiting() {
    return pendingJoin != null || pendingSync != null;
  }

  void beginJoin(Generation.Subscription subscription, Consumer<JoinGroupResponseData> callback) {
    failRequest(Errors.REBALANCE_IN_PROGRESS);
    record = new Generation.Member(getId(), subscription, Bytes.EMPTY);
    pendingJoin = callback;
  }

  void finishJoin(JoinGroupResponseData response) {
    Consumer<JoinGroupResponseData> callback = pendingJoin;
    pendingJoin = null;
    sendResponse(callback, response.setMemberId(getId()));
  }

  void beginSync(Consumer<SyncGroupResponseData> callback) {
    failRequest(Errors.REBALANCE_IN_PROGRESS);
    pendingSync = callback;
  }

  void finishSync(Errors error) {
    Consumer<SyncGroupResponseData> callback = pendingSync;
    pendingSync = null;
    Bytes assignment = error == Errors.NONE ? record.assignment() : Bytes.EMPTY;
    sendResponse(
        callback,
        new SyncGroupResponseData()
            .setErrorCode(error.code())
            .setAssignment(assignment.toByteArray()));
  }

  void failRequest(Errors error) {
    finishJoin(new JoinGroupResponseData().setErrorCode(error.code()));
    finishSync(error);
  }

  private <T> void sendResponse(@Nullable Consumer<T> callback, T response) {
    if (callback != null) {
      renewSession();
      callback.accept(response);
    }
  }
}
