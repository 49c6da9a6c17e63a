package dev.ebb.peers.nexmark;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/** A result of any query. */
sealed interface Row {
  Codec<Row> CODEC = Codecs.ofSealed(Row.class);
  String TOPIC = "results";

  /** The time of the latest event that contributed, from which latency counts. */
  long timeMs();

  /** A bid with its price in euros: q1. */
  record ConvertedBid(long auction, long bidder, long price, long timeMs, Bytes extra)
      implements Row {}

  /** An auction of category 10 whose seller is in Oregon, Idaho or California: q3. */
  record LocalItem(String name, String city, String state, long auction, long timeMs)
      implements Row {}

  /** The auction with the most bids so far in a window, or of several the lowest: q5. */
  record HotItem(long window, long auction, long bidCount, long timeMs) implements Row {}

  /** A person who registered and opened an auction in the same window: q8. */
  record NewSeller(long person, String name, long window, long timeMs) implements Row {}

  default Message toMessage() {
    return new Message(null, Bytes.wrap(CODEC.toByteArray(this)));
  }
}
