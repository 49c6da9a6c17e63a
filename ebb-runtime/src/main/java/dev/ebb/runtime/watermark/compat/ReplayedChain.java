package dev.ebb.runtime.watermark.compat;

import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;

/** What a stage's watermark needs from the task that replays a block of an earlier release. */
public interface ReplayedChain {
  TaskId getTask();

  Topology getTopology();

  TaskState getState();

  long getBlockTimeMs();

  /** Has each stage send its watermark in the current block, changed or not. */
  void requestWatermarkRepeat();

  long getWatermarkRequestCount();

  /** Returns the buffer of a watermark handoff, with its header. */
  Encoder beginHandoff(int linkIndex);

  void sendHandoff(int targetChain, int targetShard);
}
