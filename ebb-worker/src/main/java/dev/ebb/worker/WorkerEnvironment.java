package dev.ebb.worker;

import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.worker.topic.BatchDecoder;
import java.util.function.LongSupplier;

/**
 * What a worker gets from its node.
 *
 * @param cacheBytes the off-heap memory for the state of all tasks
 * @param cpuNanos the CPU time that serving the load has taken so far, on all threads
 */
public record WorkerEnvironment(
    EventLoop loop,
    Network network,
    Disk stateDisk,
    ObjectStore objectStore,
    BatchDecoder batchDecoder,
    long cacheBytes,
    LongSupplier cpuNanos) {}
