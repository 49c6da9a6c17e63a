package dev.ebb.peers.nexmark;

import dev.ebb.peers.nexmark.Event.Auction;
import dev.ebb.peers.nexmark.Event.Bid;
import dev.ebb.peers.nexmark.Event.Person;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
          case "q5" -> computeHotItems();
          case "q8" -> computeNewSellers();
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
                    sale.seller().id(), sale.seller().name(), sale.seller().timeMs() / 10_000, 0))
        .distinct();
  }

  private Stream<Row.HotItem> computeHotItems() {
    Map<Long, Map<Long, Long>> countsByPane =
        select(Bid.class)
            .collect(
                Collectors.groupingBy(
                    bid -> bid.timeMs() / 2_000,
                    Collectors.groupingBy(Bid::auction, Collectors.counting())));
    return LongStream.rangeClosed(0, Collections.max(countsByPane.keySet()) + 4)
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
              return new Row.HotItem(window, leader.getKey(), leader.getValue(), 0);
            });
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
