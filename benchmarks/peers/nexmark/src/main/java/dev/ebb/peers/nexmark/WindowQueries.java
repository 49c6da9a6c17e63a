package dev.ebb.peers.nexmark;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.Stream;
import dev.ebb.api.WindowResult;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.peers.nexmark.Event.Auction;
import dev.ebb.peers.nexmark.Event.Bid;
import dev.ebb.peers.nexmark.Event.Person;
import dev.ebb.peers.nexmark.Row.HighestBid;
import dev.ebb.peers.nexmark.Row.HotItem;
import java.time.Duration;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The queries in event time. Each emits one row per key and window, when that closes. */
final class WindowQueries {
  private static final Duration SIZE = Duration.ofSeconds(10);
  private static final Duration SLIDE = Duration.ofSeconds(2);
  private static final Windows TUMBLING = Windows.tumbling(SIZE);

  /** Spreads the search for the highest bid over this many keys. */
  private static final int FAN_OUT = 256;

  private record KeyedTime(long key, long timeMs) {}

  /** What q8 knows about a person from some events. */
  private record Activity(long person, @Nullable String name, boolean hasAuction, long timeMs) {}

  private record Total(long sum, long count) {}

  private WindowQueries() {}

  /** q4. */
  static Stream<Row> averageWinningPrices(Stream<Event> events) {
    return trackTime(events, event -> !(event instanceof Person))
        .filter("select", event -> !(event instanceof Event.Tick))
        .keyBy(
            event -> event instanceof Bid bid ? bid.auction() : ((Auction) event).id(),
            KeyType.LONG)
        .process("winning-bids", new WinningBids(), Codecs.ofRecord(WinningBids.Sale.class))
        .keyBy(sale -> (long) sale.category(), KeyType.LONG)
        .window(TUMBLING, WinningBids.Sale::timeMs)
        .aggregate(
            "totals",
            sale -> new Total(sale.price(), 1),
            (left, right) -> new Total(left.sum + right.sum, left.count + right.count),
            Codecs.ofRecord(Total.class))
        .map(
            "averages",
            total ->
                new Row.CategoryPrice(
                    total.key(), total.value().sum / total.value().count, getLastMs(total)),
            Row.CODEC);
  }

  /** q5. */
  static Stream<Row> findHotItems(Stream<Event> events) {
    Codec<HotItem> codec = Codecs.ofRecord(HotItem.class);
    Stream<HotItem> counts =
        countBids(events, Bid::auction, Windows.sliding(SIZE, SLIDE))
            .map(
                "items", count -> new HotItem(count.key(), count.value(), getLastMs(count)), codec);
    return reduceWindows(counts, WindowQueries::selectHotter, codec);
  }

  /** q7. */
  static Stream<Row> findHighestBids(Stream<Event> events) {
    Codec<HighestBid> codec = Codecs.ofRecord(HighestBid.class);
    Stream<HighestBid> candidates =
        selectBids(
                events,
                bid -> new HighestBid(bid.auction(), bid.bidder(), bid.price(), bid.timeMs()),
                codec)
            .keyBy(bid -> bid.auction() % FAN_OUT, KeyType.LONG)
            .window(TUMBLING, HighestBid::timeMs)
            .aggregate("highest-of-key", bid -> bid, WindowQueries::selectHigher, codec)
            .map("candidates", highest -> highest.value().withTime(getLastMs(highest)), codec);
    return reduceWindows(candidates, WindowQueries::selectHigher, codec);
  }

  /** q8. */
  static Stream<Row> findNewSellers(Stream<Event> events) {
    Codec<Activity> codec = Codecs.ofRecord(Activity.class);
    return trackTime(events, event -> !(event instanceof Bid))
        .flatMap("select", WindowQueries::selectActivity, codec)
        .keyBy(Activity::person, KeyType.LONG)
        .window(TUMBLING, Activity::timeMs)
        .aggregate(
            "activities",
            activity -> activity,
            (left, right) ->
                new Activity(
                    left.person,
                    left.name != null ? left.name : right.name,
                    left.hasAuction || right.hasAuction,
                    Math.max(left.timeMs, right.timeMs)),
            codec)
        .flatMap("sellers", WindowQueries::emitNewSeller, Row.CODEC);
  }

  /** q11. */
  static Stream<Row> countSessions(Stream<Event> events) {
    return countBids(events, Bid::bidder, Windows.session(SIZE))
        .map(
            "sessions",
            count ->
                new Row.Session(
                    count.key(), count.value(), count.window().startMs(), getLastMs(count)),
            Row.CODEC);
  }

  /** Drops what a query does not read first, so that Ebb logs less. A partition's times ascend. */
  private static Stream<Event> trackTime(Stream<Event> events, Predicate<Event> isRead) {
    return events
        .<Event>flatMap(
            "project",
            (event, context) -> {
              if (isRead.test(event) || event instanceof Event.Tick) {
                context.emit(event.withoutExtra());
              }
            },
            Event.CODEC)
        .trackEventTime("time", Event::timeMs, Duration.ofMillis(1), Duration.ofMinutes(1));
  }

  private static <T> Stream<T> selectBids(
      Stream<Event> events, Function<Bid, T> projection, Codec<T> codec) {
    return trackTime(events, Bid.class::isInstance)
        .flatMap(
            "bids",
            (event, context) -> {
              if (event instanceof Bid bid) {
                context.emit(projection.apply(bid));
              }
            },
            codec);
  }

  private static Stream<WindowResult<Long, Long>> countBids(
      Stream<Event> events, ToLongFunction<Bid> keySelector, Windows windows) {
    return selectBids(
            events,
            bid -> new KeyedTime(keySelector.applyAsLong(bid), bid.timeMs()),
            Codecs.ofRecord(KeyedTime.class))
        .keyBy(KeyedTime::key, KeyType.LONG)
        .window(windows, KeyedTime::timeMs)
        .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG);
  }

  /** Merges the rows of each window, all of which have its last millisecond as their time. */
  private static <R extends Row> Stream<Row> reduceWindows(
      Stream<R> rows, BinaryOperator<R> merger, Codec<R> codec) {
    return rows.keyBy(Row::timeMs, KeyType.LONG)
        .window(Windows.tumbling(SLIDE), Row::timeMs)
        .aggregate("reduce", row -> row, merger, codec)
        .map("rows", WindowResult::value, Row.CODEC);
  }

  private static void selectActivity(Event event, Context<Activity> context) {
    if (event instanceof Person person) {
      context.emit(new Activity(person.id(), person.name(), false, person.timeMs()));
    } else if (event instanceof Auction auction) {
      context.emit(new Activity(auction.seller(), null, true, auction.timeMs()));
    }
  }

  private static void emitNewSeller(WindowResult<Long, Activity> result, Context<Row> context) {
    String name = result.value().name;
    if (name != null && result.value().hasAuction) {
      context.emit(new Row.NewSeller(result.key(), name, getLastMs(result)));
    }
  }

  private static HotItem selectHotter(HotItem left, HotItem right) {
    if (left.bidCount() != right.bidCount()) {
      return left.bidCount() > right.bidCount() ? left : right;
    }
    return left.auction() < right.auction() ? left : right;
  }

  private static HighestBid selectHigher(HighestBid left, HighestBid right) {
    if (left.price() != right.price()) {
      return left.price() > right.price() ? left : right;
    }
    if (left.auction() != right.auction()) {
      return left.auction() < right.auction() ? left : right;
    }
    return left.bidder() < right.bidder() ? left : right;
  }

  private static long getLastMs(WindowResult<?, ?> result) {
    return result.window().endMs() - 1;
  }
}
