package dev.ebb.runtime.keyed;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Random reads and writes of one key's values, blobs and maps. */
public final class RandomCall {
  /** The engine's context, or a {@link StateModel}. */
  public interface StateSource {
    <V> ValueState<V> getValue(ValueState.Descriptor<V> descriptor);

    <M> BlobState<M> getBlobs(BlobState.Descriptor<M> descriptor);

    <M, V> MapState<M, V> getMap(MapState.Descriptor<M, V> descriptor);

    static StateSource of(KeyedContext<?, ?> context) {
      return new StateSource() {
        @Override
        public <V> ValueState<V> getValue(ValueState.Descriptor<V> descriptor) {
          return context.getState(descriptor);
        }

        @Override
        public <M> BlobState<M> getBlobs(BlobState.Descriptor<M> descriptor) {
          return context.getState(descriptor);
        }

        @Override
        public <M, V> MapState<M, V> getMap(MapState.Descriptor<M, V> descriptor) {
          return context.getState(descriptor);
        }
      };
    }
  }

  enum Color {
    RED,
    GREEN,
    BLUE
  }

  record Hash(long value) {}

  record Point(short x, char y, float z, byte level) {}

  /** Has each kind of field with a fixed width. Its codec refuses a null {@code hash}. */
  record Fixed(
      long count,
      boolean isSet,
      @Nullable Point point,
      double share,
      Color color,
      @Nullable Integer boxed,
      Hash hash) {}

  record Variable(int count, String text) {}

  private static final Codec<Hash> HASH_CODEC =
      new Codec<>() {
        @Override
        public void encode(Hash hash, Encoder encoder) {
          encoder.writeLong(hash.value);
        }

        @Override
        public Hash decode(Decoder decoder) {
          return new Hash(decoder.readLong());
        }

        @Override
        public Schema getSchema() {
          return Schema.Scalar.FIXED_LONG;
        }
      };

  private static final ValueState.Descriptor<Fixed> FIXED =
      new ValueState.Descriptor<>(
          "fixed",
          Codecs.ofRecord(Fixed.class, Map.of(Hash.class, HASH_CODEC)),
          new Fixed(0, false, null, 0, Color.RED, null, new Hash(0)));
  private static final ValueState.Descriptor<Integer> NUMBER =
      new ValueState.Descriptor<>("number", Codecs.INT, -1);
  private static final ValueState.Descriptor<@Nullable Long> NULLABLE =
      new ValueState.Descriptor<>("nullable", Codecs.ofNullable(Codecs.LONG), 7L);
  private static final ValueState.Descriptor<Variable> VARIABLE =
      new ValueState.Descriptor<>("variable", Codecs.ofRecord(Variable.class), new Variable(0, ""));
  private static final BlobState.Descriptor<Integer> NUMBERED_BLOBS =
      new BlobState.Descriptor<>("numbered", Codecs.INT);
  private static final BlobState.Descriptor<String> NAMED_BLOBS =
      new BlobState.Descriptor<>("named", Codecs.STRING);
  private static final MapState.Descriptor<Integer, String> MAP =
      new MapState.Descriptor<>("map", Codecs.INT, Codecs.STRING);

  private final StateSource source;
  private final SplittableRandom random;
  private final int stageIndex;
  private long digest;

  /** Only the stage with index 1 has values of a variable length, so most rows stay short. */
  public RandomCall(StateSource source, SplittableRandom random, int stageIndex) {
    this.source = source;
    this.random = random;
    this.stageIndex = stageIndex;
  }

  /** Returns a hash of all that it has read. */
  public long runOperations() {
    for (int count = random.nextInt(50) == 0 ? 60 : random.nextInt(5); count > 0; count--) {
      switch (random.nextInt(8)) {
        case 0, 1 -> useValue(FIXED, this::createFixed);
        case 2 -> useValue(NUMBER, random::nextInt);
        case 3 -> useValue(NULLABLE, () -> random.nextInt(3) == 0 ? null : random.nextLong());
        case 4 -> {
          if (stageIndex == 1) {
            useValue(VARIABLE, () -> new Variable(random.nextInt(), createText()));
          } else {
            setRefusedValue();
          }
        }
        case 5 -> useBlob(NUMBERED_BLOBS, selectNumber());
        case 6 -> useBlob(NAMED_BLOBS, selectNumber() + "a long name".repeat(stageIndex));
        default -> useMap();
      }
    }
    return digest;
  }

  private <V extends @Nullable Object> void useValue(
      ValueState.Descriptor<V> descriptor, Supplier<V> values) {
    ValueState<V> state = source.getValue(descriptor);
    int choice = random.nextInt(40);
    if (choice == 0) {
      state.clear();
    } else if (choice < 20) {
      state.set(values.get());
    } else {
      addResult(state.get());
    }
  }

  /** The codec fails after it has written most fields, and the call continues. */
  @SuppressWarnings("NullAway")
  private void setRefusedValue() {
    ValueState<Fixed> state = source.getValue(FIXED);
    try {
      state.set(new Fixed(random.nextLong(), true, null, 1, Color.BLUE, 1, null));
    } catch (NullPointerException _) {
      addResult(state.get());
    }
  }

  private <M> void useBlob(BlobState.Descriptor<M> descriptor, M name) {
    BlobState<M> blobs = source.getBlobs(descriptor);
    int choice = random.nextInt(60);
    if (choice == 0) {
      blobs.remove(name);
    } else if (choice < 8) {
      byte[] content = new byte[random.nextBoolean() ? 300 : random.nextInt(600)];
      random.nextBytes(content);
      blobs.put(name, content);
    } else {
      byte[] target = new byte[100];
      addResult(blobs.read(name, random.nextInt(350), target, random.nextInt(target.length)));
      addResult(Arrays.hashCode(target));
    }
  }

  private void useMap() {
    MapState<Integer, String> map = source.getMap(MAP);
    int mapKey = random.nextInt(stageIndex == 0 ? 3 : 60);
    addResult(map.get(mapKey));
    switch (random.nextInt(5)) {
      case 0 -> map.remove(mapKey);
      case 1 -> addResult(map.size());
      default -> map.put(mapKey, createText());
    }
  }

  private Fixed createFixed() {
    var point =
        new Point(
            (short) random.nextInt(),
            (char) random.nextInt(),
            random.nextFloat(),
            (byte) random.nextInt());
    return new Fixed(
        random.nextLong(),
        random.nextBoolean(),
        random.nextBoolean() ? null : point,
        random.nextDouble(),
        Color.values()[random.nextInt(3)],
        random.nextBoolean() ? null : random.nextInt(),
        new Hash(random.nextLong()));
  }

  private String createText() {
    int length = random.nextInt(10) == 0 ? random.nextInt(200) : 3;
    return Character.toString(random.nextInt('a', 'z')).repeat(length);
  }

  /** Mostly repeats one number, which the key's link then predicts. */
  private int selectNumber() {
    return random.nextInt(12) == 0 ? random.nextInt(3) * 64 : 0;
  }

  private void addResult(@Nullable Object result) {
    digest = 31 * digest + Objects.toString(result).hashCode();
  }
}
