package dev.ebb.peers.nexmark;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.ValueState;
import dev.ebb.peers.nexmark.Event.Auction;
import dev.ebb.peers.nexmark.Event.Bid;
import dev.ebb.peers.nexmark.Event.Person;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The query that the parameter {@code query} names. */
public final class NexmarkPipeline implements PipelineDefinition {
  private static final Set<String> LOCAL_STATES = Set.of("OR", "ID", "CA");
  private static final int LOCAL_CATEGORY = 10;

  private static final ValueState.Descriptor<Seller> SELLER =
      new ValueState.Descriptor<>("seller", Codecs.ofRecord(Seller.class), new Seller(null));
  private static final ListState.Descriptor<Auction> EARLY_AUCTIONS =
      new ListState.Descriptor<>("early-auctions", Codecs.ofRecord(Auction.class));

  private record Seller(@Nullable Person person) {}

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
          case "q3" -> findLocalItems(events);
          case "q4" -> WindowQueries.averageWinningPrices(events);
          case "q5" -> WindowQueries.findHotItems(events);
          case "q7" -> WindowQueries.findHighestBids(events);
          case "q8" -> WindowQueries.findNewSellers(events);
          case "q11" -> WindowQueries.countSessions(events);
          default ->
              throw new IllegalArgumentException(
                  "parameter 'query' must be q1, q3, q4, q5, q7, q8 or q11, but is '"
                      + query
                      + "'");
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
      case Bid _, Event.Tick _ -> false;
    };
  }

  private static Stream<Row> findLocalItems(Stream<Event> events) {
    return events
        .filter("select", NexmarkPipeline::isLocal)
        .map("project", Event::withoutExtra, Event.CODEC)
        .keyBy(
            event -> event instanceof Person person ? person.id() : ((Auction) event).seller(),
            KeyType.LONG)
        .process("join", NexmarkPipeline::joinBySeller, Row.CODEC);
  }

  private static void joinBySeller(Event event, KeyedContext<Long, Row> context) {
    ValueState<Seller> state = context.getState(SELLER);
    ListState<Auction> earlyAuctions = context.getState(EARLY_AUCTIONS);
    if (event instanceof Person person) {
      while (earlyAuctions.size() > 0) {
        emitLocalItem(person, earlyAuctions.removeFirst(), context);
      }
      state.set(new Seller(person));
      return;
    }
    Person seller = state.get().person();
    if (seller == null) {
      earlyAuctions.add((Auction) event);
    } else {
      emitLocalItem(seller, (Auction) event, context);
    }
  }

  private static void emitLocalItem(Person person, Auction auction, Context<Row> context) {
    long timeMs = Math.max(person.timeMs(), auction.timeMs());
    context.emit(
        new Row.LocalItem(person.name(), person.city(), person.state(), auction.id(), timeMs));
  }
}
