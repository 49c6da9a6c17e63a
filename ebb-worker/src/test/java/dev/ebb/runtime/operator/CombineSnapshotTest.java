package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;

/** A combining stage's snapshot cannot fail, and continues exactly as the live stage does. */
class CombineSnapshotTest {
  private record Sale(String shop, String note, Map<String, Integer> units) {
    /** Reads {@code shop:item}, which may be followed by a note. A note of "-" is missing. */
    static Sale parse(String text) {
      String[] parts = (text + ":note").split(":");
      return new Sale(parts[0], parts[2].equals("-") ? null : parts[2], Map.of(parts[1], 1));
    }

    /** A hash table has "p" before "o", and its decoded copy is sorted. */
    Sale add(Sale other) {
      var sum = new HashMap<>(units);
      other.units.forEach((item, count) -> sum.merge(item, count, Integer::sum));
      return new Sale(shop, other.note, sum);
    }
  }

  private final Pipeline pipeline = new Pipeline();

  @Test
  void rejectsAnUnencodableRecordWithoutItsGroup() {
    SingleTask task = createTask(Sale::add);

    task.runWords(1, "a:x", "a:x:-", "b:x:-");

    assertThat(task.deadLetters).hasSize(2);
    assertThat(flushLiveAndRestored(task)).containsExactly("a{x=1}");
  }

  @Test
  void rejectsAMergedRecordThatCannotBeEncoded() {
    SingleTask task = createTask((earlier, _) -> new Sale(earlier.shop, null, earlier.units));

    task.runWords(1, "a:x", "a:x", "b:x");

    assertThat(task.deadLetters)
        .singleElement()
        .satisfies(letter -> assertThat(letter.value().decodeUtf8()).contains("note=null"));
    assertThat(flushLiveAndRestored(task)).containsExactly("b{x=1}");
  }

  @Test
  void ordersAMapAsItsDecodedCopy() {
    SingleTask task = createTask(Sale::add);

    task.runWords(1, "a:p", "a:o");

    assertThat(flushLiveAndRestored(task)).containsExactly("a{o=1, p=1}");
  }

  @Test
  void movesAMergedRecordToItsNewGroup() {
    SingleTask task = createTask((earlier, later) -> new Sale("all", "", earlier.add(later).units));

    task.runWords(1, "a:x", "a:x", "b:x", "b:x");

    assertThat(flushLiveAndRestored(task, "a:y")).containsExactly("all{x=4}", "a{y=1}");
  }

  @Test
  void flushesALargeBufferBeforeItsDelay() {
    SingleTask task = createTask(Sale::add);
    String note = "n".repeat(3 << 20);

    task.runWords(1, "a:x:" + note);
    task.runWords(2, "b:x:" + note);
    assertThat(task.outputs).isEmpty();
    assertThat(task.executor.getWakeupTimeMs()).isEqualTo(2);
    task.runBlock(3);

    assertThat(task.outputs).containsExactly("a{x=1}", "b{x=1}");
  }

  @Test
  void flushesABufferAboveItsTasksShare() {
    SingleTask task = createTask(Sale::add);
    task.outputShareBytes = 256 << 10;
    String note = "n".repeat(300 << 10);

    task.runWords(1, "a:x:" + note);
    assertThat(task.executor.getWakeupTimeMs()).isEqualTo(1);
  }

  private SingleTask createTask(BinaryOperator<Sale> merger) {
    SingleTask.readWords(pipeline)
        .map("parse", Sale::parse, Codecs.ofRecord(Sale.class))
        .combine("merge", Sale::shop, merger, Duration.ofMillis(100))
        .sinkTo("results", sale -> Format.TEXT.toMessage(sale.shop + sale.units));
    return new SingleTask(pipeline);
  }

  /** Returns the outputs after {@code words}, which must be the same after a restore. */
  private List<String> flushLiveAndRestored(SingleTask live, String... words) {
    var restored = new SingleTask(pipeline, live.executor.takeSnapshot());
    List.of(live, restored).forEach(task -> task.runWords(2, words));
    assertThat(restored.executor.getChecksums()).isEqualTo(live.executor.getChecksums());
    List.of(live, restored).forEach(task -> task.runBlock(1000));
    assertThat(restored.outputs).isEqualTo(live.outputs);
    return live.outputs;
  }
}
