package dev.ebb.state.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.simulation.Fuzzer;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.RunFile;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.RunIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RunFuzzTest {
  private static final int KEY_COUNT = 60;
  private static final int VALUE_LENGTH = 200;

  private final TestCluster cluster = new TestCluster(1);
  private final TestCluster.Node node = cluster.addNode(1 << 20);
  private final Fuzzer fuzzer = new Fuzzer();
  private final StoreClient writer = node.open(TestCluster.TASK, List.of());

  @BeforeEach
  void writeEntries() {
    writer.putRange(0, KEY_COUNT, VALUE_LENGTH);
  }

  @Test
  void mutatedLocalFileIsReplacedFromTheObjectStore() throws IOException {
    List<RunFile> runs = writer.checkpoint();
    byte[] original = cluster.simulation.getObjectStore().get(runs.getFirst().name());
    String fileName = node.getDisk().listFiles().getFirst();

    for (int count = 0; count < Fuzzer.scaleCount(200); count++) {
      node.engine.close();
      cluster.simulation.runFor(Duration.ofMillis(100));
      node.getDisk().delete(fileName);
      node.getDisk().open(fileName).write(ByteBuffer.wrap(fuzzer.mutate(original)), 0);
      node.startEngine();
      node.open(TestCluster.TASK, runs).assertRange(0, KEY_COUNT, VALUE_LENGTH);
    }
  }

  @Test
  void mutatedIndexIsRefusedOrHasConsistentBlocks() throws IOException {
    RunFile run = writer.checkpoint().getFirst();
    byte[] content = cluster.simulation.getObjectStore().get(run.name());
    byte[] original = Arrays.copyOfRange(content, (int) run.getIndexPosition(), content.length);

    for (int count = 0; count < Fuzzer.scaleCount(5000); count++) {
      Bytes encoded = Bytes.wrap(fuzzer.mutate(original));
      RunIndex index;
      try {
        index = new RunIndex(encoded, 2);
      } catch (DecodingException _) {
        continue;
      }
      long hash = fuzzer.getRandom().nextLong();
      if (index.isInRange(hash)) {
        IndexPage page = index.extractPage(index.findPage(hash), encoded);
        assertThat(page.getBlockBytes(page.findBlock(hash))).isGreaterThan(RunIndex.CHECKSUM_BYTES);
      }
    }
  }

  @Test
  void mutatedChunkIsAppliedOrRefused() throws IOException {
    ChangeFeed feed = writer.store.openChangeFeed().orElseThrow();
    long cut = feed.cut();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    var chunks = new ArrayList<byte[]>();
    while (feed.getLastReadCut() < cut) {
      chunks.add(feed.readChunk(1000).toByteArray());
    }
    int inputCount = Fuzzer.scaleCount(3000);
    int refusalCount = 0;

    for (int count = 0; count < inputCount; count++) {
      try (StandbyStore standby = node.openStandby(TestCluster.TASK, feed.getBase(), null)) {
        standby.addChunk(Bytes.wrap(fuzzer.mutate(chunks.get(count % chunks.size()))));
      } catch (DecodingException _) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1, inputCount - 1);
  }
}
