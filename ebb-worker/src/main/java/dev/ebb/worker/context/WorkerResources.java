package dev.ebb.worker.context;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.calls.OverdueCallRegistry;
import dev.ebb.worker.commit.GroupCommit;
import dev.ebb.worker.forwarding.ForwarderMonitor;
import dev.ebb.worker.memory.BufferLimits;
import dev.ebb.worker.metrics.WorkerMetrics;
import dev.ebb.worker.output.Channel;
import dev.ebb.worker.scheduler.TaskScheduler;
import dev.ebb.worker.topic.BatchDecoder;
import dev.ebb.worker.trace.Tracer;
import java.util.function.Consumer;

/**
 * What all tasks of one worker share, whichever pipeline they belong to.
 *
 * @param mayCallServices false in a warm-up
 * @param onChannelReady receives a channel when it gets slices to send
 * @param flushRequester sends a request to its target's owner, or loses it
 */
public record WorkerResources(
    EventLoop loop,
    BatchDecoder batchDecoder,
    boolean mayCallServices,
    boolean isSingleMachine,
    OverdueCallRegistry overdueCalls,
    GroupCommit groupCommit,
    TaskScheduler scheduler,
    BufferLimits limits,
    WorkerMetrics metrics,
    Tracer tracer,
    ClientConnectivity clients,
    ForwarderMonitor forwarderMonitor,
    Consumer<Channel> onChannelReady,
    Consumer<FlushRequest> flushRequester) {}
