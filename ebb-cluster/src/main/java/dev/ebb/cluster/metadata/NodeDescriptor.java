package dev.ebb.cluster.metadata;

import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about itself when it joins. Every node keeps log replicas.
 *
 * @param kafkaAddress null on a node that is not a worker
 * @param zone {@code ZONE}, {@code ZONE/MACHINE}, {@code ZONE/RACK/MACHINE}, or an empty string
 * @param memoryBytes the memory for cached state
 * @param diskBytes the disk space for state files
 * @param isPreemptible whether the node may be lost together with all other such nodes
 * @param maxFeatureLevel the highest that the node's release supports
 * @param parent null unless the node's coordinator has a process of its own
 * @param networkIdentity changes with the node's host name or IP addresses; empty if unknown
 * @param processNonce random for each process, since ids repeat in a container; 0 if unknown
 */
public record NodeDescriptor(
    Incarnation incarnation,
    boolean isCoordinator,
    Address address,
    @Nullable Address kafkaAddress,
    String zone,
    long processId,
    String dataDirectory,
    long memoryBytes,
    long diskBytes,
    boolean isPreemptible,
    @Nullable CoordinatorProcess parent,
    int maxFeatureLevel,
    String networkIdentity,
    long processNonce) {
  /** Describes a node that is one process. */
  public NodeDescriptor(
      Incarnation incarnation,
      boolean isCoordinator,
      Address address,
      @Nullable Address kafkaAddress,
      String zone,
      long processId,
      String dataDirectory,
      long memoryBytes,
      long diskBytes,
      boolean isPreemptible) {
    this(
        incarnation,
        isCoordinator,
        address,
        kafkaAddress,
        zone,
        processId,
        dataDirectory,
        memoryBytes,
        diskBytes,
        isPreemptible,
        null,
        Revision.LATEST.getNumber(),
        /* networkIdentity= */ "",
        /* processNonce= */ 0);
  }

  /** Returns the address of {@code --internal-port}, at which a coordinator listens. */
  public Address getMainAddress() {
    return parent == null ? address : parent.address();
  }

  /** Returns the id of the process that {@code ebb node} has started. */
  public long getMainProcessId() {
    return parent == null ? processId : parent.processId();
  }

  /** Returns whether the node is known to have had other addresses as {@code previous}. */
  public boolean hasMovedFrom(NodeDescriptor previous) {
    return !networkIdentity.isEmpty()
        && !previous.networkIdentity.isEmpty()
        && !networkIdentity.equals(previous.networkIdentity);
  }

  /** Returns false if the node is known to have restarted between the two descriptors. */
  public boolean isSameProcess(NodeDescriptor other) {
    return processId == other.processId
        && (processNonce == other.processNonce || processNonce == 0 || other.processNonce == 0);
  }

  public boolean isWorker() {
    return kafkaAddress != null;
  }

  public String getZoneName() {
    int slashIndex = zone.indexOf('/');
    return slashIndex < 0 ? zone : zone.substring(0, slashIndex);
  }

  /** A machine without a rack counts as one of its own. */
  public String getRackName() {
    int lastSlashIndex = zone.lastIndexOf('/');
    return lastSlashIndex > zone.indexOf('/')
        ? zone.substring(0, lastSlashIndex)
        : getMachineName();
  }

  /** Containers on one machine have different host names, so {@code zone} may name the machine. */
  public String getMachineName() {
    return zone.contains("/") ? zone : address.host();
  }
}
