package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.json.Json;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replay into a changed record type keeps the values, or writes a replayable dead letter. */
class ReplayConversionTest {
  record Payment(long amount) {}

  record Money(long cents, String currency) {}

  record TaxedPayment(long amount, long tax) {}

  record Invoice(Payment payment) {}

  interface Renamed {
    record Payment(long cents) {}

    record Invoice(Payment payment) {}
  }

  interface RenamedInJson {
    record Payment(@JsonProperty("cents") long amount) {}
  }

  interface Retyped {
    record Payment(int cents) {}
  }

  interface Aliased {
    record Payment(@JsonAlias("amount") long cents) {}
  }

  interface Extended {
    record Payment(long amount, long tax) {}
  }

  interface Replaced {
    record Price(int cents) {}

    record Invoice(Price payment) {}

    record Account(Invoice invoice) {}
  }

  record Account(Invoice invoice) {}

  sealed interface Event {}

  record Sale(long amount) implements Event {}

  record Refund(long cents) implements Event {}

  private static final Payment PAYMENT = new Payment(1000);

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3", "V4"})
  void rejectsRenamedField(Revision revision) {
    assertRejected(
        revision, PAYMENT, Codecs.ofRecord(Payment.class), Codecs.ofRecord(Renamed.Payment.class));
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3", "V4"})
  void rejectsOtherJsonFieldsOrFormat(Revision revision) {
    Codec<Payment> written = Json.createFormat(Payment.class);
    assertRejected(revision, PAYMENT, written, Json.createFormat(Renamed.Payment.class));
    assertRejected(revision, PAYMENT, written, Json.createFormat(Money.class));
    assertRejected(revision, PAYMENT, written, Format.TEXT);
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3", "V4"})
  void rejectsPlainClassForSubtypes(Revision revision) {
    Codec<Event> written = Json.createUnionFormat(Event.class, "type", null);
    assertRejected(revision, new Refund(1000), written, Json.createFormat(Money.class));
    assertRejected(revision, new Refund(1000), written, Json.createFormat(Sale.class));
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3", "V4"})
  void rejectsClassForMap(Revision revision) {
    assertRejected(
        revision,
        Map.of("amount", 1000),
        Json.createFormat(Map.class),
        Json.createFormat(Money.class));
  }

  @Test
  void rejectsNestedClassWithoutACommonField() {
    assertRejected(
        Revision.LATEST,
        new Account(new Invoice(PAYMENT)),
        Json.createFormat(Account.class),
        Json.createFormat(Replaced.Account.class));
  }

  @ParameterizedTest
  @EnumSource(names = {"V3", "V4"})
  void rejectsFieldWithAnotherNameAndType(Revision revision) {
    assertRejected(
        revision,
        PAYMENT,
        Json.createFormat(Payment.class),
        Json.createFormat(Retyped.Payment.class));
    assertRejected(
        revision, PAYMENT, Codecs.ofRecord(Payment.class), Codecs.ofRecord(Retyped.Payment.class));
  }

  @ParameterizedTest
  @EnumSource(names = {"V3", "V4"})
  void rejectsOtherJsonNameClassAndNestedName(Revision revision) {
    Codec<Payment> written = Json.createFormat(Payment.class);
    assertRejected(revision, PAYMENT, written, Json.createFormat(RenamedInJson.Payment.class));
    assertRejected(revision, PAYMENT, written, Json.createFormat(TaxedPayment.class));
    assertRejected(
        revision,
        List.of(new Invoice(PAYMENT)),
        Codecs.ofList(Json.createFormat(Invoice.class)),
        Codecs.ofList(Json.createFormat(Renamed.Invoice.class)));
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3", "V4"})
  void convertsAddedOrAliasedField(Revision revision) {
    Message deadLetter = failRecord(revision, PAYMENT, Json.createFormat(Payment.class));

    assertThat(replayRecord(deadLetter, Json.createFormat(Extended.Payment.class)).outputs)
        .containsExactly("Payment[amount=1000, tax=0]");
    assertThat(replayRecord(deadLetter, Json.createFormat(Aliased.Payment.class)).outputs)
        .containsExactly("Payment[cents=1000]");
  }

  @Test
  void rejectsRenamedNestedJsonFieldOfSecondRelease() {
    assertRejected(
        Revision.V2,
        new Invoice(PAYMENT),
        Json.createFormat(Invoice.class),
        Json.createFormat(Renamed.Invoice.class));
  }

  @Test
  void replaysRecordThatOnlyTheFormBeforeAnUpgradeCanEncode() {
    record Names(Set<String> names) {}
    var record = new Names(new TreeSet<>(String.CASE_INSENSITIVE_ORDER));
    record.names.add("a");
    Codec<Names> codec = Json.createFormat(Names.class);
    var pipeline = new Pipeline();
    pipeline
        .readFrom("in")
        .map("parse", _ -> record, codec)
        .sinkTo("out", names -> Format.BYTES.toMessage(Bytes.wrap(codec.toByteArray(names))));
    Layout legacy =
        LegacyForm.call(() -> Topology.createFirst(pipeline.getStages(), true, 1)).layout();
    var task =
        new RecordingTask(
            Topology.createSuccessor(pipeline.getStages(), true, legacy, legacy.getShardCounts()));

    task.runBlock(executor -> executor.offerMessage(Format.TEXT.toMessage("input")));

    assertThat(replayRecord(task.deadLetters.getFirst(), codec).outputs)
        .containsExactly("Names[names=[a]]");
  }

  @Test
  void runsStoredVersionWhoseHandoffHasNoBinaryForm() {
    record Task(@JsonIgnore @Nullable Runnable action) {}
    var pipeline = new Pipeline();
    pipeline
        .readFrom("in")
        .map("parse", _ -> new Task(null), Json.createFormat(Task.class))
        .startNewChain()
        .sinkTo("out", _ -> Format.TEXT.toMessage(""));
    var task =
        new RecordingTask(
            LegacyForm.call(() -> Topology.createFirst(pipeline.getStages(), true, 1)));

    task.runBlock(executor -> executor.offerMessage(Format.TEXT.toMessage("input")));

    assertThat(task.deadLetters).isEmpty();
  }

  private static <T> void assertRejected(
      Revision revision, T record, Codec<T> written, Codec<?> expected) {
    RecordingTask task = replayRecord(failRecord(revision, record, written), expected);

    assertThat(task.outputs).isEmpty();
    assertThat(task.deadLetters).hasSize(1);
    assertThat(replayRecord(task.deadLetters.getFirst(), expected).outputs).isEmpty();
    assertThat(replayRecord(task.deadLetters.getFirst(), written).outputs)
        .containsExactly(record.toString());
  }

  private static <T> Message failRecord(Revision revision, T record, Codec<T> codec) {
    Supplier<Message> failure =
        () -> {
          RecordingTask task = createTask(_ -> record, codec, ReplayConversionTest::rejectValue);
          task.runBlock(executor -> executor.offerMessage(Format.TEXT.toMessage("input")));
          return task.deadLetters.getFirst();
        };
    if (revision == Revision.LATEST) {
      return failure.get();
    }
    Message deadLetter = LegacyForm.call(failure);
    return revision == Revision.V2 ? removeHeaderSuffix(deadLetter) : deadLetter;
  }

  /** The second release wrote neither the target's kind nor the outlines of documents. */
  private static Message removeHeaderSuffix(Message deadLetter) {
    RedriveHeader header = RedriveHeader.find(deadLetter).orElseThrow();
    return new RedriveHeader(
            header.id(),
            header.stage(),
            header.input(),
            header.key(),
            header.schema(),
            header.headerCount(),
            /* excludedStages= */ null,
            /* isTopic= */ null)
        .appendTo(header.removeFailureHeaders(deadLetter));
  }

  private static <T> RecordingTask replayRecord(Message deadLetter, Codec<T> codec) {
    RecordingTask task =
        createTask(
            ReplayConversionTest::rejectValue,
            codec,
            record -> Format.TEXT.toMessage(record.toString()));
    task.runBlock(executor -> executor.offerDeadLetters(List.of(deadLetter)));
    return task;
  }

  private static <T> T rejectValue(Object value) {
    throw new IllegalArgumentException("rejected " + value);
  }

  private static <T> RecordingTask createTask(
      Function<Message, T> parser, Codec<T> codec, Function<T, Message> formatter) {
    var pipeline = new Pipeline();
    pipeline.readFrom("in").map("parse", parser::apply, codec).sinkTo("out", formatter::apply);
    return new RecordingTask(Topology.createFirst(pipeline.getStages(), true, 1));
  }

  /** Runs one block, and collects its outputs and its whole dead letters. */
  private static final class RecordingTask implements ChainOutput {
    final List<String> outputs = new ArrayList<>();
    final List<Message> deadLetters = new ArrayList<>();
    private final Topology topology;

    RecordingTask(Topology topology) {
      this.topology = topology;
    }

    void runBlock(Consumer<ChainExecutor> inputWriter) {
      var state = new TaskState(new InMemoryTaskStore(), List.of(), Map.of());
      var executor = new ChainExecutor(new TaskId(0, 0), topology, state, this, List.of());
      executor.beginBlock(0, SingleTask.START_MS);
      executor.drain(() -> false);
      inputWriter.accept(executor);
      executor.drain(() -> false);
      executor.finishBlock();
    }

    @Override
    public void appendHandoff(int targetChain, int targetShard, Encoder record) {}

    @Override
    public void appendMessage(String topic, long timestampMs, Encoder encoded) {
      Message message = Message.CODEC.fromByteArray(encoded.toByteArray());
      if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
        deadLetters.add(message);
      } else {
        outputs.add(Format.TEXT.readValue(message));
      }
    }
  }
}
