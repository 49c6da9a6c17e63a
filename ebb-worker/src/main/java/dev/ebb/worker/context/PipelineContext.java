package dev.ebb.worker.context;

import dev.ebb.cluster.control.RowRequest;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.worker.external.ExternalValueCache;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What the tasks of one pipeline share on a worker.
 *
 * @param mayBeLoadingTable takes the name of a table
 * @param rowRequests returns the announced requests for the rows of the pipeline's tables
 */
public record PipelineContext(
    PipelineVersions versions,
    ExternalValueCache externalValues,
    Predicate<String> mayBeLoadingTable,
    Supplier<List<RowRequest>> rowRequests) {
  /** Returns the layout of the current version. */
  public Layout getLayout() {
    return versions.getLayout();
  }
}
