package dev.ebb.runtime.packing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchPackerTest {
  private sealed interface Event {}

  private record Bid(long timeMs, int price) implements Event {}

  private record Login(String user, int attemptCount, long timeMs) implements Event {}

  private record Scalars(
      boolean flag,
      byte tiny,
      char letter,
      short small,
      @Nullable Long hash,
      float ratio,
      double price,
      Signal signal,
      Instant time,
      @Nullable Bid bid)
      implements Event {}

  private enum Signal implements Event {
    START,
    STOP
  }

  private record Tree(int value, @Nullable Tree child) {}

  private record Counts(long first, long second, long third, long fourth) {}

  private static final long START_MS = 1_767_225_600_000L;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void givesEachVariantItsOwnColumns(boolean storesFields) {
    int sizeBytes =
        packAndVerify(
            createCodec(storesFields),
            1000,
            () -> random.nextBoolean() ? createBid() : createLogin());

    // The variant takes 1 bit, and the fields of each 24.
    assertThat(sizeBytes).isBetween(3125, 3400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoresAnyMixOfVariantsInOrder(boolean storesFields) {
    Codec<Event> codec = createCodec(storesFields);
    for (int batch = 0; batch < 100; batch++) {
      int bidWeight = random.nextInt(40);
      packAndVerify(
          codec,
          batch == 0 ? 30_000 : random.nextInt(100),
          () ->
              switch (random.nextInt(3 + bidWeight)) {
                case 0 -> createLogin();
                case 1 -> createScalars();
                case 2 -> Signal.STOP;
                default -> createBid();
              });
    }
  }

  @Test
  void restoresTypesOtherThanUnions() {
    packAndVerify(Codecs.STRING, 100, () -> "word" + random.nextInt());
    packAndVerify(Codecs.LONG, 100, random::nextLong);
    packAndVerify(Codecs.ofList(Codecs.INT), 100, () -> List.of(1, random.nextInt()));
    packAndVerify(Codecs.ofFields(Scalars.class), 100, this::createScalars);
    packAndVerify(
        Codecs.ofFields(Tree.class), 100, () -> new Tree(random.nextInt(), new Tree(1, null)));
  }

  @Test
  void padsWideRowsNoMoreThanTheirVarints() {
    int sizeBytes =
        packAndVerify(Codecs.ofRecord(Counts.class), 1000, () -> new Counts(1, 2, 3, 4));

    assertThat(sizeBytes).isBetween(1000, 1250);
  }

  private static Codec<Event> createCodec(boolean storesFields) {
    return storesFields ? Codecs.ofFields(Event.class) : Codecs.ofSealed(Event.class);
  }

  private Bid createBid() {
    return new Bid(START_MS + random.nextInt(256), -random.nextInt(1 << 16));
  }

  private Login createLogin() {
    return new Login(
        "user-" + (1000 + random.nextInt(1 << 12)),
        random.nextInt(16),
        START_MS + random.nextInt(256));
  }

  private Scalars createScalars() {
    return new Scalars(
        random.nextBoolean(),
        (byte) random.nextInt(),
        (char) random.nextInt(),
        (short) random.nextInt(),
        random.nextBoolean() ? null : random.nextLong(),
        random.nextFloat(),
        random.nextInt(20) == 0 ? random.nextGaussian() : random.nextInt(10_000) / 100.0,
        Signal.START,
        Instant.ofEpochMilli(START_MS + random.nextInt()),
        random.nextBoolean() ? null : createBid());
  }

  @SuppressWarnings("unchecked") // The packer gets only values of the codec.
  private static <T> int packAndVerify(Codec<T> codec, int recordCount, Supplier<T> factory) {
    Object[] records = Stream.generate(factory).limit(recordCount).toArray();
    var packed = new Encoder();
    new BatchPacker((Codec<Object>) codec).writeBatch(records, recordCount, packed);
    var decoder = new Decoder(Bytes.wrap(packed.toByteArray()));
    var decoded = new ArrayList<Object>();
    new BatchPacker((Codec<Object>) codec).readBatch(decoder, decoded::add);
    assertThat(decoded).isEqualTo(List.of(records));
    assertThat(decoder.getRemaining()).isZero();
    return packed.getSize();
  }
}
