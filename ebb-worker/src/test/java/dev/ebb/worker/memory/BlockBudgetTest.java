package dev.ebb.worker.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BlockBudgetTest {
  private static final long MAX_BYTES = 10 << 20;

  private final BlockBudget budget = new BlockBudget(MAX_BYTES);
  private boolean isFirstRunnable = true;
  private boolean isFirstReading;
  private int wakeCount;
  private final BlockBudget.Account first =
      budget.openAccount(0, () -> isFirstRunnable, () -> isFirstReading, () -> {});
  private final BlockBudget.Account second =
      budget.openAccount(0, () -> true, () -> false, () -> wakeCount++);

  @Test
  void continuesOnlyTheOldestBlockUntilItEnds() {
    first.setHeldBytes(MAX_BYTES);

    assertThat(first.requestStep(/* isInBlock= */ true)).isTrue();
    assertThat(second.requestStep(/* isInBlock= */ true)).isFalse();

    first.setHeldBytes(0);
    assertThat(wakeCount).isOne();
    assertThat(second.requestStep(/* isInBlock= */ false)).isTrue();
  }

  @Test
  void continuesOtherBlocksDuringAReadUpToTwiceTheBudget() {
    isFirstRunnable = false;
    isFirstReading = true;
    first.setHeldBytes(MAX_BYTES);

    assertThat(second.requestStep(/* isInBlock= */ false)).isFalse();
    assertThat(second.requestStep(/* isInBlock= */ true)).isTrue();

    second.setHeldBytes(MAX_BYTES);
    assertThat(second.requestStep(/* isInBlock= */ true)).isFalse();
  }

  @Test
  void letsEachOtherChainRunOneBlockAtATime() {
    BlockBudget.Account other = budget.openAccount(1, () -> true, () -> false, () -> {});
    BlockBudget.Account sibling = budget.openAccount(1, () -> true, () -> false, () -> {});
    first.setHeldBytes(3 * MAX_BYTES);

    assertThat(other.requestStep(/* isInBlock= */ false)).isTrue();

    other.setHeldBytes(MAX_BYTES);
    assertThat(other.requestStep(/* isInBlock= */ true)).isTrue();
    assertThat(sibling.requestStep(/* isInBlock= */ false)).isFalse();
    assertThat(sibling.requestStep(/* isInBlock= */ true)).isFalse();
  }

  @Test
  void continuesTheBlockForWhichTheOldestMayWaitAtAnySize() {
    isFirstRunnable = false;
    first.setHeldBytes(MAX_BYTES / 10);
    second.setHeldBytes(3 * MAX_BYTES);

    assertThat(second.requestStep(/* isInBlock= */ true)).isTrue();
  }
}
