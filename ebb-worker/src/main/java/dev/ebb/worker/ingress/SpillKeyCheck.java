package dev.ebb.worker.ingress;

import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.FirstKeyCheck;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.execution.TaskTurns;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.BlockReader;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a halted source task may acknowledge a producer's batch that it only spills. It may
 * if all first keys are its own, since any later record of those keys then queues behind the batch.
 * See journal/decisions/spilling-a-stopped-task.md.
 */
public final class SpillKeyCheck {
  enum Verdict {
    PENDING,
    OWN_KEYS,
    REFUSED
  }

  private final TaskContext task;
  private final BlockExecutor blocks;
  private final TaskTurns turns;
  private final CallGuard callGuard;
  private boolean isEnabled;
  private @Nullable Job job;

  SpillKeyCheck(TaskContext task, BlockExecutor blocks, TaskTurns turns) {
    this.task = task;
    this.blocks = blocks;
    this.turns = turns;
    callGuard = task.callGuard();
  }

  /** Enable it only during a halt for a call that had a key, which the check never reaches. */
  public void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
    job = null;
  }

  /** Starts to check {@code input} unless that has begun. The task advances once it has ended. */
  @SuppressWarnings("ReferenceEquality")
  Verdict pollVerdict(Input.Produced input) {
    if (job == null || job.input != input) {
      Topology topology = findTopology();
      job = topology == null ? null : new Job(input, topology);
      if (job != null) {
        job.scheduleTurn();
      }
    }
    return job == null ? Verdict.REFUSED : job.verdict;
  }

  /** Releases the batch of the last verdict. */
  void finishBatch() {
    job = null;
  }

  /** Returns null if no batch can be checked. A search for a skipped call fails all others. */
  private @Nullable Topology findTopology() {
    if (!isEnabled || !task.lifecycle().isRunning() || !callGuard.listRecordsToSkip().isEmpty()) {
      return null;
    }
    Topology topology =
        task.pipeline().versions().findTopology(blocks.getVersion(), turns.getCoreIndex());
    return topology != null
            && task.pipeline().versions().mayCheckKeys(blocks.getVersion())
            && FirstKeyCheck.supportsChain(task.id(), topology)
        ? topology
        : null;
  }

  /** The check of one batch. It runs in the task's turns, so a failure is blamed on its call. */
  private final class Job {
    private final Input.Produced input;
    private final Topology topology;
    private final BlockReader reader;
    private @Nullable FirstKeyCheck check;
    private Verdict verdict = Verdict.PENDING;

    Job(Input.Produced input, Topology topology) {
      this.input = input;
      this.topology = topology;
      var block =
          new Block(task.inbox().getNextBlockNumber(), input.originTimeMs(), List.of(input));
      reader = new BlockReader(block, task.worker().batchDecoder());
    }

    void scheduleTurn() {
      task.loop().schedule(Duration.ZERO, this::takeTurn);
    }

    private void takeTurn() {
      if (!equals(job)) {
        return;
      }
      if (!task.lifecycle().isRunning()
          || !task.worker().scheduler().tryRunExtraTurn(turns, this::runBatches)) {
        verdict = Verdict.REFUSED;
      }
      if (verdict == Verdict.PENDING) {
        scheduleTurn();
      } else if (!task.lifecycle().isClosed()) {
        task.onUnblocked().run();
      }
    }

    private void runBatches(BooleanSupplier shouldYield) {
      FirstKeyCheck current = check != null ? check : beginCheck();
      ChainExecutor executor = current.getExecutor();
      try (var _ = Speculation.begin(topology.graph())) {
        while (verdict == Verdict.PENDING && executor.drain(shouldYield)) {
          if (!current.hasOnlyOwnKeys()) {
            verdict = Verdict.REFUSED;
          } else if (reader.offerBatch(executor) == 0 && reader.isAtEnd()) {
            verdict = Verdict.OWN_KEYS;
          }
        }
      } finally {
        if (topology.graph().hasAbandonedCall()) {
          task.pipeline().versions().disableKeyCheck(blocks.getVersion());
        }
      }
      if (topology.graph().hasAbandonedCall()) {
        throw new Speculation.AbandonedError();
      }
    }

    private FirstKeyCheck beginCheck() {
      check = new FirstKeyCheck(task.id(), topology, task.state().createDetachedView());
      ChainExecutor executor = check.getExecutor();
      callGuard.beginBlock(/* loggedSkips= */ null);
      executor.setCallGuard(callGuard);
      executor.setExternalValues(task.pipeline().externalValues());
      executor.beginBlock(reader.getBlock().number(), reader.getBlock().timeMs());
      return check;
    }
  }
}
