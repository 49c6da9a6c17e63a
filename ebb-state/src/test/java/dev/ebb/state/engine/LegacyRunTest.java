package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.createValue;
import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.RunFile;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.offline.OfflineTaskStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LegacyRunTest {
  private final TestCluster cluster = new TestCluster(1);
  private final ObjectStore objects = cluster.simulation.getObjectStore();

  @Test
  void versionOneRunsAreReadAndThenConverted() throws IOException {
    List<RunFile> runs = List.of(writeLegacyRun(0, 400, 100), writeLegacyRun(100, 200, 50));
    cluster.addNode(1 << 20).openInactive(TASK, 1, runs, null).assertRange(100, 200, 50);
    StoreClient owner = cluster.addNode(1 << 20).open(TASK, runs);
    owner.removeRange(0, 50);
    owner.putRange(50, 100, 10);

    List<RunFile> mixedRuns = owner.checkpoint();
    cluster.simulation.runFor(Duration.ofMinutes(1));
    List<RunFile> convertedRuns = owner.checkpoint();

    assertThat(mixedRuns).contains(runs.getFirst());
    assertContent(mixedRuns);
    assertContent(convertedRuns);
    for (RunFile run : convertedRuns) {
      assertThat(new StoredRun(objects, run).isLegacy()).isFalse();
    }
  }

  private void assertContent(List<RunFile> runs) throws IOException {
    var expected = new HashMap<Long, Bytes>();
    for (long id = 50; id < 400; id++) {
      expected.put(id, createValue(id, id < 100 ? 10 : id < 200 ? 50 : 100));
    }
    StoreClient reader = cluster.addNode(1 << 20).openInactive(TASK, 2, runs, null);
    for (long id = 0; id < 450; id++) {
      assertThat(reader.get(encodeKey(id))).isEqualTo(expected.get(id));
    }
    new OfflineTaskStore(objects, runs)
        .forEachEntry(
            (key, value) ->
                assertThat(value).isEqualTo(expected.remove(new Decoder(key).readVarLong())));
    assertThat(expected).isEmpty();
  }

  /** Writes a run of version 1 with one entry per block, and a filter that accepts every key. */
  private RunFile writeLegacyRun(int start, int end, int valueLength) throws IOException {
    List<Integer> ids =
        IntStream.range(start, end)
            .boxed()
            .sorted(Comparator.comparingLong(LegacyRunTest::computeHash))
            .toList();
    ByteBuffer file = ByteBuffer.allocate(1 << 20).order(ByteOrder.LITTLE_ENDIAN);
    int[] blockEnds = new int[ids.size()];
    for (int index = 0; index < ids.size(); index++) {
      Encoder key = encodeKey(ids.get(index));
      var block = new Encoder();
      EntryCursor.writeHeader(block, key.getSize(), valueLength);
      block.writeRaw(key.getArray(), 0, key.getSize());
      block.writeRaw(createValue(ids.get(index), valueLength).array(), 0, valueLength);
      file.put(block.toByteArray()).putInt(RunIndex.computeChecksum(block.asBytes()));
      blockEnds[index] = file.position();
    }
    int indexPosition = file.position();
    file.putInt(1).putInt(ids.size()).putInt(0).putInt(ids.size()).putInt(1);
    ids.forEach(id -> file.putLong(computeHash(id)));
    file.putLong(-1);
    IntStream.of(blockEnds).forEach(file::putInt);

    var index = new Bytes(file.array(), indexPosition, file.position() - indexPosition);
    String name = RunSet.getPrefix(TASK) + "0-" + start + ".run";
    objects.put(name, new Bytes(file.array(), 0, file.position()).toByteArray());
    return new RunFile(name, file.position(), index.length(), RunIndex.computeChecksum(index));
  }

  private static long computeHash(int id) {
    return RunIndex.computeLegacyHash(encodeKey(id).asBytes());
  }
}
