package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Table;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.RowRequest;
import dev.ebb.runtime.handoff.HandoffHeader;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A copy is loaded once each task of its table has sent all rows since the copy's last loss. */
class CopyLoadTest {
  private static final TaskId READER = new TaskId(0, 0);
  private static final List<TaskId> SENDERS = List.of(new TaskId(1, 0), new TaskId(1, 1));

  private final VersionedTasks tasks = new VersionedTasks(2);

  @Test
  void countsRepeatedEndOfOneSenderOnce() {
    startLoad();
    var delayed = tasks.handoffs.stream().filter(each -> each.source().shard() == 1).toList();
    tasks.handoffs.removeAll(delayed);
    tasks.handoffs.addAll(List.copyOf(tasks.handoffs));
    tasks.deliverHandoffs();
    tasks.sendTexts(0, "query");

    tasks.handoffs.addAll(delayed);
    tasks.deliverHandoffs();

    assertThat(tasks.outputs).containsExactly("6 rows");
  }

  @Test
  void ignoresEndsThatFollowLostRows() {
    startLoad();
    tasks.handoffs.removeIf(
        each -> !HandoffHeader.isEndOfRows(new Decoder(each.record()).readVarLong()));
    CopyLoad.recordAcceptedLoss(tasks.states.get(READER), tasks.layout.version(), tasks.timeMs);
    tasks.deployVersion(definePipeline(/* hasLookUp= */ true));
    tasks.deliverHandoffs();
    tasks.sendTexts(0, "query");

    List<RowRequest> requests = tasks.executors.get(READER).listRowRequests();
    for (TaskId sender : SENDERS) {
      tasks.runBlock(sender, executor -> executor.offerRowRequests(requests));
    }
    tasks.deliverHandoffs();
    tasks.runBlock(SENDERS.getFirst(), executor -> executor.offerRowRequests(requests));

    assertThat(tasks.outputs).containsExactly("6 rows");
    assertThat(tasks.handoffs).isEmpty();
    assertThat(tasks.executors.get(READER).listRowRequests()).isEmpty();
  }

  private void startLoad() {
    tasks.deployVersion(definePipeline(/* hasLookUp= */ false));
    tasks.sendTexts(1, "a", "b", "c", "d", "e", "f");
    tasks.deliverHandoffs();
    tasks.deployVersion(definePipeline(/* hasLookUp= */ true));
  }

  private static Consumer<Pipeline> definePipeline(boolean hasLookUp) {
    return pipeline -> {
      Stream<String> words = SingleTask.readWords(pipeline);
      Table<Map<String, String>> table =
          pipeline
              .readFrom("rows")
              .keyBy(Format.TEXT::readValue, KeyType.STRING)
              .toTable("table", Format.TEXT::readValue, Codecs.STRING);
      if (hasLookUp) {
        words =
            words.lookUp(
                "find",
                table,
                (_, rows, context) -> context.emit(rows.size() + " rows"),
                Codecs.STRING);
      }
      words.sinkTo("out", Format.TEXT::toMessage);
    };
  }
}
