package dev.ebb.cluster.control;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators as one process knows them: those that it was started with, until a leader
 * announces others. Any thread may call it.
 */
public final class CoordinatorList {
  /** Also the configured addresses and those that followers have named, of which any may lead. */
  private final Set<Address> contacts = new LinkedHashSet<>();

  private final List<Address> configuredAddresses;
  private final Consumer<SortedMap<NodeId, Address>> onChanged;
  private SortedMap<NodeId, Address> addresses;
  private Map<NodeId, Address> announced;
  private boolean hasAnnouncement;
  private volatile @Nullable PositionWitness witness;

  public CoordinatorList(Map<NodeId, Address> configured) {
    this(configured, configured, Map.of(), _ -> {});
  }

  /**
   * Continues the list of an earlier process.
   *
   * @param announced what the leader had announced to that process
   * @param onChanged gets the list after the first announcement, and after each change
   */
  public CoordinatorList(
      Map<NodeId, Address> configured,
      Map<NodeId, Address> initial,
      Map<NodeId, Address> announced,
      Consumer<SortedMap<NodeId, Address>> onChanged) {
    this.announced = announced;
    this.onChanged = onChanged;
    configuredAddresses = List.copyOf(new TreeMap<>(configured).values());
    addresses = new TreeMap<>(initial);
    resetContacts();
  }

  public synchronized SortedMap<NodeId, Address> getAddresses() {
    return new TreeMap<>(addresses);
  }

  /** Returns every address at which the leader may be. */
  public synchronized List<Address> listContacts() {
    return List.copyOf(contacts);
  }

  /** Takes a leader's list. A configured address stays until the leader's for that id changes. */
  public synchronized void applyAnnouncement(Map<NodeId, Address> latest) {
    var merged = new TreeMap<>(latest);
    merged.replaceAll(
        (node, address) ->
            address.equals(announced.get(node)) ? addresses.getOrDefault(node, address) : address);
    if (!hasAnnouncement || !merged.equals(addresses)) {
      onChanged.accept(merged);
    }
    hasAnnouncement = true;
    announced = latest;
    addresses = merged;
    resetContacts();
  }

  /**
   * Has all later sessions record their positions in {@code newWitness}, and subscribe with its.
   */
  public void setWitness(PositionWitness newWitness) {
    witness = newWitness;
  }

  Optional<PositionWitness> findWitness() {
    return Optional.ofNullable(witness);
  }

  synchronized void addContacts(Collection<Address> candidates) {
    contacts.addAll(candidates);
  }

  private void resetContacts() {
    contacts.clear();
    contacts.addAll(addresses.values());
    contacts.addAll(configuredAddresses);
  }
}
