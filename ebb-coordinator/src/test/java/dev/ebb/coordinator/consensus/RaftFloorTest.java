package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaftFloorTest {
  private final RaftFloor floor = new RaftFloor();

  @ParameterizedTest
  @CsvSource({
    "false, 6, 4, 20, true",
    "false, 6, 5, 1, true",
    "false, 6, 4, 19, false",
    "false, 6, 3, 99, false",
    "false, 5, 4, 20, false",
    "true, 5, 4, 20, true",
    "true, 5, 4, 19, false"
  })
  void allowsOnlyCandidatesWithALaterTermAndACurrentLog(
      boolean isPreVote, long term, long lastTerm, long lastIndex, boolean isExpected) {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setPreVote(isPreVote)
            .setCandidateTerm(term)
            .setCandidateLastEntry(TermIndex.valueOf(lastTerm, lastIndex).toProto())
            .build();
    assertThat(isAllowed(request)).isFalse();

    floor.setPosition(new RaftPosition(5, 4, 20));
    assertThat(isAllowed(request)).isEqualTo(isExpected);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "5, true"})
  void refusesLeadersOfEarlierTerms(long term, boolean isExpected) {
    var request = AppendEntriesRequestProto.newBuilder().setLeaderTerm(term).build();
    assertThat(isAllowed(request)).isFalse();

    floor.setPosition(new RaftPosition(5, 4, 20));
    assertThat(isAllowed(request)).isEqualTo(isExpected);
  }

  private boolean isAllowed(Object request) {
    try {
      floor.checkRequest(request);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
