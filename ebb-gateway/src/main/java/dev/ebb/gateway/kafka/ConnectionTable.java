package dev.ebb.gateway.kafka;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * A gateway's connections, by what they are used for. Producers and consumers each have a limit
 * below the total. A new connection therefore always finds room, if need be in place of the oldest
 * one that is neither, and only its first request to write or to read can be refused.
 */
final class ConnectionTable {
  /** What a connection has been used for. It keeps the first of the last two. */
  enum Role {
    SILENT,
    /** Such as metadata and admin requests. */
    OTHER,
    PRODUCER,
    CONSUMER;

    static Role of(ApiKeys api) {
      return switch (api) {
        case PRODUCE -> PRODUCER;
        case FETCH, JOIN_GROUP, SYNC_GROUP, HEARTBEAT -> CONSUMER;
        default -> OTHER;
      };
    }
  }

  /** Covers the objects of a TLS connection, and the request that it can always have in flight. */
  private static final long HEAP_BYTES_PER_CONNECTION = 40 << 10;

  private static final int MAX_PERCENT_PER_ROLE = 85;
  private static final int MAX_PERCENT_OF_BOTH_ROLES = 95;

  private final int maxCount;
  private final Map<Role, SequencedSet<ClientConnection>> connectionsByRole =
      new EnumMap<>(Role.class);
  private long refusalCount;

  ConnectionTable(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Returns what the heap allows, and leaves a fifth of the file descriptors to the worker. */
  static int computeMaxCount() {
    long descriptorCount =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return Math.toIntExact(
        Math.min(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION, descriptorCount / 5 * 4));
  }

  void addConnection(ClientConnection connection) {
    if (countConnections() >= maxCount) {
      Role role = getConnections(Role.SILENT).isEmpty() ? Role.OTHER : Role.SILENT;
      getConnections(role).removeFirst().close();
    }
    getConnections(Role.SILENT).add(connection);
  }

  void removeConnection(ClientConnection connection) {
    getConnections(connection.getRole()).remove(connection);
  }

  /** Returns false, and counts a refusal, if {@code newRole} is at its limit. */
  boolean tryChangeRole(ClientConnection connection, Role newRole) {
    if (newRole != Role.OTHER && isAtLimit(newRole)) {
      refusalCount++;
      return false;
    }
    if (getConnections(connection.getRole()).remove(connection)) {
      getConnections(newRole).add(connection);
    }
    return true;
  }

  /** Describes the refusals since the last call, if there were any. */
  Optional<String> takeRefusals() {
    if (refusalCount == 0) {
      return Optional.empty();
    }
    refusalCount = 0;
    return Optional.of(
        ("%d producers and %d consumers are connected, and its heap size and its limit on open"
                + " files allow %d of either, or %d of both")
            .formatted(
                getConnections(Role.PRODUCER).size(),
                getConnections(Role.CONSUMER).size(),
                getShare(MAX_PERCENT_PER_ROLE),
                getShare(MAX_PERCENT_OF_BOTH_ROLES)));
  }

  int countConnections() {
    return connectionsByRole.values().stream().mapToInt(SequencedSet::size).sum();
  }

  Stream<ClientConnection> streamConnections() {
    return connectionsByRole.values().stream().flatMap(SequencedSet::stream);
  }

  private boolean isAtLimit(Role role) {
    return getConnections(role).size() >= getShare(MAX_PERCENT_PER_ROLE)
        || getConnections(Role.PRODUCER).size() + getConnections(Role.CONSUMER).size()
            >= getShare(MAX_PERCENT_OF_BOTH_ROLES);
  }

  private int getShare(int percent) {
    return maxCount * percent / 100;
  }

  private SequencedSet<ClientConnection> getConnections(Role role) {
    return connectionsByRole.computeIfAbsent(role, _ -> new LinkedHashSet<>());
  }
}
