package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.CellCodec;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.handoff.HandoffBuffer;
import dev.ebb.runtime.handoff.HandoffForm;
import dev.ebb.runtime.handoff.SliceWriter;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.SliceCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs must be no more than another form of the same slices. */
class HandoffRunTest {
  private record Reading(int sensor, long value, @Nullable String note) {
    private static final int UNREADABLE_SENSOR = -1;
    private static final int KEYLESS_SENSOR = -2;
    private static final ScopedValue<Boolean> IS_SENDER = ScopedValue.newInstance();

    Reading {
      if (sensor == UNREADABLE_SENSOR && !IS_SENDER.isBound()) {
        throw new IllegalArgumentException("the sensor is " + sensor);
      }
    }

    @Nullable Integer findKey() {
      return sensor == KEYLESS_SENSOR ? null : Integer.valueOf(sensor);
    }
  }

  private static final Codec<Reading> CODEC = Codecs.ofRecord(Reading.class);
  private static final Topology TOPOLOGY = createTopology();
  private static final int LINK_INDEX =
      TOPOLOGY.getLinkIndex(TOPOLOGY.graph().listHandoffEdges().getLast());

  private final Random random = new Random(1);
  private boolean packsTexts = true;

  @ParameterizedTest
  @ValueSource(ints = {1, 31, 32, 513, 1100, 9000, 40_000})
  void endsSlicesAtTheSameRecordsAsEncodedHandoffs(int recordCount) {
    List<Reading> readings = createReadings(recordCount, 0);

    List<Input.Slice> encoded = writeSlices(readings, 0);

    assertThat(encoded).hasSizeGreaterThan(recordCount / 1024);
    for (double rowShare : new double[] {0.98, 1}) {
      assertThat(writeSlices(readings, rowShare))
          .extracting(Input.Slice::recordCount)
          .isEqualTo(encoded.stream().map(Input.Slice::recordCount).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.98, 1})
  void givesTheSameOutputsAndDeadLettersAsEncodedHandoffs(double rowShare) {
    List<Reading> readings = createReadings(3000, 0.01);
    SingleTask expected = runSlices(writeSlices(readings, 0), /* observesKeys= */ false);
    var frame = new Encoder();
    SliceCodec.encodeSlices(writeSlices(readings, rowShare), 0, frame);
    List<Input.Slice> slices = SliceCodec.decodeSlices(new Decoder(frame.asBytes()), 0);

    for (boolean observesKeys : new boolean[] {false, true}) {
      SingleTask actual = runSlices(slices, observesKeys);

      assertThat(actual.outputs).hasSizeGreaterThan(2900).isEqualTo(expected.outputs);
      assertThat(actual.deadLetters)
          .hasSize(readings.size() - actual.outputs.size())
          .extracting(deadLetter -> deadLetter.value())
          .isEqualTo(expected.deadLetters.stream().map(each -> each.value()).toList());
      assertThat(actual.executor.getChecksums()).isEqualTo(expected.executor.getChecksums());
    }
  }

  @Test
  void givesEachTargetItsHandoffsInOrder() {
    for (int trial = 0; trial < 200; trial++) {
      var handoffs = new HandoffBuffer();
      var expected = new LinkedHashMap<TaskId, List<Long>>();
      int chainCount = 1 + random.nextInt(12);
      int shardCount = 1 + random.nextInt(1 << random.nextInt(12));
      for (long number = random.nextInt(3000); number > 0; number--) {
        var target = new TaskId(random.nextInt(chainCount), random.nextInt(shardCount));
        handoffs.beginGroup(target.chain(), null);
        handoffs.beginRecord().writeLong(number);
        handoffs.finishRecord(target.shard());
        expected.computeIfAbsent(target, _ -> new ArrayList<>()).add(number);
      }
      var actual = new LinkedHashMap<TaskId, List<Long>>();

      SliceWriter.writeSlices(
          handoffs,
          /* packsTexts= */ true,
          (chain, shard, recordCount, payload) -> {
            var entries = new Decoder(payload);
            for (int index = 0; index < recordCount; index++) {
              actual
                  .computeIfAbsent(new TaskId(chain, shard), _ -> new ArrayList<>())
                  .add(new Decoder(entries.readBytes()).readLong());
            }
          });

      assertThat(List.copyOf(actual.entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
    }
  }

  @Test
  void continuesARunAfterAnotherTaskHasReadOne() {
    List<List<Reading>> readings = List.of(createReadings(500, 0), createReadings(400, 0));
    var tasks = new ArrayList<SingleTask>();
    var cursors = new ArrayList<SliceCursor>();
    for (List<Reading> own : readings) {
      tasks.add(new SingleTask(TOPOLOGY, 1, List.of()));
      tasks.getLast().executor.beginBlock(0, 0);
      tasks.getLast().executor.drain(() -> false);
      cursors.add(new SliceCursor());
      cursors.getLast().openSlice(writeSlices(own, 1).getFirst().payload(), 1);
    }

    while (cursors.stream().anyMatch(SliceCursor::hasNextHandoff)) {
      int index = random.nextInt(2);
      if (cursors.get(index).hasNextHandoff()) {
        tasks.get(index).executor.offerHandoffs(cursors.get(index), 1 + random.nextInt(50));
        tasks.get(index).executor.drain(() -> false);
      }
    }

    for (int index = 0; index < 2; index++) {
      assertThat(tasks.get(index).outputs)
          .isEqualTo(readings.get(index).stream().map(Reading::toString).toList());
    }
  }

  @Test
  void keepsAMalformedRunAsOneDeadLetter() {
    Bytes run =
        new Decoder(writeSlices(createReadings(100, 0), 1).getFirst().payload()).readBytes();
    var payload = new Encoder();
    payload.writeBytes(new Bytes(run.array(), run.offset(), run.length() / 2));
    payload.writeBytes(run);

    SingleTask task = runSlices(List.of(createSlice(0, 200, payload.asBytes())), false);

    assertThat(task.deadLetters).hasSize(1);
    assertThat(task.outputs).hasSize(100);
  }

  @Test
  void packsRowsInFewerBytesThanTheirEncodings() {
    List<Reading> readings =
        IntStream.range(0, 500)
            .mapToObj(_ -> new Reading(random.nextInt(1 << 16), 1L << 40, null))
            .toList();

    assertThat(writeSlices(readings, 1).getFirst().payload().length()).isBetween(1000, 1100);
  }

  @Test
  void leavesRowsWithTextsUnpackedWithinOneMachine() {
    List<Reading> readings = createReadings(3000, 0);
    packsTexts = false;

    assertThat(writeSlices(readings, 1)).isEqualTo(writeSlices(readings, 0));
  }

  private List<Reading> createReadings(int count, double faultShare) {
    return ScopedValue.where(Reading.IS_SENDER, true)
        .call(
            () ->
                IntStream.range(0, count)
                    .mapToObj(
                        _ ->
                            new Reading(
                                random.nextDouble() < faultShare
                                    ? random.nextInt(Reading.KEYLESS_SENSOR, 0)
                                    : random.nextInt(1000),
                                random.nextLong() >> random.nextInt(Long.SIZE),
                                random.nextInt(10) == 0 ? "x".repeat(random.nextInt(200)) : null))
                    .toList());
  }

  /** About {@code rowShare} of the handoffs are rows, and the others have their usual encoding. */
  private List<Input.Slice> writeSlices(List<Reading> readings, double rowShare) {
    CellCodec cells = CellCodec.of(CODEC);
    var form = new HandoffForm(LINK_INDEX, null, cells.layout());
    var handoffs = new HandoffBuffer();
    for (Reading reading : readings) {
      if (random.nextDouble() < rowShare) {
        handoffs.beginGroup(1, form);
        cells.rows().encode(reading, handoffs.beginRecord());
      } else {
        handoffs.beginGroup(1, null);
        Encoder handoff = handoffs.beginRecord();
        form.encodePrefix(handoff);
        CODEC.encode(reading, handoff);
      }
      handoffs.finishRecord(0);
    }
    var slices = new ArrayList<Input.Slice>();
    SliceWriter.writeSlices(
        handoffs,
        packsTexts,
        (_, _, recordCount, payload) ->
            slices.add(createSlice(slices.size(), recordCount, payload)));
    return slices;
  }

  private static Input.Slice createSlice(int sequence, int recordCount, Bytes payload) {
    return new Input.Slice(
        new TaskId(0, 0), new TaskId(1, 0), sequence, 1, recordCount, 0, payload);
  }

  private static SingleTask runSlices(List<Input.Slice> slices, boolean observesKeys) {
    var task = new SingleTask(TOPOLOGY, 1, List.of());
    if (observesKeys) {
      task.executor.observeKeys((_, _) -> {});
    }
    task.runBlock(0, slices.toArray(Input[]::new));
    return task;
  }

  @SuppressWarnings("NullAway") // A key that is null must fail its record.
  private static Topology createTopology() {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(word -> word, KeyType.STRING)
        .<Reading>process("first", (_, _) -> {}, CODEC)
        .keyBy(Reading::findKey, KeyType.INT)
        .<String>process(
            "second", (reading, context) -> context.emit(reading.toString()), Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
    return Topology.createFirst(pipeline.getStages(), true, 1);
  }
}
