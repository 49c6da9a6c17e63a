package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpeculativeCallsTest {
  private final List<CallGuard.Position> positions = new ArrayList<>();
  private SingleTask task;

  /** The watchdog would add up the times of calls with one position. */
  @Test
  void givesEachCallAfterAStalledReadItsOwnPosition() {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(word -> word, KeyType.STRING)
        .map("read", this::stallFirstCall, Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
    task = new SingleTask(pipeline);

    assertThatThrownBy(() -> task.runWords(1, "a", "b", "c", "d"))
        .isSameAs(StateUnavailableException.READS_PENDING);

    assertThat(positions).hasSize(4).doesNotHaveDuplicates();
  }

  private String stallFirstCall(String word) {
    positions.add(task.guard.getPosition());
    if (positions.size() == 1) {
      throw StateUnavailableException.READS_PENDING;
    }
    return word;
  }
}
