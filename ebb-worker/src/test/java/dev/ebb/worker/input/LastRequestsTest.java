package dev.ebb.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.topic.ProduceResult.LastRequest;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LastRequestsTest {
  private static final long PRODUCER_ID = 1;
  private static final long FINGERPRINT = 77;

  private final Map<Integer, ProducerPosition> removedPositions = new HashMap<>();
  private List<ProducerTable> partitions =
      Stream.generate(() -> new ProducerTable(TaskSnapshot.EMPTY, createArchive()))
          .limit(3)
          .toList();

  @Test
  void findsNoRequestOfANewProducer() {
    assertThat(readLastRequest()).isEqualTo(LastRequest.NONE);
  }

  @Test
  void countsTheLastRequestsRecordsOnceThroughChangesOfThePartitionCount() {
    admitBatch(0, 4, 0, 9);
    admitBatch(1, 5, 0, 2);
    admitBatch(1, 5, 2, 3);
    admitBatch(2, 5, 0, 5);
    assertThat(readLastRequest()).isEqualTo(new LastRequest(5, FINGERPRINT, 10, false));

    reshardPartitions(4);
    assertThat(readLastRequest()).isEqualTo(new LastRequest(5, FINGERPRINT, 10, true));
    reshardPartitions(1);
    assertThat(readLastRequest()).isEqualTo(new LastRequest(5, FINGERPRINT, 10, true));
    reshardPartitions(2);
    assertThat(readLastRequest()).isEqualTo(new LastRequest(5, FINGERPRINT, 10, true));
    admitBatch(1, 6, 0, 1);
    assertThat(readLastRequest()).isEqualTo(new LastRequest(6, FINGERPRINT, 1, false));
  }

  private void admitBatch(int partition, int epoch, int baseSequence, int recordCount) {
    var batch =
        new ProducerBatch(PRODUCER_ID, epoch, baseSequence, recordCount, FINGERPRINT, Bytes.EMPTY);
    partitions.get(partition).advance(new Input.Produced(batch, 0));
  }

  private LastRequest readLastRequest() {
    var query = new ProducerBatch(PRODUCER_ID, 0, 0, 0, LastRequest.QUERY_FINGERPRINT, Bytes.EMPTY);
    return LastRequest.combineParts(
        partitions.stream()
            .map(table -> (LastRequest) table.createResult(query, ProducerTable.Verdict.QUERY))
            .toList());
  }

  private void reshardPartitions(int partitionCount) {
    var resharder = new ProducerResharder();
    removedPositions.forEach(resharder::addPosition);
    for (int index = 0; index < partitions.size(); index++) {
      resharder.addSnapshot(index, partitions.get(index).takeSnapshot());
    }
    removedPositions.clear();
    resharder.forEachRemovedPosition(partitionCount, removedPositions::put);
    partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(
                index -> {
                  StoredProducers archive = createArchive();
                  var snapshot =
                      new TaskSnapshot(
                          0,
                          0,
                          List.of(),
                          0,
                          resharder.buildPartition(index, archive),
                          List.of(),
                          List.of(),
                          List.of(),
                          List.of(),
                          Map.of(),
                          List.of());
                  return new ProducerTable(snapshot, archive);
                })
            .toList();
  }

  private static StoredProducers createArchive() {
    return new StoredProducers(TaskStates.openEmptyState());
  }
}
