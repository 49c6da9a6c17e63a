package dev.ebb.worker.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueueBudgetTest {
  private final QueueBudget budget = new QueueBudget(100);
  private final List<String> wokenNames = new ArrayList<>();

  @Test
  void blocksOnlyTheChainsAboveTheirShare() {
    QueueBudget.Account sender = openAccount(0, "sender");
    QueueBudget.Account idleSender = openAccount(0, "idle");
    QueueBudget.Account target = openAccount(1, "target");

    sender.setQueuedBytes(100);
    target.setQueuedBytes(49);

    assertThat(idleSender.hasRoom()).isFalse();
    assertThat(target.hasRoom()).isTrue();
    target.setQueuedBytes(50);
    assertThat(target.hasRoom()).isFalse();
    assertThat(idleSender.hasReserve()).isTrue();
    sender.setQueuedBytes(150);
    assertThat(idleSender.hasReserve()).isFalse();
  }

  @Test
  void wakesTheTaskThatHasWaitedLongestFirst() {
    QueueBudget.Account first = openAccount(0, "first");
    QueueBudget.Account second = openAccount(0, "second");
    first.awaitRoom();
    second.awaitRoom();

    first.stopWaiting();
    first.setQueuedBytes(100);
    first.awaitRoom();
    second.awaitRoom();
    first.setQueuedBytes(0);

    assertThat(wokenNames).containsExactly("second", "first");
  }

  private QueueBudget.Account openAccount(int chain, String name) {
    return budget.openAccount(chain, () -> wokenNames.add(name));
  }
}
