package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts members from the files that a power loss or a faulty disk can leave. */
class RatisPowerLossTest {
  /** A few of these fill a log segment, so a snapshot soon lets Ratis purge the first ones. */
  private static final int LARGE_ENTRY_BYTES = 100_000;

  private enum Damage {
    EMPTY_METADATA,
    ABSENT_METADATA,
    EMPTY_SNAPSHOT,
    ABSENT_SNAPSHOT,
    CORRUPT_CLOSED_SEGMENT
  }

  @TempDir Path directory;

  private RatisGroup group;

  @BeforeEach
  void startGroup() throws IOException {
    group = new RatisGroup(directory);
    group.startStoppedPeers();
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void syncsInstalledSnapshot(boolean isInstalledBeforeStart) throws IOException {
    group.commitThrough(1, 8);
    group.waitForAllPeers(1);
    NodeId follower = group.listFollowers().getFirst();
    group.stopPeer(follower);
    group.commitThrough(40, LARGE_ENTRY_BYTES);

    if (isInstalledBeforeStart) {
      group.startPeer(follower);
      group.waitForAllPeers(40);
      group.stopPeer(follower);
    }

    Path recordingFile = directory.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      group.startPeer(follower);
      group.waitForAllPeers(40);
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> event.getString("path"))
        .containsAnyElementsOf(listSnapshots(follower).stream().map(Path::toString).toList());
  }

  @Test
  void dropsTornLastEntryOnAllMembers() throws IOException {
    group.commitThrough(3, 8);
    group.stopPeers();
    // An entry's length and first byte, and then the zeros of the preallocated file.
    byte[] tornEntry = Arrays.copyOf(new byte[] {100, 8}, 4096);
    for (NodeId node : group.addresses.keySet()) {
      for (Path file : listFiles(node, "log_inprogress_\\d+")) {
        Files.write(file, tornEntry, StandardOpenOption.APPEND);
      }
    }

    group.startStoppedPeers();

    group.waitForAllPeers(3);
    group.commitThrough(4, 8);
    group.waitForAllPeers(4);
  }

  @ParameterizedTest
  @EnumSource
  void rejoinsDespiteDamagedFiles(Damage damage) throws IOException {
    group.commitThrough(40, LARGE_ENTRY_BYTES);
    group.waitForAllPeers(40);
    NodeId victim = group.waitForLeader().node;
    group.stopPeers();
    for (Path file :
        switch (damage) {
          case CORRUPT_CLOSED_SEGMENT -> listFiles(victim, "log_\\d+-\\d+");
          case EMPTY_METADATA, ABSENT_METADATA -> listFiles(victim, "raft-meta");
          case EMPTY_SNAPSHOT, ABSENT_SNAPSHOT -> listSnapshots(victim);
        }) {
      switch (damage) {
        case EMPTY_SNAPSHOT, EMPTY_METADATA -> Files.write(file, new byte[0]);
        case ABSENT_SNAPSHOT, ABSENT_METADATA -> Files.delete(file);
        case CORRUPT_CLOSED_SEGMENT -> overwriteSecondBlock(file);
      }
    }

    group.startStoppedPeers();

    group.waitForAllPeers(40);
    group.commitThrough(41, 8);
    group.waitForAllPeers(41);
    Path quarantine = Path.of(group.getDirectory(victim) + ".corrupt");
    if (damage == Damage.EMPTY_METADATA) {
      assertThat(quarantine).doesNotExist();
    } else {
      assertThat(quarantine).isNotEmptyDirectory();
    }
  }

  /** On a full disk, Ratis replaces each of these files with an empty one. */
  @ParameterizedTest
  @ValueSource(strings = {"raft-meta", "raft-meta\\.conf", "snapshot.*\\.md5"})
  void keepsAllEntriesDespiteAnEmptyFileOnAllMembers(String namePattern) throws IOException {
    group.commitThrough(40, LARGE_ENTRY_BYTES);
    group.waitForAllPeers(40);
    group.stopPeers();
    for (NodeId node : group.addresses.keySet()) {
      assertThat(listFiles(node, namePattern)).isNotEmpty();
      for (Path file : listFiles(node, namePattern)) {
        Files.write(file, new byte[0]);
      }
    }

    group.startStoppedPeers();

    group.waitForAllPeers(40);
    group.commitThrough(41, 8);
    group.waitForAllPeers(41);
  }

  @Test
  void raisesAStoredTermThatIsBelowTheTermOfTheLog() throws IOException {
    for (int count = 1; count <= 3; count++) {
      group.startStoppedPeers();
      group.commitThrough(count, 8);
      group.waitForAllPeers(count);
      group.stopPeers();
    }
    var node = new NodeId(0);
    Path metadataFile = listFiles(node, "raft-meta").getFirst();
    Files.writeString(metadataFile, "term=1\nvotedFor=\n");

    group.startPeer(node);

    var metadata = new Properties();
    metadata.load(new StringReader(Files.readString(metadataFile)));
    assertThat(Long.parseLong(metadata.getProperty("term"))).isGreaterThanOrEqualTo(3);
  }

  private List<Path> listSnapshots(NodeId node) throws IOException {
    return listFiles(node, "snapshot\\.\\d+_\\d+");
  }

  private List<Path> listFiles(NodeId node, String namePattern) throws IOException {
    try (var files = Files.walk(group.getDirectory(node))) {
      return files.filter(file -> file.getFileName().toString().matches(namePattern)).toList();
    }
  }

  private static void overwriteSecondBlock(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    Arrays.fill(content, 4096, 8192, (byte) 1);
    Files.write(file, content);
  }
}
