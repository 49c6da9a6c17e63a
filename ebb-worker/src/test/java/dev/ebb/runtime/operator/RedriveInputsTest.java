package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A record whose key selector failed is replayed with that input's selector, or not at all. */
class RedriveInputsTest {
  private Layout layout = Layout.EMPTY;

  @Test
  void findsTheInputBehindAnAddedStage() {
    Message deadLetter = failPayeeSelector(credits -> credits);

    SingleTask task =
        replayDeadLetter(
            deadLetter, defineVersion(credits -> selectPayee(credits.filter("all", _ -> true))));

    assertThat(task.outputs).containsExactly("bob");
  }

  @Test
  void findsTheKeyByBeforeAStageThatIsAddedAfterIt() {
    var task = new SingleTask(defineOneInput(2, payees -> payees), 0, List.of());
    task.runWords(1, "alice>bob");
    Topology extended =
        defineOneInput(1, payees -> payees.filter("all", _ -> true).filter("again", _ -> true));

    SingleTask replayed = replayDeadLetter(task.deadLetters.getFirst(), extended);

    assertThat(replayed.deadLetters).isEmpty();
    assertThat(replayed.outputs).containsExactly("bob");
  }

  @Test
  void distinguishesTwoInputsBeforeAStageThatIsAddedAfterTheirUnion() {
    var task = new SingleTask(defineTwoUses(transfers -> transfers, 2), 0, List.of());
    task.runWords(1, "alice>bob");
    var pipeline = new Pipeline();
    Stream<String> transfers = SingleTask.readWords(pipeline);
    Topology extended =
        finishVersion(
            pipeline,
            transfers
                .keyBy(transfer -> transfer.split(">")[0], KeyType.STRING)
                .union(selectPayee(transfers))
                .filter("all", _ -> true));

    assertThat(replayDeadLetter(task.deadLetters.get(0), extended).outputs)
        .containsExactly("alice");
    assertThat(replayDeadLetter(task.deadLetters.get(1), extended).outputs).containsExactly("bob");
  }

  /** Each branch has its own dead letter, so a common stage would give both the record twice. */
  @Test
  void keepsTheDeadLettersOfTwoBranchesThatNowShareAnAddedStage() {
    UnaryOperator<KeyedStream<String, String>> addBranch =
        payees -> {
          payees.startNewChain().sinkTo("copies", Format.TEXT::toMessage);
          return payees;
        };
    var task = new SingleTask(defineOneInput(2, addBranch), 0, List.of());
    task.runWords(1, "alice>bob");
    Topology extended =
        defineOneInput(1, payees -> addBranch.apply(payees.filter("all", _ -> true)));

    assertThat(task.deadLetters).hasSize(2);
    for (Message deadLetter : task.deadLetters) {
      SingleTask replayed = replayDeadLetter(deadLetter, extended);
      assertThat(replayed.outputs).isEmpty();
      assertThat(replayed.handoffs).isEmpty();
      assertThat(RedriveHeader.find(replayed.deadLetters.getFirst())).isPresent();
    }
  }

  @Test
  void prefersTheDirectInputToAnotherBranchOfTheSameKeyBy() {
    Message deadLetter = failDirectBranch();
    Topology repaired = defineOneInput(1, payees -> addFeeStage(payees).union(payees));

    assertThat(replayAtStage(deadLetter, repaired, "book").outputs).containsExactly("bob");
  }

  @Test
  void skipsABranchThatHadItsOwnDeadLetter() {
    Message deadLetter = failDirectBranch();
    Topology withoutDirectBranch = defineOneInput(1, payees -> addFeeStage(payees).startNewChain());

    verifyStillReplayable(replayDeadLetter(deadLetter, withoutDirectBranch));
  }

  @Test
  void skipsAnotherBranchForADeadLetterOfAnEarlierRelease() {
    defineOneInput(1, KeyedStream::startNewChain);
    var task =
        new SingleTask(
            defineOneInput(2, payees -> addFeeStage(payees).union(payees)), 0, List.of());
    task.runWords(1, "alice>bob");
    Message deadLetter = SingleTask.toSecondReleaseForm(task.deadLetters.getLast());
    Topology withoutDirectBranch = defineOneInput(1, payees -> addFeeStage(payees).startNewChain());

    verifyStillReplayable(replayDeadLetter(deadLetter, withoutDirectBranch));
  }

  @Test
  void skipsABranchThatWasAddedBeforeTheFailure() {
    defineOneInput(1, KeyedStream::startNewChain);
    Message deadLetter = failDirectBranch();
    Topology withoutDirectBranch = defineOneInput(1, payees -> addFeeStage(payees).startNewChain());

    verifyStillReplayable(replayDeadLetter(deadLetter, withoutDirectBranch));
  }

  @Test
  void findsTheKeyByBeforeAStageThatARollbackRestores() {
    UnaryOperator<KeyedStream<String, String>> addFilter =
        payees -> payees.filter("all", _ -> true);
    defineOneInput(1, addFilter);
    var task = new SingleTask(defineOneInput(2, payees -> payees), 0, List.of());
    task.runWords(1, "alice>bob");

    assertThat(replayDeadLetter(task.deadLetters.getFirst(), defineOneInput(1, addFilter)).outputs)
        .containsExactly("bob");
  }

  @Test
  void findsTheStageThatIsAddedToItsOwnBranch() {
    defineOneInput(1, KeyedStream::startNewChain);
    Message deadLetter = failDirectBranch();
    Topology extended =
        defineOneInput(1, payees -> addFeeStage(payees).union(payees.filter("all", _ -> true)));

    SingleTask replayed = replayAtStage(deadLetter, extended, "all");

    assertThat(replayed.deadLetters).isEmpty();
    assertThat(replayed.handoffs).hasSize(1);
    assertThat(replayed.handoffs.getFirst().decodeUtf8()).endsWith("alice>bob");
  }

  @Test
  void keepsTheDeadLetterIfSeveralAddedStagesAreEquallyLikely() {
    var task = new SingleTask(defineOneInput(2, KeyedStream::startNewChain), 0, List.of());
    task.runWords(1, "alice>bob");
    Message deadLetter = task.deadLetters.getFirst();
    Topology extended =
        defineOneInput(1, payees -> addFeeStage(payees).union(payees.filter("all", _ -> true)));

    verifyStillReplayable(replayDeadLetter(deadLetter, extended));
  }

  @Test
  void keepsTheDeadLetterIfAnAddedStageFeedsAnotherKeyBy() {
    verifyStillReplayable(replayThroughSharedFilter(valid -> valid));
  }

  @Test
  void keepsTheDeadLetterIfAnAddedStageLeadsToAnotherKeyBy() {
    verifyStillReplayable(replayThroughSharedFilter(valid -> valid.filter("large", _ -> true)));
  }

  @Test
  void keepsTheDeadLetterIfAnAddedStageMayReplaceOneThatItHasPassed() {
    var pipeline = new Pipeline();
    KeyedStream<String, String> charged =
        SingleTask.readWords(pipeline)
            .map("charge", transfer -> transfer + ">fee", Codecs.STRING)
            .keyBy(transfer -> transfer.split(">")[3], KeyType.STRING);
    var task = new SingleTask(finishVersion(pipeline, charged), 0, List.of());
    task.runWords(1, "alice>bob");
    Topology moved = defineOneInput(1, RedriveInputsTest::addFeeStage);

    verifyStillReplayable(replayDeadLetter(task.deadLetters.getFirst(), moved));
  }

  @Test
  void keepsTheDeadLetterIfSeveralKeysAreEquallyLikely() {
    Message deadLetter = failPayeeSelector(credits -> credits.filter("all", _ -> true));

    SingleTask task = replayDeadLetter(deadLetter, defineVersion(RedriveInputsTest::selectPayee));

    verifyStillReplayable(task);
  }

  @Test
  void keepsTheDeadLetterOfARemovedInput() {
    Message deadLetter = failPayeeSelector(credits -> credits);

    verifyStillReplayable(replayDeadLetter(deadLetter, defineVersion(_ -> null)));
  }

  @Test
  void distinguishesTwoInputsFromOneOutputOnlyWhileBothReadItDirectly() {
    var task = new SingleTask(defineTwoUses(transfers -> transfers, 2), 0, List.of());
    task.runWords(1, "alice>bob");
    assertThat(task.deadLetters).hasSize(2);

    Topology repaired = defineTwoUses(transfers -> transfers, 0);
    assertThat(replayDeadLetter(task.deadLetters.get(0), repaired).outputs)
        .containsExactly("alice");
    assertThat(replayDeadLetter(task.deadLetters.get(1), repaired).outputs).containsExactly("bob");

    Topology extended = defineTwoUses(transfers -> transfers.filter("all", _ -> true), 0);
    task.deadLetters.forEach(letter -> verifyStillReplayable(replayDeadLetter(letter, extended)));
  }

  @Test
  void keepsTheDeadLetterOfARemovedInputWhoseOutputLeadsToAnother() {
    var task =
        new SingleTask(
            defineTwoUses(transfers -> transfers.filter("debit", _ -> true), 2), 0, List.of());
    task.runWords(1, "alice>bob");
    var pipeline = new Pipeline();
    KeyedStream<String, String> payers =
        SingleTask.readWords(pipeline)
            .filter("debit", _ -> true)
            .keyBy(transfer -> transfer.split(">")[0], KeyType.STRING);
    Topology withoutPayees = finishVersion(pipeline, payers);

    // The payees' selector has failed first.
    verifyStillReplayable(replayDeadLetter(task.deadLetters.getFirst(), withoutPayees));
    assertThat(replayDeadLetter(task.deadLetters.getLast(), withoutPayees).outputs)
        .containsExactly("alice");
  }

  private static void verifyStillReplayable(SingleTask task) {
    assertThat(task.outputs).isEmpty();
    assertThat(task.deadLetters).hasSize(1);
    assertThat(SingleTask.getHeader(task.deadLetters.getFirst(), "error"))
        .contains("stage 'book' has no input from");
    assertThat(RedriveHeader.find(task.deadLetters.getFirst())).isPresent();
  }

  private static KeyedStream<String, String> selectPayee(Stream<String> credits) {
    return credits.keyBy(transfer -> transfer.split(">")[1], KeyType.STRING);
  }

  private static KeyedStream<String, String> addFeeStage(KeyedStream<String, String> payees) {
    return payees.map("fee", transfer -> transfer + ">fee", Codecs.STRING);
  }

  /** Returns the dead letter of stage 'book'. Stage 'fee' has another one of the same record. */
  private Message failDirectBranch() {
    var task =
        new SingleTask(
            defineOneInput(2, payees -> addFeeStage(payees).union(payees)), 0, List.of());
    task.runWords(1, "alice>bob");
    assertThat(task.deadLetters)
        .map(letter -> SingleTask.getHeader(letter, "stage"))
        .containsExactly("fee", "book");
    return task.deadLetters.getLast();
  }

  /** Stage 'total' has processed the record before both branches get a shared filter. */
  private SingleTask replayThroughSharedFilter(UnaryOperator<Stream<String>> totalStages) {
    var pipeline = new Pipeline();
    Stream<String> transfers = SingleTask.readWords(pipeline);
    addTotalStage(transfers);
    Topology failing =
        finishVersion(pipeline, transfers.keyBy(each -> each.split(">")[2], KeyType.STRING));
    var task = new SingleTask(failing, 0, List.of());
    task.runWords(1, "alice>bob");
    Topology extended =
        defineOneInput(
            1,
            payees -> {
              KeyedStream<String, String> valid = payees.startNewChain().filter("valid", _ -> true);
              addTotalStage(totalStages.apply(valid));
              return valid;
            });
    return replayAtStage(task.deadLetters.getFirst(), extended, "valid");
  }

  private static void addTotalStage(Stream<String> transfers) {
    transfers
        .keyBy(transfer -> transfer.split(">")[0], KeyType.STRING)
        .<String>process("total", (_, context) -> context.emit(context.getKey()), Codecs.STRING)
        .sinkTo("totals", Format.TEXT::toMessage);
  }

  private static SingleTask replayAtStage(Message deadLetter, Topology topology, String name) {
    int chain =
        topology.layout().stages().stream()
            .filter(stage -> stage.name().equals(name))
            .findAny()
            .orElseThrow()
            .chain();
    return replayDeadLetter(deadLetter, topology, chain);
  }

  private Message failPayeeSelector(UnaryOperator<Stream<String>> extension) {
    Topology topology =
        defineVersion(
            credits ->
                extension.apply(credits).keyBy(transfer -> transfer.split(">")[2], KeyType.STRING));
    var task = new SingleTask(topology, 0, List.of());
    task.runWords(1, "alice>bob");
    assertThat(task.outputs).containsExactly("alice");
    return task.deadLetters.getFirst();
  }

  private static SingleTask replayDeadLetter(Message deadLetter, Topology topology) {
    return replayDeadLetter(deadLetter, topology, 0);
  }

  private static SingleTask replayDeadLetter(Message deadLetter, Topology topology, int chain) {
    var task = new SingleTask(topology, chain, List.of());
    task.executor.offerDeadLetters(List.of(deadLetter));
    task.runBlock(2);
    return task;
  }

  /** {@code payeeInput} returns null for a version that books only the payers. */
  private Topology defineVersion(Function<Stream<String>, KeyedStream<String, String>> payeeInput) {
    var pipeline = new Pipeline();
    Stream<String> transfers = SingleTask.readWords(pipeline);
    KeyedStream<String, String> payers =
        transfers
            .filter("debit", _ -> true)
            .keyBy(transfer -> transfer.split(">")[0], KeyType.STRING);
    KeyedStream<String, String> payees = payeeInput.apply(transfers.filter("credit", _ -> true));
    return finishVersion(pipeline, payees == null ? payers : payers.union(payees));
  }

  /** The selector fails if {@code keyIndex} is 2. */
  private Topology defineOneInput(
      int keyIndex, UnaryOperator<KeyedStream<String, String>> keyedStages) {
    var pipeline = new Pipeline();
    return finishVersion(
        pipeline,
        keyedStages.apply(
            SingleTask.readWords(pipeline)
                .keyBy(transfer -> transfer.split(">")[keyIndex], KeyType.STRING)));
  }

  /** Both selectors fail unless {@code indexOffset} is 0. */
  private Topology defineTwoUses(UnaryOperator<Stream<String>> payerStages, int indexOffset) {
    var pipeline = new Pipeline();
    Stream<String> transfers = SingleTask.readWords(pipeline);
    return finishVersion(
        pipeline,
        payerStages
            .apply(transfers)
            .keyBy(transfer -> transfer.split(">")[indexOffset], KeyType.STRING)
            .union(
                transfers.keyBy(transfer -> transfer.split(">")[indexOffset + 1], KeyType.STRING)));
  }

  private Topology finishVersion(Pipeline pipeline, KeyedStream<String, String> bookings) {
    bookings
        .<String>process("book", (_, context) -> context.emit(context.getKey()), Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
    Topology topology =
        Topology.createSuccessor(pipeline.getStages(), true, layout, ShardCounts.of(1));
    layout = topology.layout();
    return topology;
  }
}
