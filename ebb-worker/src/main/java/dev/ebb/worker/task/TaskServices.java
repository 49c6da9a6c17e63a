package dev.ebb.worker.task;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.deploy.PipelineVersions;
import dev.ebb.worker.output.Channel;
import dev.ebb.worker.topic.BatchDecoder;
import dev.ebb.worker.trace.Tracer;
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
    Consumer<Channel> onChannelReady) {}
