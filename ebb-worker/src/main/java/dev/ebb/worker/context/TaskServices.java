package dev.ebb.worker.context;

import dev.ebb.cluster.control.RowRequest;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.worker.calls.OverdueCallRegistry;
import dev.ebb.worker.commit.GroupCommit;
import dev.ebb.worker.external.ExternalValueCache;
import dev.ebb.worker.forwarding.ForwarderMonitor;
import dev.ebb.worker.memory.BufferLimits;
import dev.ebb.worker.metrics.WorkerMetrics;
import dev.ebb.worker.output.Channel;
import dev.ebb.worker.scheduler.TaskScheduler;
import dev.ebb.worker.topic.BatchDecoder;
import dev.ebb.worker.trace.Tracer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the tasks of one worker share.
 *
 * @param mayCallServices false in a warm-up
 * @param isIsolated whether the worker refuses all clients
 * @param hasRecentOutage whether a client may be in a backoff from its attempts to reach the worker
 * @param hasMoved whether the node's previous incarnation had other IP addresses
 * @param onChannelReady receives a channel when it gets slices to send
 * @param flushRequester sends a request to its target's owner, or loses it
 * @param mayBeLoadingTable takes the name of a table
 */
public record TaskServices(
    EventLoop loop,
    PipelineVersions versions,
    BatchDecoder batchDecoder,
    ExternalValueCache externalValues,
    boolean mayCallServices,
    OverdueCallRegistry overdueCalls,
    GroupCommit groupCommit,
    TaskScheduler scheduler,
    BufferLimits limits,
    WorkerMetrics metrics,
    Tracer tracer,
    BooleanSupplier isIsolated,
    BooleanSupplier hasRecentOutage,
    Supplier<@Nullable ClientOutage> latestClientOutage,
    boolean hasMoved,
    ForwarderMonitor forwarderMonitor,
    Consumer<Channel> onChannelReady,
    Consumer<FlushRequest> flushRequester,
    Predicate<String> mayBeLoadingTable,
    Supplier<List<RowRequest>> rowRequests) {}
