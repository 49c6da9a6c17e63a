package dev.ebb.peers.nexmark;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/** A result of any query. */
sealed interface Row {
  Codec<Row> CODEC = Codecs.ofSealed(Row.class);
  String TOPIC = "results";

  /** The time of the latest event, or the window's last millisecond. Latency counts from it. */
  long timeMs();

  /** A bid with its price in euros: q1. */
  record ConvertedBid(long auction, long bidder, long price, long timeMs, Bytes extra)
      implements Row {}

  /** An auction of category 10 whose seller is in Oregon, Idaho or California: q3. */
  record LocalItem(String name, String city, String state, long auction, long timeMs)
      implements Row {}

  /** The average winning price of a category's auctions that expired in a window: q4. */
  record CategoryPrice(long category, long averagePrice, long timeMs) implements Row {}

  /** The auction with the most bids in a sliding window, or of several the lowest: q5. */
  record HotItem(long auction, long bidCount, long timeMs) implements Row {}

  /** The highest bid of a window, or of several that of the lowest auction and bidder: q7. */
  record HighestBid(long auction, long bidder, long price, long timeMs) implements Row {
    HighestBid withTime(long newTimeMs) {
      return new HighestBid(auction, bidder, price, newTimeMs);
    }
  }

  /** A person who registered and opened an auction in the same window: q8. */
  record NewSeller(long person, String name, long timeMs) implements Row {}

  /** The bids of one bidder's session: q11. */
  record Session(long bidder, long bidCount, long startMs, long timeMs) implements Row {}

  default Message toMessage() {
    return new Message(null, Bytes.wrap(CODEC.toByteArray(this)));
  }
}
