package dev.ebb.peers.nexmark;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.peers.nexmark.Event.Auction;
import dev.ebb.peers.nexmark.Event.Bid;
import dev.ebb.peers.nexmark.Event.Person;
import dev.ebb.peers.nexmark.Row.HotItem;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The query that the parameter {@code query} names. There are no watermarks, so the windowed
 * queries emit incrementally and keep their state.
 */
public final class NexmarkPipeline implements PipelineDefinition {
  private static final long WINDOW_MS = 10_000;
  private static final long SLIDE_MS = 2_000;
  private static final Duration COMBINE_DELAY = Duration.ofMillis(50);
  private static final Set<String> LOCAL_STATES = Set.of("OR", "ID", "CA");
  private static final int LOCAL_CATEGORY = 10;

  private static final Codec<HotItem> HOT_ITEM_CODEC = Codecs.ofRecord(HotItem.class);
  private static final ValueState.Descriptor<Seller> SELLER =
      new ValueState.Descriptor<>("seller", Codecs.ofRecord(Seller.class), new Seller(null, false));
  private static final ListState.Descriptor<Auction> EARLY_AUCTIONS =
      new ListState.Descriptor<>("early-auctions", Codecs.ofRecord(Auction.class));
  private static final MapState.Descriptor<Long, Long> BID_COUNTS =
      new MapState.Descriptor<>("bid-counts", Codecs.LONG, Codecs.LONG);
  private static final ValueState.Descriptor<HotItem> LEADER =
      new ValueState.Descriptor<>("leader", HOT_ITEM_CODEC, new HotItem(0, 0, 0, 0));

  private record Seller(@Nullable Person person, boolean isDone) {}

  private record Pane(long auction, long index) {}

  /** Emits the rows of a pair, and returns whether the seller needs no further pairs. */
  private interface Joiner {
    boolean joinPair(Person person, Auction auction, Context<Row> context);
  }

  @Override
  public String getName() {
    return "nexmark";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    Stream<Event> events =
        pipeline
            .readFrom(Event.TOPIC)
            .map(
                "decode",
                message -> Event.CODEC.decode(new Decoder(Objects.requireNonNull(message.value()))),
                Event.CODEC);
    String query = parameters.getString("query").orElse("");
    Stream<Row> rows =
        switch (query) {
          case "q1" -> events.flatMap("convert", NexmarkPipeline::convertCurrency, Row.CODEC);
          case "q3" ->
              joinBySeller(
                  events.filter("select", NexmarkPipeline::isLocal),
                  NexmarkPipeline::emitLocalItem);
          case "q5" -> findHotItems(events);
          case "q8" -> joinBySeller(events, NexmarkPipeline::emitNewSeller);
          default ->
              throw new IllegalArgumentException(
                  "parameter 'query' must be q1, q3, q5 or q8, but is '" + query + "'");
        };
    rows.sinkTo(Row.TOPIC, Row::toMessage);
  }

  private static void convertCurrency(Event event, Context<Row> context) {
    if (event instanceof Bid bid) {
      context.emit(
          new Row.ConvertedBid(
              bid.auction(), bid.bidder(), bid.price() * 908 / 1_000, bid.timeMs(), bid.extra()));
    }
  }

  private static boolean isLocal(Event event) {
    return switch (event) {
      case Person person -> LOCAL_STATES.contains(person.state());
      case Auction auction -> auction.category() == LOCAL_CATEGORY;
      case Bid _ -> false;
    };
  }

  private static boolean emitLocalItem(Person person, Auction auction, Context<Row> context) {
    long timeMs = Math.max(person.timeMs(), auction.timeMs());
    context.emit(
        new Row.LocalItem(person.name(), person.city(), person.state(), auction.id(), timeMs));
    return false;
  }

  private static boolean emitNewSeller(Person person, Auction auction, Context<Row> context) {
    long window = person.timeMs() / WINDOW_MS;
    if (auction.timeMs() / WINDOW_MS != window) {
      return false;
    }
    context.emit(
        new Row.NewSeller(
            person.id(), person.name(), window, Math.max(person.timeMs(), auction.timeMs())));
    return true;
  }

  private static Stream<Row> joinBySeller(Stream<Event> events, Joiner joiner) {
    KeyedProcessFunction<Long, Event, Row> join =
        (event, context) -> joinEvent(event, context, joiner);
    return events
        .flatMap("project", NexmarkPipeline::projectJoinInput, Event.CODEC)
        .keyBy(
            event -> event instanceof Person person ? person.id() : ((Auction) event).seller(),
            KeyType.LONG)
        .process("join", join, Row.CODEC);
  }

  private static void projectJoinInput(Event event, Context<Event> context) {
    switch (event) {
      case Person(long id, String name, String city, String state, long timeMs, _) ->
          context.emit(new Person(id, name, city, state, timeMs, Bytes.EMPTY));
      case Auction(long id, long seller, int category, long timeMs, _) ->
          context.emit(new Auction(id, seller, category, timeMs, Bytes.EMPTY));
      case Bid _ -> {}
    }
  }

  private static void joinEvent(Event event, KeyedContext<Long, Row> context, Joiner joiner) {
    ValueState<Seller> state = context.getState(SELLER);
    ListState<Auction> earlyAuctions = context.getState(EARLY_AUCTIONS);
    if (event instanceof Person person) {
      boolean isDone = false;
      while (earlyAuctions.size() > 0) {
        Auction auction = earlyAuctions.removeFirst();
        isDone = isDone || joiner.joinPair(person, auction, context);
      }
      state.set(new Seller(person, isDone));
      return;
    }
    Seller seller = state.get();
    if (seller.person() == null) {
      earlyAuctions.add((Auction) event);
    } else if (!seller.isDone() && joiner.joinPair(seller.person(), (Auction) event, context)) {
      state.set(new Seller(seller.person(), true));
    }
  }

  /** Until the stage "count", the window of an item is its pane, which is one slide long. */
  private static Stream<Row> findHotItems(Stream<Event> events) {
    return events
        .flatMap("panes", NexmarkPipeline::assignPane, HOT_ITEM_CODEC)
        .combine(
            "pane-counts",
            item -> new Pane(item.auction(), item.window()),
            NexmarkPipeline::addCounts,
            COMBINE_DELAY)
        .keyBy(HotItem::auction, KeyType.LONG)
        .process("count", NexmarkPipeline::countWindows, HOT_ITEM_CODEC)
        .combine(
            "candidates",
            HotItem::window,
            (left, right) -> isAhead(right, left) ? right : left,
            COMBINE_DELAY)
        .keyBy(HotItem::window, KeyType.LONG)
        .process("rank", NexmarkPipeline::updateLeader, Row.CODEC);
  }

  private static void assignPane(Event event, Context<HotItem> context) {
    if (event instanceof Bid bid) {
      context.emit(new HotItem(bid.timeMs() / SLIDE_MS, bid.auction(), 1, bid.timeMs()));
    }
  }

  private static HotItem addCounts(HotItem left, HotItem right) {
    return new HotItem(
        left.window(),
        left.auction(),
        left.bidCount() + right.bidCount(),
        Math.max(left.timeMs(), right.timeMs()));
  }

  /** A window is identified by its last pane. */
  private static void countWindows(HotItem pane, KeyedContext<Long, HotItem> context) {
    MapState<Long, Long> bidCounts = context.getState(BID_COUNTS);
    for (long window = pane.window(); window < pane.window() + WINDOW_MS / SLIDE_MS; window++) {
      long bidCount = Objects.requireNonNullElse(bidCounts.get(window), 0L) + pane.bidCount();
      bidCounts.put(window, bidCount);
      context.emit(new HotItem(window, pane.auction(), bidCount, pane.timeMs()));
    }
  }

  private static void updateLeader(HotItem item, KeyedContext<Long, Row> context) {
    ValueState<HotItem> leader = context.getState(LEADER);
    if (isAhead(item, leader.get())) {
      leader.set(item);
      context.emit(item);
    }
  }

  private static boolean isAhead(HotItem item, HotItem other) {
    return item.bidCount() == other.bidCount()
        ? item.auction() < other.auction()
        : item.bidCount() > other.bidCount();
  }
}
