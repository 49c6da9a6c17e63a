package dev.ebb.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.offline.OfflineTaskStore;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InputSpillTest {
  private static final int RECORD_BYTES = 256 << 10;
  private static final int INBOX_BYTES = 1 << 20;
  private static final int MAX_SPILL_BYTES = 40 << 20;

  private final OfflineTaskStore store =
      new OfflineTaskStore(new Simulation(0).getObjectStore(), List.of());
  private final Inbox inbox =
      new Inbox(TaskSnapshot.EMPTY, new TaskState(store, List.of(), Map.of()));
  private final InputSpill spill =
      new InputSpill(inbox, store, MAX_SPILL_BYTES, () -> INBOX_BYTES, () -> {});

  @BeforeEach
  void haltTask() {
    spill.setHaltReason("stopped");
  }

  @Test
  void fillsTheStoreUpToItsLimitAndNotTheHeap() {
    fillSpill();

    assertThat(inbox.getSpillRange().sizeBytes())
        .isBetween((long) MAX_SPILL_BYTES, (long) MAX_SPILL_BYTES + 2 * RECORD_BYTES);
    assertThat(inbox.getSizeBytes()).isLessThan(INBOX_BYTES);
    assertThat(spill.describeWait(0).orElseThrow()).endsWith("the limit, so its senders wait.");
  }

  @Test
  void keepsUnloggedBlocksOnTheHeapAndBoundsThem() {
    while (!spill.isFull()) {
      addBlock();
      spill.storeBlocks();
    }

    assertThat(inbox.getSpillRange().isEmpty()).isTrue();
    assertThat(inbox.getSizeBytes()).isLessThan(2 * INBOX_BYTES);
  }

  @Test
  void growsLittleAfterTheHaltAndReturnsAllBlocksInOrder() {
    for (int count = 0; count < 10; count++) {
      addSpilledBlock();
    }
    spill.setHaltReason(null);
    fillSpill();
    assertThat(inbox.getSpillRange().sizeBytes()).isLessThan(MAX_SPILL_BYTES / 2);

    for (long number = 0; number < inbox.getNextBlockNumber(); number++) {
      spill.loadBlocks();
      assertThat(inbox.peekUnprocessed().number()).isEqualTo(number);
      assertThat(inbox.getSizeBytes()).isLessThan(2 * INBOX_BYTES);
      inbox.removeProcessed();
    }
    assertThat(spill.isActive()).isFalse();
    assertThat(inbox.getSizeBytes()).isZero();
  }

  private void fillSpill() {
    while (!spill.isFull()) {
      addSpilledBlock();
    }
  }

  private void addSpilledBlock() {
    addBlock();
    inbox.takeUnlogged(0);
    spill.storeBlocks();
  }

  private void addBlock() {
    var records = new Encoder();
    records.writeBytes(Bytes.wrap(new byte[RECORD_BYTES]));
    long sequence = inbox.getNextBlockNumber();
    inbox.add(
        new Input.Slice(new TaskId(0, 0), new TaskId(1, 0), sequence, 1, 1, 0, records.asBytes()),
        0);
    inbox.sealIfOpen();
  }
}
