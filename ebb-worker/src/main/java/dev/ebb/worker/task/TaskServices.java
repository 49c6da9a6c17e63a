package dev.ebb.worker.task;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.deploy.PipelineVersions;
import dev.ebb.worker.output.Channel;
import dev.ebb.worker.topic.BatchDecoder;
import dev.ebb.worker.trace.Tracer;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What the tasks of one worker share.
 *
 * @param onChannelReady receives a channel when it gets slices to send
 */
public record TaskServices(
    EventLoop loop,
    PipelineVersions versions,
    BatchDecoder batchDecoder,
    GroupCommit groupCommit,
    TaskScheduler scheduler,
    BufferLimits limits,
    WorkerMetrics metrics,
    Tracer tracer,
    Consumer<Channel> onChannelReady) {
  /** Seals the admitted inputs, which are committed as soon as they have been processed. */
  public void startRound() {
    groupCommit.startRound();
    finishRoundIfProcessed();
  }

  /** Like {@link #startRound}, for the tasks of {@code chains}. */
  public void startPartialRound(Set<Integer> chains) {
    groupCommit.startPartialRound(chains);
    finishRoundIfProcessed();
  }

  private void finishRoundIfProcessed() {
    if (!scheduler.hasSealedBlocks()) {
      groupCommit.finishRound();
    }
  }
}
