package dev.ebb.deploy;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import java.io.IOException;
import java.util.ServiceConfigurationError;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the versions of a pipeline. Calls block, and throw {@link ExecutionException} if the
 * pipeline's code fails.
 */
public record VersionLoader(ContentStore store, LoadedPipeline.Loader loader) {
  private static final Logger LOG = LoggerFactory.getLogger(VersionLoader.class);

  /**
   * If an earlier version no longer loads, the latest code replays its blocks, provided that it has
   * the same stages and schemas. The blocks' checksums show whether it gives the same outputs.
   *
   * @param onUnloadable runs if the version fails to load, and no other code can replace it
   */
  public LoadedPipeline loadVersion(Deployment latest, int version, Runnable onUnloadable)
      throws IOException, ExecutionException {
    Deployment deployment = store.getDeployment(latest, version);
    try {
      return loadPipeline(deployment);
    } catch (ExecutionException e) {
      Layout layout = deployment.layout();
      if (version == latest.getVersion() || !layout.hasSameStructure(latest.layout())) {
        onUnloadable.run();
        throw e;
      }

      LOG.warn(
          "Cannot load version {}; replaying with version {}", version, latest.getVersion(), e);
      return loadPipeline(latest.withLayout(layout));
    }
  }

  /**
   * An error in a definition has touched no task, so it need not end the process. The JVM's options
   * end it some seconds after an {@link OutOfMemoryError}, which suffices to refuse the candidate.
   */
  LoadedPipeline loadPipeline(Deployment deployment) throws IOException, ExecutionException {
    try {
      return loader.loadPipeline(deployment);
    } catch (RuntimeException
        | LinkageError
        | ServiceConfigurationError
        | AssertionError
        | StackOverflowError
        | OutOfMemoryError e) {
      throw new ExecutionException(e);
    }
  }
}
