package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.schema.Change;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovedStageTest {
  private static final Consumer<Stream<Message>> FILTER_BEFORE =
      input -> addKey(input.filter("filter", _ -> true)).filter("last", _ -> true);
  private static final Consumer<Stream<Message>> FILTER_AFTER =
      input -> addKey(input).filter("filter", _ -> true).filter("last", _ -> true);
  private static final String FILTER_REFUSAL =
      "stage 'filter' moves across a keyBy, so it needs another name";

  private static final String UNKNOWN_CAUSE =
      "version 1 is from an earlier release and cannot be loaded here, so ";

  private Layout layout = Layout.EMPTY;

  @Test
  void refusesAStageThatCrossesTheFirstKeyByInEitherDirection() {
    deployStages(FILTER_BEFORE);
    assertThat(deployStages(FILTER_AFTER)).containsExactly(FILTER_REFUSAL);
    assertThat(deployStages(FILTER_BEFORE)).containsExactly(FILTER_REFUSAL);
  }

  @Test
  void refusesOtherStagesWithoutOutlines() {
    deployStages(FILTER_BEFORE);
    layout = layout.withOutlines(Map.of());

    assertThat(deployStages(FILTER_AFTER))
        .containsExactly(
            FILTER_REFUSAL, UNKNOWN_CAUSE + "the next version must have the same stages");
  }

  @Test
  void refusesABranchThatLeavesASideOutput() {
    assertMoveRefused("a keyBy", MovedStageTest::addBranchBesideSideOutput);
  }

  @Test
  void reportsLossForEqualStagesWithoutOutlines() {
    deployStages(input -> addBranchBesideSideOutput(input, /* isMoved= */ true));
    layout = layout.withOutlines(Map.of());

    assertThat(listChanges(input -> addBranchBesideSideOutput(input, /* isMoved= */ false)))
        .containsExactly(
            new Change(
                Change.Severity.LOSSY,
                UNKNOWN_CAUSE
                    + "records in flight may skip or repeat a stage whose input has changed"));
  }

  @Test
  void refusesARemovedStageThatReturnsOnTheOtherSide() {
    deployStages(FILTER_AFTER);
    assertThat(deployStages(input -> addKey(input).filter("last", _ -> true))).isEmpty();
    assertThat(deployStages(FILTER_BEFORE)).containsExactly(FILTER_REFUSAL);
  }

  @Test
  void refusesATopicThatCrossesTheKeyByWithoutGainingAKey() {
    deployStages(
        input -> {
          addCombine(addKey(input));
          input.sinkTo("out", message -> message);
        });
    assertThat(deployStages(input -> addCombine(addKey(input)).sinkTo("out", message -> message)))
        .containsExactly("topic 'out' moves across a keyBy, so it needs another name");
  }

  @Test
  void acceptsATopicThatGainsOrLosesItsKeyOnTheSameSide() {
    Consumer<Stream<Message>> keyed =
        input -> addKey(input).filter("first", _ -> true).sinkTo("out", message -> message);
    deployStages(keyed);
    assertThat(
            deployStages(
                input ->
                    addCombine(addKey(input).filter("first", _ -> true))
                        .sinkTo("out", message -> message)))
        .isEmpty();
    assertThat(deployStages(keyed)).isEmpty();
  }

  @Test
  void refusesAStageThatCrossesACombineInEitherDirection() {
    Consumer<Stream<Message>> before = input -> addCombine(input.filter("filter", _ -> true));
    Consumer<Stream<Message>> after = input -> addCombine(input).filter("filter", _ -> true);
    deployStages(before);
    for (Consumer<Stream<Message>> next : List.of(after, before)) {
      assertThat(deployStages(next)).containsExactly(describeMove("stage 'filter'", "combine"));
    }
  }

  @Test
  void refusesAStageThatCrossesAWindow() {
    deployStages(input -> addWindow(addTimedKey(input).filter("filter", _ -> true)));
    assertThat(deployStages(input -> addWindow(addTimedKey(input)).filter("filter", _ -> true)))
        .containsExactly(describeMove("stage 'filter'", "window"));
  }

  @Test
  void refusesATopicThatMovesFromAnotherBranchBehindACombine() {
    Consumer<Stream<Message>> branched =
        input -> {
          addCombine(input);
          input.sinkTo("out", message -> message);
        };
    deployStages(branched);
    assertThat(deployStages(input -> addCombine(input).sinkTo("out", message -> message)))
        .containsExactly(describeMove("topic 'out'", "combine"));
    assertThat(deployStages(branched)).containsExactly(describeMove("topic 'out'", "combine"));
  }

  @Test
  void acceptsACombineThatIsAddedOrBecomesAFurtherInput() {
    deployStages(input -> input.filter("first", _ -> true).filter("last", _ -> true));
    assertThat(
            deployStages(
                input -> {
                  addCombine(input.filter("first", _ -> true)).filter("last", _ -> true);
                  input.sinkTo("out", message -> message);
                }))
        .isEmpty();
    assertThat(
            deployStages(
                input ->
                    addCombine(input.filter("first", _ -> true))
                        .filter("last", _ -> true)
                        .union(input)
                        .sinkTo("out", message -> message)))
        .isEmpty();
  }

  @Test
  void refusesABranchWhoseInputCrossesTheFirstKeyBy() {
    List<Consumer<Stream<Message>>> branches =
        List.of(
            stream -> addKey(stream).sinkTo("out", message -> message),
            stream -> stream.startNewChain().sinkTo("out", message -> message));
    for (Consumer<Stream<Message>> branch : branches) {
      assertMoveRefused(
          "the handoff from topic 'in'",
          (input, isMoved) -> {
            Stream<Message> first = addKeyedStage(input, "first");
            branch.accept(isMoved ? first : input);
          });
    }
  }

  @Test
  void refusesABranchWhoseInputCrossesALaterKeyBy() {
    assertMoveRefused(
        "the handoff from stage 'first'",
        (input, isMoved) -> {
          Stream<Message> first = addKeyedStage(input, "first");
          Stream<Message> second = addKeyedStage(first, "second");
          // A new name for the stage alone does not protect its topic.
          addKeyedStage(isMoved ? second : first, isMoved ? "moved" : "third")
              .sinkTo("out", message -> message);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesAUnionOfWhichOneInputCrossesAHandoffOrABuffer(boolean isBuffer) {
    assertMoveRefused(
        isBuffer ? "stage 'combine', which buffers records" : "the handoff from topic 'in'",
        (input, isMoved) -> {
          Stream<Message> delayed = isBuffer ? addCombine(input) : addKeyedStage(input, "first");
          addKey(input.filter("even", _ -> true))
              .union(addKey((isMoved ? delayed : input).filter("odd-" + isMoved, _ -> true)))
              .sinkTo("out", message -> message);
        });
  }

  @Test
  void refusesAnInputThatMovesToAParallelChain() {
    assertMoveRefused(
        "the handoff from topic 'in'",
        (input, isMoved) -> {
          Stream<Message> left = addKeyedStage(input, "left");
          Stream<Message> right = addKeyedStage(input, "right");
          addKeyedStage(isMoved ? right : left, "total").sinkTo("out", message -> message);
        });
  }

  @Test
  void acceptsRewiringThatCrossesNoRemainingHandoff() {
    List<UnaryOperator<Stream<Message>>> variants =
        List.of(
            first -> addKeyedStage(first, "second"),
            first -> addKeyedStage(first, "second").filter("filter", _ -> true),
            first -> addKeyedStage(first, "second").union(first),
            first -> addKeyedStage(first, "second"),
            first -> first);
    for (UnaryOperator<Stream<Message>> variant : variants) {
      assertThat(
              deployStages(
                  input -> addKeyedStage(variant.apply(addKeyedStage(input, "first")), "total")))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsRollbackOfAStageAfterACombine(boolean isAdded) {
    for (int version = 1; version <= 3; version++) {
      boolean hasFilter = isAdded == (version == 2);
      assertThat(
              deployStages(
                  input -> {
                    Stream<Message> combined = addCombine(addKeyedStage(input, "first"));
                    addKeyedStage(
                        hasFilter ? combined.filter("filter", _ -> true) : combined, "second");
                  }))
          .isEmpty();
    }
  }

  @Test
  void refusesAMoveBehindAnUnkeyedStage() {
    assertMoveRefused(
        "the handoff from topic 'in'",
        (input, isMoved) -> {
          Stream<Message> first = addKeyedStage(input, "first");
          addKey(isMoved ? first : input.filter("filter", _ -> true))
              .sinkTo("out", message -> message);
        });
  }

  @Test
  void refusesABranchThatMovesBehindAKeyByAndACombine() {
    deployStages(input -> addBranchBesideCombine(input, /* isMoved= */ false));

    assertThat(deployStages(input -> addBranchBesideCombine(input, /* isMoved= */ true)))
        .isNotEmpty();
  }

  @Test
  void refusesABranchThatMovesBehindAKeyByAndACombineWithoutOutlines() {
    deployStages(input -> addBranchBesideCombine(input, /* isMoved= */ false));
    layout = layout.withOutlines(Map.of());

    assertThat(deployStages(input -> addBranchBesideCombine(input, /* isMoved= */ true)))
        .isNotEmpty();
  }

  @Test
  void acceptsAnInputThatIsReplacedInTwoDeploys() {
    for (List<String> names :
        List.of(List.of("before"), List.of("before", "after"), List.of("after"))) {
      assertThat(
              deployStages(
                  input -> {
                    Stream<Message> first = addKeyedStage(input, "first");
                    Stream<Message> union = first;
                    for (String name : names) {
                      Stream<Message> source = name.equals("before") ? input : first;
                      union = union.union(source.filter(name, _ -> true));
                    }
                    union.sinkTo("out", message -> message);
                  }))
          .isEmpty();
    }
  }

  /** Checks that topic 'out' may cross {@code boundary} in neither direction. */
  private void assertMoveRefused(String boundary, BiConsumer<Stream<Message>, Boolean> definition) {

    for (boolean isMoved : List.of(false, true)) {
      layout = Layout.EMPTY;
      deployStages(input -> definition.accept(input, isMoved));
      assertThat(deployStages(input -> definition.accept(input, !isMoved)))
          .contains("topic 'out' moves across " + boundary + ", so it needs another name");
    }
  }

  private static void addBranchBesideCombine(Stream<Message> input, boolean isMoved) {
    Stream<Message> combined = addCombine(addKeyedStage(input, "first"));
    addKeyedStage(isMoved ? combined : input, "second").sinkTo("out", message -> message);
  }

  private static Stream<Message> addKeyedStage(Stream<Message> stream, String name) {
    return addKey(stream).filter(name, _ -> true);
  }

  private static String describeMove(String subject, String buffer) {
    return "%s moves across stage '%s', which buffers records, so it needs another name"
        .formatted(subject, buffer);
  }

  /** Returns the reasons for a refusal. */
  private List<String> deployStages(Consumer<Stream<Message>> definition) {
    return listChanges(definition).stream()
        .filter(change -> change.severity() == Change.Severity.INCOMPATIBLE)
        .map(Change::description)
        .toList();
  }

  private List<Change> listChanges(Consumer<Stream<Message>> definition) {
    var pipeline = new Pipeline();
    definition.accept(pipeline.readFrom("in"));
    Layout previous = layout;
    layout =
        Topology.createSuccessor(pipeline.getStages(), true, previous, ShardCounts.of(4)).layout();
    return LayoutComparison.listChanges(previous, layout);
  }

  private static void addBranchBesideSideOutput(Stream<Message> input, boolean isMoved) {
    Stream<Message> copies =
        addKey(input)
            .<Message>process("first", (_, _) -> {}, Message.CODEC)
            .getSideOutput(new OutputTag<>("copy", Message.CODEC));
    (isMoved ? copies : input).sinkTo("out", message -> message);
  }

  private static KeyedStream<Long, Message> addKey(Stream<Message> stream) {
    return stream.keyBy(Message::timestampMs, KeyType.LONG);
  }

  private static KeyedStream<Long, Message> addTimedKey(Stream<Message> stream) {
    return addKey(
        stream.trackEventTime("time", Message::timestampMs, Duration.ZERO, Duration.ofMinutes(1)));
  }

  private static Stream<?> addWindow(KeyedStream<Long, Message> stream) {
    return stream
        .window(Windows.tumbling(Duration.ofSeconds(1)), Message::timestampMs)
        .aggregate("window", _ -> 1, Integer::sum, Codecs.INT);
  }

  private static Stream<Message> addCombine(Stream<Message> stream) {
    return stream.combine(
        "combine", Message::timestampMs, (first, _) -> first, Duration.ofSeconds(1));
  }
}
