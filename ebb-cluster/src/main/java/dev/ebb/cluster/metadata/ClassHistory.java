package dev.ebb.cluster.metadata;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How the classes of a pipeline's jar have changed up to one version.
 *
 * @param catalogHash names the catalog of the classes. It is null for version 1, and for a version
 *     that release 0.1.0 deployed.
 * @param isDeployedAfterSecondRelease false for version 1
 * @param restoredFields by class and field name, the version that removed a field that exists again
 */
public record ClassHistory(
    @Nullable String catalogHash,
    boolean isDeployedAfterSecondRelease,
    Map<String, Map<String, Integer>> restoredFields) {
  public static final ClassHistory EMPTY = new ClassHistory(null, false, Map.of());
}
