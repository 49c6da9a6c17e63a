package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * Whether two records share an object depends on caches, on the core that ran them, and on the form
 * in which they were logged. A replay can differ in that, so a combining stage must not show it.
 */
class CombineSharingTest {
  private record Span(String name, List<String> firstTags, List<String> lastTags) {}

  private record Visit(String page, List<String> tags) {}

  @Test
  void sendsTheSameBytesWhetherOrNotRecordsShareAnObject() {
    var sharedTags = new ArrayList<>(List.of("tag"));

    SingleTask original = mergeSpans(() -> sharedTags);
    SingleTask replay = mergeSpans(() -> new ArrayList<>(sharedTags));

    assertThat(replay.handoffs).hasSize(1).isEqualTo(original.handoffs);
  }

  @Test
  void keepsAMergersChangeOutOfTheOtherGroups() {
    assertThat(appendSharedTags()).containsExactly("a[tag, tag]", "b[tag]");
  }

  private static SingleTask mergeSpans(Supplier<List<String>> tags) {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .map(
            "parse",
            word -> new Span(word, tags.get(), new ArrayList<>()),
            Codecs.ofFields(Span.class))
        .combine(
            "merge",
            Span::name,
            (earlier, later) -> new Span(earlier.name, earlier.firstTags, later.firstTags),
            Duration.ZERO)
        .startNewChain()
        .sinkTo("results", span -> Format.TEXT.toMessage(span.name));
    var task = new SingleTask(pipeline);
    task.runWords(1, "a", "a");
    return task;
  }

  private static List<String> appendSharedTags() {
    var sharedTags = new ArrayList<>(List.of("tag"));
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .map("parse", word -> new Visit(word, sharedTags), Codecs.ofFields(Visit.class))
        .combine(
            "merge",
            Visit::page,
            (earlier, later) -> {
              earlier.tags.addAll(later.tags);
              return earlier;
            },
            Duration.ZERO)
        .sinkTo("results", visit -> Format.TEXT.toMessage(visit.page + visit.tags));
    var task = new SingleTask(pipeline);
    task.runWords(1, "a", "b", "a");
    return task.outputs;
  }
}
