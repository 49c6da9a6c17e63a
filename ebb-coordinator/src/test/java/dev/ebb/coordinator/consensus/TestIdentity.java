package dev.ebb.coordinator.consensus;

/** A data directory's cluster id, which is null for an empty directory. */
record TestIdentity(String clusterId) implements ClusterIdentity {
  @Override
  public String getClusterId() {
    return clusterId;
  }

  @Override
  public void checkClusterId(String expectedClusterId) {
    if (clusterId != null && !clusterId.equals(expectedClusterId)) {
      throw new IllegalStateException("the cluster id is not " + expectedClusterId);
    }
  }
}
