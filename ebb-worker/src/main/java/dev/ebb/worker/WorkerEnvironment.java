package dev.ebb.worker;

import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.trace.Stall;
import dev.ebb.worker.topic.BatchDecoder;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What a worker gets from its node.
 *
 * @param isSingleMachine whether all nodes share this machine, so that messages need no compression
 * @param cacheBytes the off-heap memory for the state of all tasks
 * @param cpuTime the CPU time so far; called only on the loop
 * @param stallsMs the stalls of the process since the previous call; called only on the loop
 * @param relayThresholdScale multiplies the worker count from which handoffs are relayed; it is 1
 *     except in simulations, which lower it to use relays in small clusters
 * @param systemLoop another loop than {@code loop}, which runs no user code
 * @param recordTimeout the longest call of user code
 * @param checkpointInterval the longest time between two checkpoint rounds
 * @param isWarmUp whether the worker repeats a sample in private, and must call no outside service
 */
public record WorkerEnvironment(
    EventLoop loop,
    Network network,
    boolean isSingleMachine,
    Disk stateDisk,
    ObjectStore objectStore,
    BatchDecoder batchDecoder,
    long cacheBytes,
    Supplier<CpuTime> cpuTime,
    Supplier<Map<Stall, Long>> stallsMs,
    double relayThresholdScale,
    EventLoop systemLoop,
    Duration recordTimeout,
    Duration checkpointInterval,
    boolean isWarmUp) {
  /** Bounds how long a task pins the shared log. */
  public static final Duration MAX_CHECKPOINT_INTERVAL = Duration.ofSeconds(30);
}
