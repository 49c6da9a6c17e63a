package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.io.Protocol;

/** One of Ratis's calls, or its answer. The payloads are Ratis's Protobuf messages. */
sealed interface RaftMessage {
  Protocol<RaftMessage> PROTOCOL = new Protocol<>("raft", 3, RaftMessage.class);

  enum Method {
    REQUEST_VOTE,
    APPEND_ENTRIES,
    INSTALL_SNAPSHOT,
    START_LEADER_ELECTION
  }

  record Call(long callId, Method method, byte[] payload) implements RaftMessage {}

  record Reply(long callId, byte[] payload) implements RaftMessage {}

  record Failure(long callId, String reason) implements RaftMessage {}
}
