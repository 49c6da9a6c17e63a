package dev.ebb.backup;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.worker.ownership.CutService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The running cluster that a backup is taken of, and the caller's clock. Calls block. */
public interface SourceCluster {
  ClusterDescription describeCluster() throws IOException, InterruptedException;

  /**
   * Runs each of {@code steps} on all workers, as soon as they have answered the one before.
   * Returns the combined answers to the first. A worker that does not answer is left out.
   */
  List<CutService.TaskProgress> runSteps(long cutId, List<CutService.Step> steps)
      throws IOException, InterruptedException;

  /** Runs {@link CutService.Step#RENEW} periodically in the background, and ignores failures. */
  Cancellable startRenewals(long cutId);

  RandomGenerator getRandom();

  long getNanoTime();

  void sleep(Duration duration) throws InterruptedException;
}
