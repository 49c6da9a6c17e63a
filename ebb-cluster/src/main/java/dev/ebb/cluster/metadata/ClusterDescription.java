package dev.ebb.cluster.metadata;

import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.catalog.Catalog;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.metadata.compat.MetadataDecoders;
import java.util.Map;

/** What a backup keeps of the coordinators' metadata. */
public record ClusterDescription(
    String clusterId, long timeMs, Deployment deployment, Catalog.Snapshot catalog) {
  public static final ObjectFormat<ClusterDescription> FORMAT =
      new ObjectFormat<>(
          "the cluster's description",
          2,
          ClusterDescription.class,
          Map.of(1, MetadataDecoders.createCodec(ClusterDescription.class, Revision.V3)::decode));
}
