package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.json.Json;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.Spliterators;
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
  void replaysHandoff() {
    assertReplayRepeats(Stream::startNewChain);
  }

  @Test
  void replaysHandoffOfKey() {
    assertReplayRepeats(
        stream ->
            stream
                .keyBy(_ -> new Tags(new HashSet<>(names)), KeyType.of(TAGS, _ -> ""))
                .<Tags>process("forward", (tags, context) -> context.emit(tags), TAGS)
                .startNewChain());
  }

  @Test
  void replaysMessageThatStatelessStageFormats() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                readTags(pipeline)
                    .map("format", TAGS::toMessage, Message.CODEC)
                    .startNewChain()
                    .sinkTo("out", message -> message))) {
      driver.sendText("in", "a");
      assertThat(driver.takeTexts("out")).containsExactly("{\"names\":[\"Aa\",\"BB\"]}");
      names = names.reversed();
    }
  }

  @Test
  void replaysMessageThatIsFormattedBeforeKeyByWithoutState() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                readTags(pipeline)
                    .map("format", TAGS::toMessage, Message.CODEC)
                    .keyBy(Format.TEXT::readValue, KeyType.STRING)
                    .sinkTo("out", message -> message))) {
      driver.sendText("in", "a");
      assertThat(driver.takeTexts("out")).containsExactly("{\"names\":[\"Aa\",\"BB\"]}");
      names = names.reversed();
    }
  }

  @Test
  void replaysMessageThatKeyedStageFormats() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                readTags(pipeline)
                    .keyBy(_ -> "", KeyType.STRING)
                    .<Message>process(
                        "format",
                        (tags, context) -> context.emit(TAGS.toMessage(tags)),
                        Message.CODEC)
                    .sinkTo("out", message -> message))) {
      driver.sendText("in", "a");
      assertThat(driver.takeTexts("out")).containsExactly("{\"names\":[\"Aa\",\"BB\"]}");
      names = names.reversed();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The order of a custom iterator may be intended, so it is kept",
      withExceptions = AssertionError.class)
  void replaysSetWithCustomIterator() {
    class NameSet extends HashSet<String> {
      NameSet(List<String> elements) {
        super(elements);
      }

      @Override
      public Iterator<String> iterator() {
        return Spliterators.iterator(spliterator());
      }
    }
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                pipeline
                    .readFrom("in")
                    .sinkTo("out", _ -> TAGS.toMessage(new Tags(new NameSet(names)))))) {
      driver.sendText("in", "a");
      assertThat(driver.takeTexts("out")).containsExactly("{\"names\":[\"Aa\",\"BB\"]}");
      names = names.reversed();
    }
  }

  @Test
  void givesHashSetOneOrderAfterHandoff() {
    names = names.reversed();
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                readTags(pipeline)
                    .startNewChain()
                    .map("format", TAGS::toMessage, Message.CODEC)
                    .map("decode", Format.TEXT::readValue, Codecs.STRING)
                    .keyBy(text -> text, KeyType.STRING)
                    .<String>process("echo", (text, context) -> context.emit(text), Codecs.STRING)
                    .sinkTo("out", Format.TEXT::toMessage))) {
      driver.sendText("in", "a");
      assertThat(driver.takeTexts("out")).containsExactly("{\"names\":[\"Aa\",\"BB\"]}");
    }
  }

  @Test
  void detectsOtherListOrderBesideHashSetInHandoff() {
    record Ranking(Tags tags, List<String> order) {}
    Format<Ranking> format = Json.createFormat(Ranking.class);
    TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                readTags(pipeline)
                    .map("rank", tags -> new Ranking(tags, names), format)
                    .startNewChain()
                    .sinkTo("out", ranking -> TAGS.toMessage(ranking.tags())));
    driver.sendText("in", "a");
    names = names.reversed();

    assertThatThrownBy(driver::close).hasMessageContaining("'rank'");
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
