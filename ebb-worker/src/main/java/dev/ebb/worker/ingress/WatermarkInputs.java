package dev.ebb.worker.ingress;

import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.WatermarkInbox;
import dev.ebb.runtime.watermark.WatermarkSummary;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.execution.TaskTurns;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.ControlInputSource;
import java.util.List;

/** Turns the summaries of other tasks' watermarks into inputs. */
public final class WatermarkInputs implements ControlInputSource {
  private final TaskContext task;
  private final BlockExecutor executor;
  private final TaskTurns turns;
  private final WatermarkInbox inbox = new WatermarkInbox();

  /** The earliest version of the pipeline that may read the offered watermarks. */
  private int requiredVersion;

  private long minBlockIntervalMs = 1;
  private long phaseMs;

  WatermarkInputs(TaskContext task, BlockExecutor executor, TaskTurns turns) {
    this.task = task;
    this.executor = executor;
    this.turns = turns;
  }

  /**
   * Takes the part of a summary that the task's chain reads, for its next block.
   *
   * @param minBlockIntervalMs how long after a block the task opens none for watermarks alone
   * @param phaseMs when within that interval it opens such a block, or -1 for any time
   */
  public void offerSummary(WatermarkSummary summary, long minBlockIntervalMs, long phaseMs) {
    this.minBlockIntervalMs = minBlockIntervalMs;
    this.phaseMs = phaseMs;
    inbox.offerSummary(summary);
    for (LinkWatermark link : summary.links()) {
      requiredVersion = Math.max(requiredVersion, link.version());
    }
    task.sleep().limitSleep(needsUpgrade() ? 0 : getWakeupTimeMs());
  }

  @Override
  public List<Input> takeInputs(long timeMs) {
    List<LinkWatermark> links =
        needsUpgrade() || executor.isFinishingWork() ? List.of() : inbox.takeWatermarks(timeMs);
    return links.isEmpty() ? List.of() : List.of(new Input.Watermarks(links));
  }

  /** An empty block of a source task is its heartbeat: once logged, it confirms the silence. */
  @Override
  public long getWakeupTimeMs() {
    if (!executor.hasWatermarks()) {
      return Long.MAX_VALUE;
    }
    long lastBlockTimeMs = task.inbox().getBlockTimeMs();
    long delayMs =
        phaseMs < 0
            ? minBlockIntervalMs
            : minBlockIntervalMs - Math.floorMod(lastBlockTimeMs - phaseMs, minBlockIntervalMs);
    return Math.max(lastBlockTimeMs + delayMs, inbox.findDueTimeMs(task.isSource()));
  }

  @Override
  public void tick(long timeMs) {
    if (needsUpgrade() && task.lifecycle().isRunning()) {
      turns.upgradeVersion();
    }
  }

  @Override
  public boolean needsTicks() {
    return needsUpgrade();
  }

  private boolean needsUpgrade() {
    return requiredVersion > executor.getVersion();
  }
}
