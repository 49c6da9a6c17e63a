package dev.ebb.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.format.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Chains 1 and 2 have prompt inputs, and chain 3 follows a combining stage. */
class RoundQueueTest {
  private final Simulation simulation = new Simulation(0);
  private final EventLoop loop = simulation.addMachine("worker").getLoop();
  private final List<Integer> sealedChains = new ArrayList<>();
  private int commitCount;
  private boolean isSaturated;
  private final RoundQueue queue =
      new RoundQueue(
          loop,
          () -> Duration.ofMillis(90),
          () -> isSaturated,
          chain -> chain < 3,
          task -> sealedChains.add(task.getId().chain()),
          _ -> commitCount++);

  @Test
  void sealsTheLastChainLast() {
    startRound(new FakeTask(2), new FakeTask(3), new FakeTask(1));

    assertThat(sealedChains).containsExactly(1, 2, 3);
  }

  @Test
  void commitsTheLastPromptChainWithoutASlowEarlierOne() {
    var earlier = new FakeTask(1);
    var last = new FakeTask(2);
    startRound(earlier, last);

    finishBlock(last, 14);
    assertThat(commitCount).isZero();
    simulation.runFor(Duration.ofMillis(2));
    assertThat(commitCount).isEqualTo(1);

    finishBlock(earlier, 1);
    assertThat(commitCount).isEqualTo(2);
  }

  @Test
  void commitsOnceIfTheEarlierChainFollowsSoon() {
    var earlier = new FakeTask(1);
    var last = new FakeTask(2);
    startRound(earlier, last);

    finishBlock(last, 10);
    finishBlock(earlier, 200);

    assertThat(commitCount).isEqualTo(1);
  }

  @Test
  void commitsNoChainEarlyWhoseInputsWereCombined() {
    var combined = new FakeTask(3);
    startRound(new FakeTask(1), combined);

    finishBlock(combined, 80);

    assertThat(commitCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 29, 62", "true, 19, 21"})
  void startsTwoRoundsPerIntervalWhileSaturated(boolean saturated, int minCount, int maxCount) {
    isSaturated = saturated;

    for (int timeMs = 0; timeMs < 900; timeMs++) {
      queue.getTrigger(timeMs % 2).onInput("sender");
      simulation.runFor(Duration.ofMillis(1));
    }

    assertThat(commitCount).isBetween(minCount, maxCount);
  }

  private void startRound(FakeTask... tasks) {
    List.of(tasks).forEach(task -> queue.getNextRound().addTask(task, 0));
    queue.startRound();
  }

  private void finishBlock(FakeTask task, int followingMs) {
    task.isProcessed = true;
    queue.commitFinishedRounds();
    simulation.runFor(Duration.ofMillis(followingMs));
  }

  private static final class FakeTask implements LoggedTask {
    private final TaskId id;
    boolean isProcessed;

    FakeTask(int chain) {
      id = new TaskId(chain, 0);
    }

    @Override
    public TaskId getId() {
      return id;
    }

    @Override
    public long getNextBlockNumber() {
      return 1;
    }

    @Override
    public void sealBlock() {}

    @Override
    public void sealBlockWithPriority() {}

    @Override
    public boolean canProcess() {
      return !isProcessed;
    }

    @Override
    public boolean isWaitingForStore() {
      return false;
    }

    @Override
    public boolean hasUnprocessedBlockBefore(long endBlockNumber) {
      return !isProcessed;
    }

    @Override
    public boolean hasUnloggedBlocks() {
      return false;
    }

    @Override
    public boolean hasUnloggedSliceBefore(long endBlockNumber) {
      return false;
    }

    @Override
    public LogRecord takeLogRecord(long maxDeferredBytes, boolean canDeferSlices) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getDeferredBatchBytes() {
      return 0;
    }

    @Override
    public void releaseOutputs(long endBlockNumber) {}
  }
}
