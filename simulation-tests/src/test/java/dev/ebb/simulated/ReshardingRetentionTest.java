package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.simulated.cluster.SimulatedNode;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retention deletes restored records by their age, whichever old partition had them. */
class ReshardingRetentionTest extends RestoreFixture {
  private static final long RETENTION_MS = 60_000;

  @ParameterizedTest(name = "{0} shards, {1} records of each age")
  @CsvSource({"1, 20", "2, 20", "3, 20", "1, 5000", "3, 5000"})
  void deletesExactlyTheExpiredRecords(int shardCount, int recordCount) throws Exception {
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .keyBy(number -> number, KeyType.LONG)
        .map("copy", number -> number, Codecs.LONG)
        .sinkTo("numbers", NumberClient::toMessage);
    startCluster(pipeline);
    var change = new CatalogChange.ConfigureTopic("numbers", null, RETENTION_MS, null, null);
    cluster
        .listNodes(SimulatedNode::isWorker)
        .getFirst()
        .call(
            service -> {
              var _ = service.getCatalog().changeCatalog(change);
            });
    sendNumbers(0, LongStream.range(0, recordCount));
    cluster.getSimulation().runFor(Duration.ofSeconds(40));
    sendNumbers(0, LongStream.range(recordCount, 2L * recordCount));
    writeBackup();

    restoreCluster(shardCount, Duration.ofSeconds(30));
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    var reader = new NumberClient(cluster);
    reader.stopProducing();
    cluster.getSimulation().runFor(Duration.ofSeconds(3));

    assertThat(reader.listReceived("numbers", 0).stream().sorted().toList())
        .hasSize(recordCount)
        .isEqualTo(LongStream.range(recordCount, 2L * recordCount).boxed().toList());
  }
}
