package dev.ebb.worker.standby;

import dev.ebb.api.codec.Bytes;
import dev.ebb.worker.ownership.WorkerServices;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * What the feeds of one owner share.
 *
 * @param isSaturated whether the worker's inputs have lately waited for the CPU most of the time
 */
record FeedServices(
    WorkerServices worker,
    DeltaBudget budget,
    Demotions demotions,
    UnaryOperator<Bytes> compressor,
    BooleanSupplier isSaturated) {}
