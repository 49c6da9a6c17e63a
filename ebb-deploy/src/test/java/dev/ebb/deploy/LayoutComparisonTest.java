package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.Change.Severity;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class LayoutComparisonTest {
  private Layout layout = Layout.EMPTY;
  private List<Change> changes = List.of();

  private interface First {
    record Total(int count, int extra) {}
  }

  private interface Second {
    record Total(int count) {}
  }

  private interface Third {
    record Total(int count, String extra) {}
  }

  private interface Renamed {
    record Total(int sum) {}
  }

  private record Reading(String meter, String feeder) {}

  @Test
  void keepsTheNumbersOfChainsAndLinksWhenStagesAreAddedBeforeThem() {
    deployStages(input -> addChain(addChain(input, "first"), "second"));
    deployStages(
        input -> {
          Stream<Message> first = addChain(input.filter("early", _ -> true), "first");
          addChain(first, "added").sinkTo("out", message -> message);
          addChain(first.filter("late", _ -> true), "second");
        });

    assertThat(changes).allMatch(change -> change.severity() == Severity.COMPATIBLE);
    assertThat(layout.chains())
        .map(chain -> String.join(" ", chain.stageNames()))
        .containsExactly("in early first late", "second", "added out");
    assertThat(layout.links())
        .map(link -> link.name() + " to " + link.targetChain())
        .containsExactly("stage 'early' to 0", "stage 'late' to 1", "stage 'first' to 2");
  }

  @Test
  void reportsARemovedChainAndGivesItsNumberBackLater() {
    deployStages(input -> addChain(addChain(input, "first"), "second"));
    deployStages(input -> addChain(input, "first"));
    assertThat(listChanges(Severity.LOSSY))
        .containsExactly(
            "stage 'second' is removed, with its state and timers",
            "the handoff from stage 'first' is removed, so its pending records become dead"
                + " letters");

    deployStages(input -> addChain(addChain(input, "first"), "second"));
    assertThat(changes).map(Change::description).containsExactly("stage 'second' is added again");
    assertThat(layout.chains()).hasSize(2);
  }

  @Test
  void refusesAnotherKeyType() {
    deployStages(input -> addChain(input, "first"));
    deployStages(input -> addKeyedStage(input.keyBy(Message::toString, KeyType.STRING), "first"));
    assertRefused(
        "the key of stage 'first' cannot change, but the type changes from long to string");
  }

  @Test
  void reportsAKeySelectorThatSelectsAnotherField() {
    deploySelector(Codecs.ofRecord(Reading.class), Reading::meter);
    deploySelector(Codecs.ofRecord(Reading.class), Reading::feeder);
    assertThat(listChanges(Severity.REKEYING))
        .singleElement()
        .asString()
        .containsPattern("keyBy after stage 'parse' selects 'feeder-\\d+' instead of 'meter-\\d+'");
  }

  @Test
  void comparesKeySelectorsThatRejectSomeSamples() {
    for (int modulus : List.of(10, 16)) {
      deploySelector(Codecs.STRING, text -> Integer.parseInt(text) % modulus);
    }
    assertThat(listChanges(Severity.REKEYING)).singleElement().asString().contains("keyBy");
  }

  @Test
  void acceptsAnEquivalentKeySelectorWhenOtherFieldsChange() {
    deploySelector(Codecs.ofRecord(First.Total.class), First.Total::count);
    deploySelector(Codecs.ofRecord(Second.Total.class), total -> Integer.toString(total.count()));
    assertThat(changes).map(Change::severity).containsExactly(Severity.COMPATIBLE);
  }

  @Test
  void reportsARenamedFieldOnlyInTheVersionThatRenamesIt() {
    deployState(new ListState.Descriptor<>("totals", Codecs.ofRecord(Renamed.Total.class)));
    deployState(new ListState.Descriptor<>("totals", Codecs.ofRecord(Second.Total.class)));
    assertThat(listChanges(Severity.LOSSY))
        .singleElement()
        .asString()
        .endsWith("field Total.sum is replaced by count, which loses its values");

    deployState(new ListState.Descriptor<>("totals", Codecs.ofRecord(First.Total.class)));
    assertThat(changes).map(Change::severity).containsExactly(Severity.COMPATIBLE);
  }

  @Test
  void refusesAStageThatCrossesAHandoff() {
    deployStages(input -> addChain(addChain(input, "first").filter("filter", _ -> true), "second"));
    deployStages(
        input ->
            addKeyedStage(
                addChain(input, "first")
                    .keyBy(Message::timestampMs, KeyType.LONG)
                    .filter("filter", _ -> true),
                "second"));
    assertRefused("stage 'filter' moves to another chain");
  }

  @Test
  void refusesAChainBetweenTwoOthers() {
    deployStages(input -> addChain(addChain(input, "first"), "second"));
    deployStages(input -> addChain(addChain(addChain(input, "first"), "added"), "second"));
    assertRefused("stage 'added' feeds stage 'second'");
  }

  @Test
  void refusesAnotherInputTopicForTheSameStages() {
    deployStages(input -> addChain(input, "first"));
    var pipeline = new Pipeline();
    addChain(pipeline.readFrom("other"), "first");
    deployPipeline(pipeline);
    assertRefused("topic 'other' replaces the input of existing stages");
  }

  @Test
  void refusesOtherWindows() {
    for (Duration size : List.of(Duration.ofSeconds(1), Duration.ofSeconds(2))) {
      deployStages(
          input ->
              input
                  .trackEventTime("time", Message::timestampMs, size, size)
                  .keyBy(Message::timestampMs, KeyType.LONG)
                  .window(Windows.tumbling(size), Message::timestampMs)
                  .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG));
    }
    assertRefused("stage 'count' changes from windows Sliding[sizeMs=1000");
  }

  @Test
  void refusesAFieldThatReturnsWithAnotherType() {
    deployState(new ListState.Descriptor<>("totals", Codecs.ofRecord(First.Total.class)));
    deployState(new ListState.Descriptor<>("totals", Codecs.ofRecord(Second.Total.class)));
    assertThat(listChanges(Severity.COMPATIBLE))
        .containsExactly("list state 'totals' of stage 'sum': field Total.extra is removed");

    deployState(new ListState.Descriptor<>("totals", Codecs.ofRecord(Third.Total.class)));
    assertRefused("since version 1: field Total.extra changes from int to string");
  }

  @Test
  void reportsARenamedStateAndARemovedTtl() {
    deployState(new ListState.Descriptor<>("totals", Codecs.LONG).withTtl(Duration.ofHours(1)));
    deployState(new ListState.Descriptor<>("totals", Codecs.LONG));
    assertThat(listChanges(Severity.LOSSY)).singleElement().asString().contains("loses its TTL");

    deployState(new ListState.Descriptor<>("sums", Codecs.LONG));
    assertThat(listChanges(Severity.LOSSY))
        .containsExactly("list state 'totals' of stage 'sum' is removed");
  }

  @Test
  void acceptsKeyedBranchesInAnotherOrder() {
    deployStages(input -> List.of("user", "shop").forEach(name -> addChain(input, name)));
    deployStages(input -> List.of("shop", "user").forEach(name -> addChain(input, name)));
    assertThat(listChanges(Severity.INCOMPATIBLE)).isEmpty();
  }

  @Test
  void acceptsRemovalOfFirstKeyedBranchAndItsRollback() {
    deployStages(input -> List.of("user", "shop").forEach(name -> addChain(input, name)));
    deployStages(input -> addChain(input, "shop"));
    assertThat(listChanges(Severity.INCOMPATIBLE)).isEmpty();
    assertThat(listChanges(Severity.LOSSY))
        .isNotEmpty()
        .noneMatch(change -> change.contains("shop"));

    deployStages(input -> List.of("city", "user", "shop").forEach(name -> addChain(input, name)));
    assertThat(changes).allMatch(change -> change.severity() == Severity.COMPATIBLE);
  }

  private void assertRefused(String expectedReason) {
    assertThat(listChanges(Severity.INCOMPATIBLE))
        .singleElement()
        .asString()
        .contains(expectedReason);
  }

  private List<String> listChanges(Severity severity) {
    return changes.stream()
        .filter(change -> change.severity() == severity)
        .map(Change::description)
        .toList();
  }

  private void deployState(ListState.Descriptor<?> descriptor) {
    deployStages(
        input ->
            input
                .keyBy(Message::timestampMs, KeyType.LONG)
                .process("sum", (_, context) -> context.getState(descriptor).clear(), Codecs.LONG));
  }

  private <T> void deploySelector(Codec<T> codec, Function<T, Object> selector) {
    deployStages(
        input ->
            input
                .flatMap("parse", (_, _) -> {}, codec)
                .keyBy(selector.andThen(Object::toString), KeyType.STRING)
                .process("sum", (_, _) -> {}, Codecs.LONG));
  }

  private void deployStages(Consumer<Stream<Message>> definition) {
    var pipeline = new Pipeline();
    definition.accept(pipeline.readFrom("in"));
    deployPipeline(pipeline);
  }

  private void deployPipeline(Pipeline pipeline) {
    Layout previous = layout;
    layout =
        Topology.createSuccessor(pipeline.getStages(), true, previous, ShardCounts.of(4)).layout();
    changes = LayoutComparison.listChanges(previous, layout);
  }

  private static Stream<Message> addChain(Stream<Message> stream, String name) {
    return addKeyedStage(stream.keyBy(Message::timestampMs, KeyType.LONG), name);
  }

  private static <K> Stream<Message> addKeyedStage(KeyedStream<K, Message> stream, String name) {
    return stream.process(name, (message, context) -> context.emit(message), Message.CODEC);
  }
}
