package dev.ebb.cli.node;

import dev.ebb.cluster.control.PositionWitness;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.system.LocalDisk;
import dev.ebb.cluster.system.MemoryDirectories;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets up the files by which a node's next process notices old disks. */
final class NodeWitnesses {
  private static final Logger LOG = LoggerFactory.getLogger(NodeWitnesses.class);

  private NodeWitnesses() {}

  /**
   * Makes the process's sessions use a witness, and returns the node's directory in the memory file
   * system, or null if it has none.
   */
  static @Nullable Disk openWitnesses(NodeOptions options) throws IOException {
    Disk memory;
    try {
      String key = options.getNodeId() + " " + options.dataDirectory.toAbsolutePath().normalize();
      memory =
          new LocalDisk(
              MemoryDirectories.preparePath(MemoryDirectories.DEFAULT_ROOT, "ebb-node-", key));
    } catch (IOException failure) {
      LOG.warn(
          "Cannot use {}, so the next start may not notice an old disk: {}",
          MemoryDirectories.DEFAULT_ROOT,
          failure.toString());
      return null;
    }
    String name = options.hasWorkerProcess() ? "parent-position" : "position";
    var witness = new PositionWitness(memory, name);
    options.getCoordinators().setWitness(witness);

    // The copy outlasts a reboot. It has a thread of its own, since the disk may hang.
    var copy = new PositionWitness(new LocalDisk(options.dataDirectory), name);
    Optional.ofNullable(copy.getPosition()).ifPresent(witness::recordPosition);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("position-witness").daemon().factory())
            .scheduleWithFixedDelay(
                () -> Optional.ofNullable(witness.getPosition()).ifPresent(copy::recordPosition),
                1,
                1,
                TimeUnit.SECONDS);
    return memory;
  }
}
