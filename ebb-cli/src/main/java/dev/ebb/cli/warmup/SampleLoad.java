package dev.ebb.cli.warmup;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.gateway.kafka.LoopbackClient;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Produces one sample again and again, and consumes all outputs. */
final class SampleLoad implements Closeable {
  /** About as much as a busy worker commits at once. A smaller round is mostly system calls. */
  private static final int ROUND_BYTES = 128 << 10;

  private final List<Bytes> batches;
  private final List<Bytes> roundBatches;
  private final List<LoopbackClient> clients;
  private final String inputTopic;
  private final int partition;
  private final List<TaskId> movableTasks;
  private int moveCount;

  SampleLoad(
      Deployment deployment, TaskId task, List<Bytes> batches, List<LoopbackClient> clients) {
    int copyCount = Math.ceilDiv(ROUND_BYTES, batches.stream().mapToInt(Bytes::length).sum());
    this.batches = batches;
    roundBatches = Collections.nCopies(copyCount, batches).stream().flatMap(List::stream).toList();
    this.clients = clients;
    inputTopic = deployment.chains().get(task.chain()).stageNames().getFirst();
    partition = task.shard();
    movableTasks =
        deployment.listTasks().stream().filter(each -> each.chain() != task.chain()).toList();
    for (Layout.StageDescriptor stage : deployment.layout().stages()) {
      if (stage.kind() == Layout.Kind.OUTPUT_TOPIC) {
        clients.forEach(
            client ->
                client.subscribe(stage.name(), deployment.layout().getShardCount(stage.chain())));
      }
    }
  }

  /** Returns the number of records. */
  int sendSample() throws IOException {
    int recordCount = clients.getFirst().produceBatches(inputTopic, partition, roundBatches);
    for (LoopbackClient client : clients) {
      client.fetchRecords();
    }
    return recordCount;
  }

  /** Retries the first batches at the worker that does not lead their partition. */
  void sendRedirectedSample() throws IOException {
    clients.getLast().produceBatches(inputTopic, partition, batches);
  }

  Optional<TaskId> chooseTaskToMove() {
    return movableTasks.isEmpty()
        ? Optional.empty()
        : Optional.of(movableTasks.get(moveCount++ % movableTasks.size()));
  }

  @Override
  public void close() throws IOException {
    for (LoopbackClient client : clients) {
      client.close();
    }
  }
}
