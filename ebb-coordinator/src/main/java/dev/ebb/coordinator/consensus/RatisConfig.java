package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.system.MemoryDirectories;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * The settings of one Raft member.
 *
 * @param coordinators the first members of a new group. Its addresses precede those in the log.
 * @param memoryDirectory a memory file system, for the {@link WitnessFile}
 * @param snapshotIntervalEntries the number of log entries between two snapshots
 */
public record RatisConfig(
    NodeId self,
    CoordinatorList coordinators,
    Path directory,
    Path memoryDirectory,
    int snapshotIntervalEntries) {
  static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(UUID.fromString("ebb00000-0000-4000-8000-000000000001"));

  /** Ratis refuses a larger entry, and its leader then steps down. */
  static final int MAX_ENTRY_BYTES = 2 << 20;

  public RatisConfig(NodeId self, CoordinatorList coordinators, Path directory) {
    this(self, coordinators, directory, MemoryDirectories.DEFAULT_ROOT, 2048);
  }

  static RaftPeerId toPeerId(NodeId node) {
    return RaftPeerId.valueOf(Integer.toString(node.value()));
  }

  static NodeId toNodeId(RaftPeerId peer) {
    return new NodeId(Integer.parseInt(peer.toString()));
  }

  static List<RaftPeer> toPeers(Map<NodeId, Address> members) {
    return members.entrySet().stream()
        .map(
            member ->
                RaftPeer.newBuilder()
                    .setId(toPeerId(member.getKey()))
                    .setAddress(member.getValue().toString())
                    .build())
        .toList();
  }

  Address resolveAddress(RaftPeer peer) {
    return coordinators
        .getAddresses()
        .getOrDefault(toNodeId(peer.getId()), Address.parse(peer.getAddress()));
  }

  /** Ratis needs the node in its initial group, also if the leader's list lacks it so far. */
  RaftGroup createGroup(Address ownAddress) {
    SortedMap<NodeId, Address> members = coordinators.getAddresses();
    members.putIfAbsent(self, ownAddress);
    return RaftGroup.valueOf(GROUP_ID, toPeers(members));
  }

  RaftProperties createProperties() {
    var properties =
        new RaftProperties() {
          // Ratis would split the directory's path at commas.
          @Override
          public List<File> getFiles(String name, List<File> defaultValue) {
            return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                ? List.of(directory.toFile())
                : super.getFiles(name, defaultValue);
          }
        };

    RaftConfigKeys.Rpc.setType(properties, new GuardedTransport());
    configureTimeouts(properties);
    configureLog(properties);
    configureSnapshots(properties);
    return properties;
  }

  private static void configureTimeouts(RaftProperties properties) {
    // The leader shares a busy core with a worker, so short timeouts would depose it needlessly.
    Rpc.setTimeoutMin(properties, createMillis(1000));
    // A follower checks only once per timeout, so it can take twice as long to notice.
    Rpc.setTimeoutMax(properties, createMillis(1200));
    // Pre-vote keeps a restarted member's early candidacy from disturbing a live leader.
    Rpc.setFirstElectionTimeoutMin(properties, createMillis(150));
    Rpc.setFirstElectionTimeoutMax(properties, createMillis(450));
    Rpc.setSleepTime(properties, createMillis(250));
    // By default, a deposed leader is no candidate for 10 s, and a pause of 60 s stops the server.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, createMillis(2000));
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, createMillis(5000));
  }

  private static void configureLog(RaftProperties properties) {
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 8));
    // The open segment's entries stay on the heap, at about 350 bytes beyond their own size.
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("256KB"));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("8MB"));
    // Logging the commit index would double the syncs. A leader commits its log anyway.
    Log.setLogMetadataEnabled(properties, false);
    // A power loss can tear the last entry, on which Ratis would by default refuse to start.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
  }

  private void configureSnapshots(RaftProperties properties) {
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, snapshotIntervalEntries);
    Snapshot.setTriggerWhenStopEnabled(properties, false);
    Snapshot.setRetentionFileNum(properties, 2);
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
    // A member that is down must not pin the log: it gets the snapshot when it returns.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
  }

  private static TimeDuration createMillis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
