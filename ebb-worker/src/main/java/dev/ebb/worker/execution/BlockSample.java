package dev.ebb.worker.execution;

import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.worker.format.Block;
import java.util.List;
import java.util.Map;

/** A recent block of a task, the version that ran it, and what its store's entries refer to. */
public record BlockSample(
    Block block, int version, List<String> tableNames, Map<String, SchemaHistory> stateSchemas) {}
