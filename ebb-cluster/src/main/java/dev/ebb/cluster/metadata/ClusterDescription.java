package dev.ebb.cluster.metadata;

import dev.ebb.cluster.catalog.Catalog;
import dev.ebb.cluster.io.ObjectFormat;

/** What a backup keeps of the coordinators' metadata. */
public record ClusterDescription(
    String clusterId, long timeMs, Deployment deployment, Catalog.Snapshot catalog) {
  public static final ObjectFormat<ClusterDescription> FORMAT =
      new ObjectFormat<>("the cluster's description", 2, ClusterDescription.class);
}
