package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.json.Json;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The replay fills a hash set in another order, as a copy of {@code Set.of} does. */
class JsonSinkOrderTest {
  record Tags(Set<String> names) {}

  private static final Format<Tags> TAGS = Json.createFormat(Tags.class);

  /** These names have equal hash codes. */
  private List<String> names = List.of("Aa", "BB");

  @Test
  void replaysMessageOfSink() {
    assertReplayRepeats(UnaryOperator.identity());
  }

  @Test
  @ExpectedToFail(
      value = "A handoff keeps the order of iteration",
      withExceptions = AssertionError.class)
  void replaysHandoff() {
    assertReplayRepeats(Stream::startNewChain);
  }

  private void assertReplayRepeats(UnaryOperator<Stream<Tags>> route) {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline -> route.apply(readTags(pipeline)).sinkTo("out", TAGS::toMessage))) {
      driver.sendText("in", "a");
      assertThat(driver.takeTexts("out")).containsExactly("{\"names\":[\"Aa\",\"BB\"]}");
      names = names.reversed();
    }
  }

  private Stream<Tags> readTags(Pipeline pipeline) {
    return pipeline.readFrom("in").map("tag", _ -> new Tags(new HashSet<>(names)), TAGS);
  }
}
