package dev.ebb.worker.relay;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The relayed paths between all workers. Each zone has a {@link Grid} of its own, so a path crosses
 * between zones at most once, and never depends on a third zone. A map never changes, so threads
 * can share it.
 */
public final class RelayMap {
  /** A worker has a neighbor in each other zone, so more zones than this share one grid. */
  private static final int MAX_ZONE_COUNT = 8;

  /** The most workers for one to three dimensions. Each is added only above 20 neighbors. */
  private static final List<Integer> MAX_GRID_SIZES = List.of(19, 11 * 11, 8 * 8 * 7);

  private final Map<NodeId, Address> liveAddresses = new HashMap<>();
  private final Map<NodeId, Grid> grids = new HashMap<>();
  private final int workerCount;
  private final int zoneHopCount;
  private final int dimensionCount;

  /** Takes each zone's workers that ever joined, in ascending order, and arranges the active. */
  RelayMap(Collection<List<NodeId>> zones, Predicate<NodeId> isActive) {
    long largestSize =
        zones.stream().mapToLong(zone -> zone.stream().filter(isActive).count()).max().orElse(0);
    zoneHopCount = zones.size() > 1 ? 1 : 0;
    int neededCount = 1 + (int) MAX_GRID_SIZES.stream().filter(size -> size < largestSize).count();
    dimensionCount = Math.max(2 - zoneHopCount, neededCount); // A single hop would relay nothing.
    for (List<NodeId> workers : zones) {
      var grid = new Grid(workers, isActive, dimensionCount);
      workers.forEach(worker -> grids.put(worker, grid));
    }
    workerCount = (int) grids.keySet().stream().filter(isActive).count();
  }

  /** Takes {@code members} in ascending order. */
  public static RelayMap of(Collection<Member> members) {
    List<Member> workers = members.stream().filter(each -> each.descriptor().isWorker()).toList();
    var zones = new TreeMap<String, List<NodeId>>();
    for (Member worker : workers) {
      zones
          .computeIfAbsent(worker.descriptor().getZoneName(), _ -> new ArrayList<>())
          .add(worker.getNodeId());
    }
    Set<NodeId> active =
        workers.stream()
            .filter(worker -> worker.status() == Member.Status.ACTIVE)
            .map(Member::getNodeId)
            .collect(Collectors.toSet());
    var map =
        new RelayMap(
            zones.size() <= MAX_ZONE_COUNT
                ? zones.values()
                : List.of(workers.stream().map(Member::getNodeId).toList()),
            active::contains);
    workers.stream()
        .filter(worker -> worker.status() != Member.Status.FENCED)
        .forEach(
            worker -> map.liveAddresses.put(worker.getNodeId(), worker.descriptor().address()));
    return map;
  }

  public int getWorkerCount() {
    return workerCount;
  }

  /**
   * Returns the nodes from {@code source} to {@code target}, both included. Neither has to be
   * active.
   *
   * @param isAlternate takes the hops in reverse order, which uses other relays
   */
  public List<NodeId> findPath(NodeId source, NodeId target, boolean isAlternate) {
    Grid sourceGrid = grids.get(source);
    Grid targetGrid = grids.get(target);
    var path = new LinkedHashSet<>(List.of(source));
    if (sourceGrid != null && targetGrid != null) {
      Grid grid = isAlternate ? sourceGrid : targetGrid;
      List<NodeId> relays =
          grid.findPath(sourceGrid.findIndex(source), targetGrid.findIndex(target), isAlternate);
      boolean changesZone = !sourceGrid.equals(targetGrid);
      int start = changesZone && !isAlternate ? 0 : 1;
      int end = changesZone && isAlternate ? relays.size() : relays.size() - 1;
      for (int index = start; index < end; index++) {
        path.add(relays.get(index));
      }
    }
    path.addLast(target);
    return List.copyOf(path);
  }

  /** Returns whether {@code node} is a worker that has not been fenced. */
  boolean isAlive(NodeId node) {
    return liveAddresses.containsKey(node);
  }

  Address getAddress(NodeId liveWorker) {
    return Objects.requireNonNull(liveAddresses.get(liveWorker));
  }

  int getTurnCount() {
    return zoneHopCount + dimensionCount;
  }

  /** Returns the turn of each exchange in which {@code source} sends to {@code neighbor}. */
  int getTurn(NodeId source, NodeId neighbor) {
    Grid grid = grids.get(source);
    return grid != null && grid.equals(grids.get(neighbor))
        ? zoneHopCount + grid.findDimension(source, neighbor)
        : 0;
  }
}
