package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A consensus of one coordinator that needs only a loop and a disk, so that it can be simulated.
 * Every commit rewrites the whole state.
 */
public final class SingleNodeConsensus implements Consensus {
  private static final String FILE_NAME = "consensus-v1";
  private static final String TEMPORARY_FILE_NAME = FILE_NAME + ".tmp";
  private static final Codec<Commit> CODEC = Codecs.ofRecord(Commit.class);

  private final EventLoop loop;
  private final NodeId self;
  private final Address address;
  private final Disk disk;
  private @Nullable Replica replica;

  /** The latest entry, and the state before it. */
  record Commit(byte[] snapshot, byte[] entry) {}

  public SingleNodeConsensus(EventLoop loop, NodeId self, Address address, Disk disk) {
    this.address = address;
    this.loop = loop;
    this.self = self;
    this.disk = disk;
  }

  @Override
  public CompletableFuture<Void> start(Replica newReplica) {
    replica = newReplica;
    var started = new CompletableFuture<Void>();
    loop.whenComplete(
        loop.offload(this::readCommit),
        stored -> {
          stored.ifPresent(
              commit -> {
                newReplica.restoreSnapshot(commit.snapshot());
                newReplica.apply(commit.entry());
              });
          newReplica.onLeadershipChanged(new Leadership(self, 1, true));
          started.complete(null);
        },
        started::completeExceptionally);
    return started;
  }

  @Override
  public CompletableFuture<byte[]> propose(byte[] entry) {
    assertThat(entry.length).isLessThan(RatisConfig.MAX_ENTRY_BYTES);
    if (replica == null) {
      return CompletableFuture.failedFuture(new IllegalStateException("consensus is not running"));
    }
    Replica target = replica;
    var commit = new Commit(target.createSnapshot(), entry);
    var result = new CompletableFuture<byte[]>();
    loop.whenComplete(
        loop.offload(() -> writeCommit(commit)),
        written -> result.complete(target.apply(written.entry())),
        result::completeExceptionally);
    return result;
  }

  @Override
  public SortedMap<NodeId, Address> getMembers() {
    return new TreeMap<>(Map.of(self, address));
  }

  @Override
  public void close() {
    replica = null;
  }

  private Optional<Commit> readCommit() throws IOException {
    if (!disk.listFiles().contains(FILE_NAME)) {
      return Optional.empty();
    }
    try (DiskFile file = disk.open(FILE_NAME)) {
      var content = new byte[Math.toIntExact(file.getSize())];
      file.read(ByteBuffer.wrap(content), 0);
      return Optional.of(CODEC.fromByteArray(content));
    }
  }

  private Commit writeCommit(Commit commit) throws IOException {
    disk.delete(TEMPORARY_FILE_NAME);
    try (DiskFile file = disk.open(TEMPORARY_FILE_NAME)) {
      file.write(ByteBuffer.wrap(CODEC.toByteArray(commit)), 0);
      file.sync();
    }
    disk.rename(TEMPORARY_FILE_NAME, FILE_NAME);
    disk.syncDirectory();
    return commit;
  }
}
