package dev.ebb.testkit;

import dev.ebb.api.Context;
import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * A seeded sequence of stages, each of whose outputs hashes all that it has read. An input is an
 * event time, and a negative one only advances the watermark.
 */
final class RandomPipeline {
  /** Has "set" or "end" for each timer that is set, or that fires or is deleted. */
  static final String TIMER_TOPIC = "timers";

  private static final int KEY_COUNT = 60;
  private static final int STAGE_COUNT = 5;
  private static final Bytes PADDING = Bytes.wrap(new byte[100 << 10]);

  record Item(long timeMs, long hash, Bytes padding) {
    Item mix(long value) {
      return new Item(timeMs, (hash * 31 + value) * 0x9E3779B97F4A7C15L >>> 1, Bytes.EMPTY);
    }
  }

  private static final Codec<Item> ITEM = Codecs.ofRecord(Item.class);
  private static final OutputTag<Item> LATE = new OutputTag<>("late", ITEM);
  private static final OutputTag<String> TIMERS = new OutputTag<>("timers", Codecs.STRING);

  private RandomPipeline() {}

  static void defineStages(Pipeline pipeline, long seed) {
    var random = new Random(Long.hashCode(seed * 0x9E3779B97F4A7C15L));
    KeyedStream<Long, Item> items =
        keyByHash(
            pipeline
                .readFrom("in")
                .map("parse", message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG)
                .trackEventTime("time", Math::abs, Duration.ofMillis(20), Duration.ofSeconds(1))
                .filter("events", timeMs -> timeMs > 0)
                .map("create", timeMs -> new Item(timeMs, 0, Bytes.EMPTY).mix(timeMs), ITEM));
    boolean hasJoin = false;
    for (int index = 0; index < STAGE_COUNT; index++) {
      // A second join, or padding after the first, can make gigabytes of state.
      int kind = random.nextInt(hasJoin ? 13 : 16);
      hasJoin |= kind == 13 || kind == 14;
      String name = "stage-" + index;
      items =
          switch (kind) {
            case 0, 1, 2, 3 -> addStatefulStage(name, items, random);
            case 4, 5, 6 -> addWindow(name, items, random);
            case 7 -> keyByHash(items);
            case 8 -> addUpdatingWindow(name, items, random);
            case 9 -> addDeduplication(name, items, random);
            case 10 -> addTemporalJoin(name, items);
            case 11, 12 -> addAsyncStage(name, items, random);
            case 13 -> addJoin(name, items);
            case 14 -> addIntervalJoin(name, items, random);
            default -> addPadding(name, items);
          };
    }
    items.sinkTo("items", item -> Format.TEXT.toMessage(Long.toString(item.hash)));
    items
        .startNewChain()
        .lookUp(
            "look-up",
            keyByHash(items).toTable("table", Item::hash, Codecs.LONG),
            (item, table, context) -> context.emit(item.mix(table.getOrDefault(7L, 0L))),
            ITEM)
        .map("index", item -> Map.of(item.hash % 999, 1L), Codecs.ofMap(Codecs.LONG, Codecs.LONG))
        .combine("combine", _ -> 0, RandomPipeline::mergeCounts, Duration.ofMillis(300))
        .sinkTo("counts", counts -> Format.TEXT.toMessage(counts.toString()));
  }

  private static KeyedStream<Long, Item> keyByHash(Stream<Item> items) {
    return items.keyBy(item -> item.hash % KEY_COUNT, KeyType.LONG);
  }

  private static KeyedStream<Long, Item> addStatefulStage(
      String name, KeyedStream<Long, Item> items, RandomGenerator random) {
    var function = new Stateful(random.nextBoolean(), Duration.ofMillis(random.nextInt(50, 900)));
    KeyedStream<Long, Item> outputs = items.process(name, function, ITEM);
    outputs.getSideOutput(TIMERS).sinkTo(TIMER_TOPIC + "-" + name, Format.TEXT::toMessage);
    return outputs;
  }

  private static Windows drawWindows(RandomGenerator random) {
    Duration size = Duration.ofMillis(random.nextInt(10, 90));
    return switch (random.nextInt(3)) {
      case 0 -> Windows.tumbling(size);
      case 1 -> Windows.sliding(size.multipliedBy(2), size);
      default -> Windows.session(size);
    };
  }

  private static KeyedStream<Long, Item> addWindow(
      String name, KeyedStream<Long, Item> items, RandomGenerator random) {
    var results =
        items
            .window(drawWindows(random), Item::timeMs)
            .sendLateTo(LATE)
            .aggregate(name, Item::hash, Long::sum, Codecs.LONG);
    return sinkLateItems(name, results)
        .map(
            name + "-item",
            result ->
                new Item(result.window().startMs(), result.key(), Bytes.EMPTY).mix(result.value()),
            ITEM);
  }

  private static KeyedStream<Long, Item> addUpdatingWindow(
      String name, KeyedStream<Long, Item> items, RandomGenerator random) {
    var updates =
        items
            .window(drawWindows(random), Item::timeMs)
            .allowLateness(Duration.ofMillis(random.nextInt(300)))
            .emitEvery(Duration.ofMillis(random.nextInt(1, 300)))
            .sendLateTo(LATE)
            .aggregate(name, Item::hash, Long::sum, Codecs.LONG);
    return sinkLateItems(name, updates)
        .map(
            name + "-item",
            update ->
                new Item(update.window().startMs(), update.key(), Bytes.EMPTY).mix(update.value()),
            ITEM);
  }

  private static KeyedStream<Long, Item> addDeduplication(
      String name, KeyedStream<Long, Item> items, RandomGenerator random) {
    var deduplication =
        items
            .deduplicate(Duration.ofMillis(random.nextInt(1, 500)))
            .byId(item -> item.hash % 7, Codecs.LONG);
    return random.nextBoolean()
        ? deduplication.keepFirst(name)
        : sinkLateItems(
            name, deduplication.inEventTime(Item::timeMs).sendLateTo(LATE).keepFirst(name));
  }

  private static KeyedStream<Long, Item> addTemporalJoin(
      String name, KeyedStream<Long, Item> items) {
    return sinkLateItems(
        name,
        items
            .temporalJoin(selectRareItems(name, items), Item::timeMs, Item::timeMs)
            .deleteWhen(version -> version.hash % 7 == 0)
            .sendLateTo(LATE)
            .leftJoin(name, (left, right) -> left.mix(right == null ? 0 : right.hash), ITEM));
  }

  private static KeyedStream<Long, Item> addIntervalJoin(
      String name, KeyedStream<Long, Item> items, RandomGenerator random) {
    var join =
        items
            .intervalJoin(selectRareItems(name, items), Item::timeMs, Item::timeMs)
            .between(
                Duration.ofMillis(-random.nextInt(200)), Duration.ofMillis(random.nextInt(200)))
            .sendLateLeftTo(LATE)
            .sendLateRightTo(LATE);
    return sinkLateItems(
        name,
        random.nextBoolean()
            ? join.innerJoin(name, (left, right) -> left.mix(right.hash), ITEM)
            : join.leftJoin(name, (left, right) -> left.mix(right == null ? 0 : right.hash), ITEM));
  }

  private static KeyedStream<Long, Item> addAsyncStage(
      String name, KeyedStream<Long, Item> items, RandomGenerator random) {
    return items.mapAsync(
        name,
        (item, idempotencyKey) ->
            CompletableFuture.completedFuture(item.mix(idempotencyKey.hashCode())),
        Duration.ofSeconds(1),
        random.nextInt(1, 20),
        ITEM);
  }

  private static <T> KeyedStream<Long, T> sinkLateItems(String name, KeyedStream<Long, T> results) {
    results.getSideOutput(LATE).sinkTo("late-" + name, _ -> Format.TEXT.toMessage("late"));
    return results;
  }

  private static KeyedStream<Long, Item> selectRareItems(
      String name, KeyedStream<Long, Item> items) {
    return items.filter(name + "-rare", item -> item.hash / KEY_COUNT % 8 == 0);
  }

  private static KeyedStream<Long, Item> addJoin(String name, KeyedStream<Long, Item> items) {
    return items.join(
        name,
        selectRareItems(name, items),
        Duration.ofMillis(400),
        (left, right) -> left.mix(right.hash),
        ITEM);
  }

  /** Makes batches and blocks exceed their limits in bytes. */
  private static KeyedStream<Long, Item> addPadding(String name, KeyedStream<Long, Item> items) {
    return keyByHash(
        items.flatMap(
            name,
            (Item item, Context<Item> context) ->
                context.emit(new Item(item.timeMs, item.hash + 1, PADDING)),
            ITEM));
  }

  private static Map<Long, Long> mergeCounts(Map<Long, Long> first, Map<Long, Long> second) {
    var merged = new HashMap<>(first);
    second.forEach((key, count) -> merged.merge(key, count, Long::sum));
    return merged;
  }

  /** Uses each kind of state, and fails unless its timers fire as a sorted set would have them. */
  private record Stateful(
      boolean usesEventTime,
      ValueState.Descriptor<Long> lastState,
      MapState.Descriptor<Long, Long> mapState,
      ListState.Descriptor<Long> listState,
      BlobState.Descriptor<Long> blobState)
      implements KeyedProcessFunction<Long, Item, Item> {
    private static final MapState.Descriptor<Long, Item> ITEMS_BY_TIMER =
        new MapState.Descriptor<>("items-by-timer", Codecs.LONG, ITEM);
    private static final SortedMapState.Descriptor<Long, Boolean> PROCESSING_TIMES =
        new SortedMapState.Descriptor<>("processing-times", Codecs.LONG, Codecs.BOOLEAN);

    Stateful(boolean usesEventTime, Duration ttl) {
      this(
          usesEventTime,
          new ValueState.Descriptor<>("last", Codecs.LONG, 0L).withTtl(ttl),
          new MapState.Descriptor<>("map", Codecs.LONG, Codecs.LONG).withTtl(ttl),
          new ListState.Descriptor<>("list", Codecs.LONG).withTtl(ttl),
          new BlobState.Descriptor<>("blobs", Codecs.LONG).withTtl(ttl));
    }

    @Override
    public void process(Item item, KeyedContext<Long, Item> context) {
      Item mixed = item.mix(updateStates(item.hash, context));
      RandomGenerator random = context.getRandom();
      if (random.nextInt(8) == 0) {
        setProcessingTimeTimer(context.getTimeMs() + random.nextInt(-50, 600), context);
      }
      long timeMs = (usesEventTime ? item.timeMs : context.getTimeMs()) + random.nextInt(-50, 600);
      switch (random.nextInt(4)) {
        case 0, 1 -> setTimer(Math.max(0, timeMs), mixed, context);
        case 2 -> context.emit(mixed);
        default -> {
          context.getState(ITEMS_BY_TIMER).getKeys().stream()
              .findFirst()
              .ifPresent(timerMs -> deleteTimer(timerMs, context));
          context.emit(mixed);
        }
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Item> context) {
      MapState<Long, Item> items = context.getState(ITEMS_BY_TIMER);
      long nowMs = usesEventTime ? context.getWatermarkMs() : context.getTimeMs();
      if (timeMs != Collections.min(items.getKeys()) || timeMs > nowMs) {
        throw new IllegalStateException("timer " + timeMs + " has fired too early");
      }
      Item item = Objects.requireNonNull(items.get(timeMs));
      deleteTimer(timeMs, context);
      Item mixed = item.mix(updateStates(item.hash, context));
      if (context.getRandom().nextBoolean()) {
        setTimer(timeMs + context.getRandom().nextInt(1, 30), mixed, context);
      } else {
        context.emit(mixed);
      }
    }

    @Override
    public void onProcessingTimeTimer(long timeMs, KeyedContext<Long, Item> context) {
      SortedMapState<Long, Boolean> times = context.getState(PROCESSING_TIMES);
      if (!Objects.equals(times.getFirstKey(), timeMs) || timeMs > context.getTimeMs()) {
        throw new IllegalStateException("processing-time timer " + timeMs + " has fired too early");
      }
      times.remove(timeMs);
      context.emit(TIMERS, "end");
      updateStates(usesEventTime ? context.getWatermarkMs() : timeMs, context);
      if (context.getRandom().nextBoolean()) {
        setProcessingTimeTimer(timeMs + context.getRandom().nextInt(1, 300), context);
      }
    }

    private static void setProcessingTimeTimer(long timeMs, KeyedContext<Long, Item> context) {
      if (context.getState(PROCESSING_TIMES).get(timeMs) == null) {
        context.emit(TIMERS, "set");
      }
      context.getState(PROCESSING_TIMES).put(timeMs, true);
      context.setProcessingTimeTimer(timeMs);
    }

    private static void setTimer(long timeMs, Item item, KeyedContext<Long, Item> context) {
      if (context.getState(ITEMS_BY_TIMER).get(timeMs) == null) {
        context.emit(TIMERS, "set");
      }
      context.getState(ITEMS_BY_TIMER).put(timeMs, item);
      context.setTimer(timeMs);
    }

    private static void deleteTimer(long timeMs, KeyedContext<Long, Item> context) {
      context.getState(ITEMS_BY_TIMER).remove(timeMs);
      context.deleteTimer(timeMs);
      context.emit(TIMERS, "end");
    }

    /** Writes {@code value} to each state, and returns a hash of what they held. */
    private long updateStates(long value, KeyedContext<Long, Item> context) {
      ValueState<Long> last = context.getState(lastState);
      MapState<Long, Long> map = context.getState(mapState);
      ListState<Long> list = context.getState(listState);
      BlobState<Long> blobs = context.getState(blobState);
      long hash =
          Objects.hash(
              last.get(), map.getKeys(), list.getAll(), blobs.read(value % 7, 0, new byte[1], 1));
      last.set(value);
      map.put(value % 11, value);
      list.add(value);
      blobs.put(value % 7, new byte[(int) (value % 13)]);
      return hash;
    }
  }
}
