package dev.ebb.peers.nexmark;

import dev.ebb.peers.nexmark.Event.Auction;
import dev.ebb.peers.nexmark.Event.Bid;
import dev.ebb.peers.nexmark.Event.Person;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Computes each query's result as a batch job. It shares no logic with the pipeline. */
record Reference(EventSequence sequence) {
  ResultDigest.Summary computeResult(String query) {
    Stream<? extends Row> rows =
        switch (query) {
          case "q1" ->
              select(Bid.class)
                  .map(
                      bid ->
                          new Row.ConvertedBid(
                              bid.auction(),
                              bid.bidder(),
                              bid.price() * 908 / 1_000,
                              bid.timeMs(),
                              bid.extra()));
          case "q3" -> computeLocalItems();
          case "q4" -> computeCategoryPrices();
          case "q5" -> computeHotItems();
          case "q7" -> computeHighestBids();
          case "q8" -> computeNewSellers();
          case "q11" -> computeSessions();
          default -> throw new IllegalArgumentException("query '" + query + "' has no reference");
        };
    var digest = new ResultDigest();
    rows.forEach(digest::addRow);
    return digest.getSummary();
  }

  private record Sale(Person seller, Auction auction) {}

  private Stream<Row.LocalItem> computeLocalItems() {
    return joinSales()
        .filter(
            sale ->
                sale.auction().category() == 10
                    && List.of("CA", "ID", "OR").contains(sale.seller().state()))
        .map(
            sale ->
                new Row.LocalItem(
                    sale.seller().name(),
                    sale.seller().city(),
                    sale.seller().state(),
                    sale.auction().id(),
                    Math.max(sale.seller().timeMs(), sale.auction().timeMs())));
  }

  private Stream<Row.NewSeller> computeNewSellers() {
    return joinSales()
        .filter(sale -> sale.seller().timeMs() / 10_000 == sale.auction().timeMs() / 10_000)
        .map(
            sale ->
                new Row.NewSeller(
                    sale.seller().id(), sale.seller().name(), getLastMs(sale.seller().timeMs())))
        .distinct();
  }

  private Stream<Row.HotItem> computeHotItems() {
    Map<Long, Map<Long, Long>> countsByPane =
        select(Bid.class)
            .collect(
                Collectors.groupingBy(
                    bid -> bid.timeMs() / 2_000,
                    Collectors.groupingBy(Bid::auction, Collectors.counting())));
    return LongStream.rangeClosed(
            Collections.min(countsByPane.keySet()), Collections.max(countsByPane.keySet()) + 4)
        .mapToObj(
            window -> {
              var counts = new HashMap<Long, Long>();
              for (long pane = window - 4; pane <= window; pane++) {
                countsByPane
                    .getOrDefault(pane, Map.of())
                    .forEach((auction, count) -> counts.merge(auction, count, Long::sum));
              }
              Map.Entry<Long, Long> leader =
                  Collections.max(
                      counts.entrySet(),
                      Map.Entry.<Long, Long>comparingByValue()
                          .thenComparingLong(entry -> -entry.getKey()));
              return new Row.HotItem(leader.getKey(), leader.getValue(), (window + 1) * 2_000 - 1);
            });
  }

  private Stream<Row.CategoryPrice> computeCategoryPrices() {
    record Terms(int category, long startMs, long expiryMs) {}
    record Group(int category, long lastMs) {}
    Map<Long, Terms> termsByAuction =
        select(Auction.class)
            .collect(
                Collectors.toMap(
                    Auction::id,
                    each -> new Terms(each.category(), each.timeMs(), each.expiryMs())));
    var pricesByAuction = new HashMap<Long, Long>();
    select(Bid.class)
        .forEach(
            bid -> {
              Terms terms = termsByAuction.get(bid.auction());
              if (terms != null && terms.startMs <= bid.timeMs() && bid.timeMs() < terms.expiryMs) {
                pricesByAuction.merge(bid.auction(), bid.price(), Math::max);
              }
            });
    var pricesByGroup = new HashMap<Group, LongSummaryStatistics>();
    pricesByAuction.forEach(
        (auction, price) -> {
          Terms terms = Objects.requireNonNull(termsByAuction.get(auction));
          pricesByGroup
              .computeIfAbsent(
                  new Group(terms.category, getLastMs(terms.expiryMs - 1)),
                  _ -> new LongSummaryStatistics())
              .accept(price);
        });
    return pricesByGroup.entrySet().stream()
        .map(
            entry ->
                new Row.CategoryPrice(
                    entry.getKey().category,
                    entry.getValue().getSum() / entry.getValue().getCount(),
                    entry.getKey().lastMs));
  }

  private Stream<Row.HighestBid> computeHighestBids() {
    Comparator<Bid> order =
        Comparator.comparingLong(Bid::price)
            .thenComparingLong(bid -> -bid.auction())
            .thenComparingLong(bid -> -bid.bidder());
    return select(Bid.class)
        .collect(
            Collectors.toMap(
                bid -> getLastMs(bid.timeMs()), bid -> bid, BinaryOperator.maxBy(order)))
        .values()
        .stream()
        .map(
            bid ->
                new Row.HighestBid(
                    bid.auction(), bid.bidder(), bid.price(), getLastMs(bid.timeMs())));
  }

  /** The bids come in the order of their times. */
  private Stream<Row.Session> computeSessions() {
    var closed = new ArrayList<Row.Session>();
    var openByBidder = new HashMap<Long, Row.Session>();
    select(Bid.class)
        .forEach(
            bid -> {
              Row.Session open = openByBidder.get(bid.bidder());
              if (open != null && open.timeMs() < bid.timeMs()) {
                closed.add(open);
                open = null;
              }
              openByBidder.put(
                  bid.bidder(),
                  new Row.Session(
                      bid.bidder(),
                      open == null ? 1 : open.bidCount() + 1,
                      open == null ? bid.timeMs() : open.startMs(),
                      bid.timeMs() + 9_999));
            });
    return Stream.concat(closed.stream(), openByBidder.values().stream());
  }

  /** Returns the last millisecond of the tumbling window of {@code timeMs}. */
  private static long getLastMs(long timeMs) {
    return timeMs / 10_000 * 10_000 + 9_999;
  }

  private Stream<Sale> joinSales() {
    Map<Long, Person> persons =
        select(Person.class).collect(Collectors.toMap(Person::id, person -> person));
    return select(Auction.class)
        .flatMap(
            auction ->
                Stream.ofNullable(persons.get(auction.seller()))
                    .map(seller -> new Sale(seller, auction)));
  }

  private <E extends Event> Stream<E> select(Class<E> type) {
    return LongStream.range(0, sequence.getCount())
        .mapToObj(sequence::createEvent)
        .filter(type::isInstance)
        .map(type::cast);
  }
}
