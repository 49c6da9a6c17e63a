package dev.ebb.peers.nexmark;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/** A record of the input topic. {@code extra} stands for the fields that no query reads. */
sealed interface Event {
  Codec<Event> CODEC = Codecs.ofSealed(Event.class);
  String TOPIC = "events";

  /** The scheduled send time, from the start of the load. */
  long timeMs();

  record Person(long id, String name, String city, String state, long timeMs, Bytes extra)
      implements Event {}

  record Auction(long id, long seller, int category, long timeMs, Bytes extra) implements Event {}

  record Bid(long auction, long bidder, long price, long timeMs, Bytes extra) implements Event {}
}
