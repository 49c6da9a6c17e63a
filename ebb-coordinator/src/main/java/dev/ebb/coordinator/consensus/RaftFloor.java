package dev.ebb.coordinator.consensus;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Makes a member act as if it had the position that its {@link PeerProbe} found, and had voted in
 * that term. Before the probe ends, the member takes no part in Raft.
 */
final class RaftFloor {
  private volatile @Nullable RaftPosition position;

  @Nullable RaftPosition getPosition() {
    return position;
  }

  void setPosition(RaftPosition probed) {
    position = probed;
  }

  /** Ends the member's part in Raft. */
  void revokePosition() {
    position = null;
  }

  /** Throws if the member must neither serve nor send {@code request}. */
  void checkRequest(@Nullable Object request) throws IOException {
    boolean isAllowed =
        switch (request) {
          case RequestVoteRequestProto vote -> isCandidateAllowed(vote);
          case AppendEntriesRequestProto append -> isLeaderAllowed(append.getLeaderTerm());
          case InstallSnapshotRequestProto install -> isLeaderAllowed(install.getLeaderTerm());
          case null, default -> true;
        };
    if (request != null && !isAllowed) {
      throw new IOException(
          request.getClass().getSimpleName() + " is refused, since the floor is " + position);
    }
  }

  private boolean isCandidateAllowed(RequestVoteRequestProto request) {
    RaftPosition floor = position;
    var candidate =
        new RaftPosition(
            request.getCandidateTerm(), TermIndex.valueOf(request.getCandidateLastEntry()));
    // A pre-vote carries the term before the election, and promises nothing.
    return floor != null
        && !candidate.isLogBehind(floor)
        && (request.getPreVote() || candidate.term() > floor.term());
  }

  private boolean isLeaderAllowed(long leaderTerm) {
    RaftPosition floor = position;
    return floor != null && leaderTerm >= floor.term();
  }
}
