package dev.ebb.peers.common;

import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/**
 * One instance of a chain. Its stages call each other directly, and share one lookup of the key.
 */
public final class ChainRunner {
  /** How often the engine must call {@link #advanceTime}. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  private final ChainPlan plan;
  private final ChainOutput output;
  private final StateCache cache;
  private final TimerQueue timers;
  private final TimerQueue eventTimers;
  private final Int2LongOpenHashMap watermarksByShard = new Int2LongOpenHashMap();
  private final Map<Integer, Consumer<Object>> consumersByStage = new HashMap<>();
  private final Map<Integer, LongConsumer> timerHandlersByStage = new HashMap<>();

  /** In the order of the stages, because one may emit into a later one. */
  private final SortedMap<Integer, Combiner> combinersByStage = new TreeMap<>();

  private final Consumer<Object> head;

  public ChainRunner(ChainPlan plan, int chain, ShardStore store, ChainOutput output) {
    this.plan = plan;
    this.output = output;
    this.cache = new StateCache(store);
    this.timers = new TimerQueue(store, 0);
    this.eventTimers = new TimerQueue(store, 1);
    this.head = getConsumer(plan.getHead(chain));
  }

  /** Loads the timers of a shard that this instance owns. */
  public void restoreTimers(int shard) {
    timers.restoreShard(shard);
    eventTimers.restoreShard(shard);
  }

  /** Runs chain 0 on a record of the input topic. */
  public void processMessage(int shard, Message message) {
    cache.selectShard(shard);
    head.accept(message);
  }

  public void processHandoff(int shard, Handoff handoff) {
    cache.selectShard(shard);
    cache.selectKey(handoff.key());
    head.accept(handoff.record());
  }

  /** Fires the timers and emits the pre-aggregates that are due. */
  public void advanceTime() {
    long nowMs = System.currentTimeMillis();
    fireTimers(timers, nowMs);
    combinersByStage.values().forEach(combiner -> combiner.flushIfDue(nowMs));
  }

  public void advanceWatermark(long watermarkMs) {
    fireTimers(eventTimers, watermarkMs);
  }

  /** Returns the watermark of chain 0, once each of its {@code shardCount} shards has one. */
  public OptionalLong findSourceWatermarkMs(int shardCount) {
    return watermarksByShard.size() < shardCount
        ? OptionalLong.empty()
        : watermarksByShard.values().longStream().min();
  }

  /** Emits all pre-aggregates and writes all changed state. Precedes each checkpoint or commit. */
  public void flush() {
    combinersByStage.values().forEach(Combiner::flush);
    cache.flush();
    timers.flush();
    eventTimers.flush();
  }

  private void fireTimers(TimerQueue queue, long timeMs) {
    for (var timer = queue.pollDue(timeMs); timer != null; timer = queue.pollDue(timeMs)) {
      cache.selectShard(timer.shard());
      cache.selectKey(timer.key());
      Objects.requireNonNull(timerHandlersByStage.get(timer.stageIndex())).accept(timer.timeMs());
    }
  }

  private Consumer<Object> getConsumer(Stage stage) {
    Consumer<Object> consumer = consumersByStage.get(stage.index());
    if (consumer == null) {
      consumer = createConsumer(stage);
      consumersByStage.put(stage.index(), consumer);
    }
    return consumer;
  }

  private Consumer<Object> createConsumer(Stage stage) {
    var context =
        new StageContext(
            stage,
            cache,
            stage.usesEventTime() ? eventTimers : timers,
            plan.cachesEncodedRecords());
    for (ChainPlan.Edge edge : plan.getEdges(stage)) {
      context.addOutput(edge.input().tag(), connectEdge(edge));
    }
    return switch (stage.operation()) {
      case Stage.Source _ -> context::emit;
      case Stage.FlatMap(var function) -> record -> function.process(record, context);
      case Stage.KeyedProcess(var function) -> {
        timerHandlersByStage.put(stage.index(), timeMs -> function.onTimer(timeMs, context));
        yield record -> function.process(record, context);
      }
      case Stage.EventTime(var timeSelector, var settings) -> {
        long disorderMs = settings.maxDisorder().toMillis();
        yield record -> {
          long watermarkMs = timeSelector.applyAsLong(record) - disorderMs;
          if (watermarkMs > watermarksByShard.get(cache.getShard())) {
            watermarksByShard.put(cache.getShard(), watermarkMs);
          }
          context.emit(record);
        };
      }
      case Stage.Combine combine -> {
        var combiner = new Combiner(combine, context::emit);
        combinersByStage.put(stage.index(), combiner);
        yield combiner::addRecord;
      }
      case Stage.AsyncMap _ -> throw new UnsupportedOperationException("mapAsync");
      case Stage.Lookup _ -> throw new UnsupportedOperationException("tables");
      case Stage.Sink(var formatter) ->
          record -> output.sendMessage(stage.name(), formatter.apply(record));
    };
  }

  private Consumer<Object> connectEdge(ChainPlan.Edge edge) {
    Function<Object, Object> selector = edge.input().keySelector();
    ToLongFunction<Object> keySelector =
        selector == null
            ? _ -> cache.getKey()
            : record -> ((Number) selector.apply(record)).longValue();
    int chain = plan.findChain(edge.target());
    if (chain >= 0) {
      return record ->
          output.sendHandoff(new Handoff(chain, keySelector.applyAsLong(record), record));
    }
    Consumer<Object> target = getConsumer(edge.target());
    if (selector == null) {
      return target;
    }
    return record -> {
      cache.selectKey(keySelector.applyAsLong(record));
      target.accept(record);
    };
  }
}
