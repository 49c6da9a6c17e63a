package dev.ebb.worker.output;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.watermark.WatermarkReport;
import java.util.List;

/**
 * The watermarks that some tasks have published. There are two reports, so that a target that is
 * slow or down does not hold back the other readers.
 *
 * @param delivered every target has logged the records before it
 * @param latest every target but the {@code laggingTargets} has logged the records before it
 */
public record PublishedWatermarks(
    WatermarkReport delivered, WatermarkReport latest, List<TaskId> laggingTargets) {
  public static PublishedWatermarks mergeAll(List<PublishedWatermarks> all) {
    List<TaskId> laggingTargets =
        all.stream().flatMap(each -> each.laggingTargets.stream()).distinct().toList();
    var latest =
        WatermarkReport.mergeReports(all.stream().map(PublishedWatermarks::latest).toList());
    return new PublishedWatermarks(
        laggingTargets.isEmpty()
            ? latest
            : WatermarkReport.mergeReports(
                all.stream().map(PublishedWatermarks::delivered).toList()),
        latest,
        laggingTargets);
  }
}
