package dev.ebb.peers.nexmark;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.ValueState;
import dev.ebb.peers.nexmark.Event.Auction;
import dev.ebb.peers.nexmark.Event.Bid;

/** Emits the highest price that was bid while an auction was open, when that expires. */
final class WinningBids implements KeyedProcessFunction<Long, Event, WinningBids.Sale> {
  /** No bid precedes its auction by more, in event time. */
  private static final long MAX_LEAD_MS = 1000;

  /** {@code timeMs} is the last millisecond of the auction. */
  record Sale(int category, long price, long timeMs) {}

  /** The price is 0 until the first valid bid. */
  private record OpenAuction(int category, long startMs, long expiryMs, long price) {
    static final OpenAuction NONE = new OpenAuction(0, 0, 0, 0);

    OpenAuction addBid(long bidPrice, long timeMs) {
      return bidPrice > price && timeMs >= startMs && timeMs < expiryMs
          ? new OpenAuction(category, startMs, expiryMs, bidPrice)
          : this;
    }
  }

  private record EarlyBid(long price, long timeMs) {}

  private static final ValueState.Descriptor<OpenAuction> AUCTION =
      new ValueState.Descriptor<>("auction", Codecs.ofRecord(OpenAuction.class), OpenAuction.NONE);
  private static final ListState.Descriptor<EarlyBid> EARLY_BIDS =
      new ListState.Descriptor<>("early-bids", Codecs.ofRecord(EarlyBid.class));

  @Override
  public boolean usesEventTime() {
    return true;
  }

  @Override
  public void process(Event event, KeyedContext<Long, Sale> context) {
    ValueState<OpenAuction> state = context.getState(AUCTION);
    if (event instanceof Auction auction) {
      var open = new OpenAuction(auction.category(), auction.timeMs(), auction.expiryMs(), 0);
      ListState<EarlyBid> earlyBids = context.getState(EARLY_BIDS);
      if (earlyBids.size() > 0) {
        for (EarlyBid bid : earlyBids.getAll()) {
          open = open.addBid(bid.price, bid.timeMs);
        }
        earlyBids.clear();
      }
      state.set(open);
      context.setTimer(auction.expiryMs());
      return;
    }
    var bid = (Bid) event;
    OpenAuction open = state.get();
    if (open.expiryMs == 0) {
      ListState<EarlyBid> earlyBids = context.getState(EARLY_BIDS);
      earlyBids.add(new EarlyBid(bid.price(), bid.timeMs()));
      context.setTimer((bid.timeMs() / MAX_LEAD_MS + 2) * MAX_LEAD_MS);
    } else if (bid.price() > open.price) {
      state.set(open.addBid(bid.price(), bid.timeMs()));
    }
  }

  /** Any other timer discards the bids whose auction has expired or will never come. */
  @Override
  public void onTimer(long timeMs, KeyedContext<Long, Sale> context) {
    ValueState<OpenAuction> state = context.getState(AUCTION);
    OpenAuction open = state.get();
    if (open.expiryMs == timeMs) {
      if (open.price > 0) {
        context.emit(new Sale(open.category, open.price, timeMs - 1));
      }
      state.clear();
    } else if (open.expiryMs == 0) {
      context.getState(EARLY_BIDS).clear();
    }
  }
}
