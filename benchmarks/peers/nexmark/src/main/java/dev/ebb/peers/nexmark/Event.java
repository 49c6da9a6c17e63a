package dev.ebb.peers.nexmark;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/** A record of the input topic. {@code extra} stands for the fields that no query reads. */
sealed interface Event {
  Codec<Event> CODEC = Codecs.ofSealed(Event.class);
  String TOPIC = "events";

  /** The scheduled send time, which is also the event time. */
  long timeMs();

  record Person(long id, String name, String city, String state, long timeMs, Bytes extra)
      implements Event {}

  record Auction(long id, long seller, int category, long expiryMs, long timeMs, Bytes extra)
      implements Event {}

  record Bid(long auction, long bidder, long price, long timeMs, Bytes extra) implements Event {}

  /** Follows the other events in each partition, so that their windows close. */
  record Tick(long timeMs) implements Event {}

  /** Returns this event as a query passes it on, without the fields that none reads. */
  default Event withoutExtra() {
    return switch (this) {
      case Person(long id, String name, String city, String state, long timeMs, _) ->
          new Person(id, name, city, state, timeMs, Bytes.EMPTY);
      case Auction(long id, long seller, int category, long expiryMs, long timeMs, _) ->
          new Auction(id, seller, category, expiryMs, timeMs, Bytes.EMPTY);
      case Bid(long auction, long bidder, long price, long timeMs, _) ->
          new Bid(auction, bidder, price, timeMs, Bytes.EMPTY);
      case Tick _ -> this;
    };
  }
}
