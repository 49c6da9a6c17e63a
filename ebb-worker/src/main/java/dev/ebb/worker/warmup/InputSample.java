package dev.ebb.worker.warmup;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.metadata.Ownership;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Recent batches from the producers of a source task, and where the state that they read is. */
public record InputSample(Ownership ownership, CompletableFuture<List<Bytes>> batches) {}
