package dev.ebb.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.offline.OfflineTaskStore;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InboxTest {
  private static final Bytes PAYLOAD = Bytes.wrap(new byte[1000]);
  private static final Input BATCH = new Input.Parsed(PAYLOAD);
  private static final Input SLICE =
      new Input.Slice(new TaskId(0, 0), new TaskId(0, 1), 0, 1, 1, 0, PAYLOAD);

  private final TaskState state =
      new TaskState(
          new OfflineTaskStore(new Simulation(0).getObjectStore(), List.of()), List.of(), Map.of());
  private final Inbox inbox = new Inbox(TaskSnapshot.EMPTY, state);

  @Test
  void defersBlockUntilItIsProcessed() {
    addBlocks(BATCH, BATCH);
    assertThat(inbox.takeUnlogged(Long.MAX_VALUE)).isEmpty();

    inbox.removeProcessed();

    assertThat(inbox.takeUnlogged(Long.MAX_VALUE)).extracting(Block::number).containsExactly(0L);
  }

  @Test
  void defersNothingBeforeASlice() {
    addBlocks(BATCH, SLICE, BATCH);

    assertThat(inbox.takeUnlogged(Long.MAX_VALUE))
        .extracting(Block::number)
        .containsExactly(0L, 1L);
  }

  @Test
  void defersAtMostTheGivenBytes() {
    addBlocks(BATCH, BATCH);

    assertThat(inbox.takeUnlogged(1500)).extracting(Block::number).containsExactly(0L);
    assertThat(inbox.takeUnlogged(0)).extracting(Block::number).containsExactly(1L);
  }

  private void addBlocks(Input... inputs) {
    for (Input input : inputs) {
      inbox.add(input, 0);
      inbox.sealIfOpen();
    }
  }
}
