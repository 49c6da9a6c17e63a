package dev.ebb.coordinator;

import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.coordinator.provision.Provisioner;
import java.util.List;

/**
 * What a coordinator gets from its process.
 *
 * @param migratedConnectors what the frozen engine has left on this node: the connectors with their
 *     settings, which no object store may hold
 */
public record CoordinatorEnvironment(
    EventLoop loop,
    Network network,
    ObjectStore objectStore,
    Provisioner provisioner,
    List<Connector> migratedConnectors) {
  public CoordinatorEnvironment(
      EventLoop loop, Network network, ObjectStore objectStore, Provisioner provisioner) {
    this(loop, network, objectStore, provisioner, List.of());
  }
}
