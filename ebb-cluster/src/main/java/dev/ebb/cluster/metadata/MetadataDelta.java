package dev.ebb.cluster.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of metadata that a worker's next log entry depends on. That entry carries them, so a
 * snapshot and the logs describe every acknowledged record without the coordinators.
 *
 * @param version that of the metadata which the worker had seen
 * @param deployment null if an earlier entry has it
 * @param records those of the worker's own tasks that have changed
 */
public record MetadataDelta(
    long version, @Nullable Deployment deployment, List<Ownership> records) {}
