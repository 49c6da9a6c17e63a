package dev.ebb.worker.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProduceResult.Acknowledged;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DuplicateBatchesTest {
  private final DuplicateBatches duplicates = new DuplicateBatches();
  private final List<ProduceResult> answers = new ArrayList<>();

  @BeforeEach
  void queueAnswers() {
    List.of(0, 10, 20).forEach(offset -> duplicates.onAnswerQueued(new Acknowledged(offset)));
  }

  @Test
  void waitsForTheOriginalAndNoLaterBatch() {
    assertThat(duplicates.tryAddDuplicate(new Acknowledged(10), answers::add)).isTrue();
    duplicates.onAnswerSent(new Acknowledged(0));
    assertThat(answers).isEmpty();

    duplicates.onAnswerSent(new Acknowledged(10));
    assertThat(duplicates.tryAddDuplicate(new Acknowledged(0), answers::add)).isTrue();
    assertThat(answers).containsExactly(new Acknowledged(10), new Acknowledged(0));
  }

  @Test
  void declinesOffsetsThatNoQueuedAnswerCovers() {
    assertThat(duplicates.tryAddDuplicate(new Acknowledged(-1), answers::add)).isFalse();
    assertThat(duplicates.tryAddDuplicate(new Acknowledged(30), answers::add)).isFalse();
    assertThat(answers).isEmpty();
  }

  @Test
  void redirectsWaitingDuplicates() {
    assertThat(duplicates.tryAddDuplicate(new Acknowledged(20), answers::add)).isTrue();
    duplicates.redirectAll();
    assertThat(answers).containsExactly(new ProduceResult.NotLeader());
  }
}
