package dev.ebb.peers.nexmark;

import dev.ebb.api.codec.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The input, as a function of the seed and the index. Of 50 events, one is a person of about 200
 * bytes, three are auctions of 500, and 46 are bids of 100. Half of the bids go to one hot auction,
 * and three quarters of the auctions have one hot seller. Both change with every 100 new ids.
 */
record EventSequence(long seed, int rate, long startMs, int durationSeconds) {
  private static final int GROUP_SIZE = 50;
  private static final int AUCTIONS_PER_GROUP = 3;
  private static final int IDS_PER_HOT_ID = 100;
  private static final int ACTIVE_PERSON_COUNT = 1_000;
  private static final int ACTIVE_AUCTION_COUNT = 100;

  /** An event may refer to an id that is this far in the future. */
  private static final int ID_LEAD = 10;

  private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");

  long getCount() {
    return (long) rate * durationSeconds;
  }

  Event createEvent(long index) {
    var random = new SplittableRandom(HashCommon.murmurHash3(seed + HashCommon.mix(index)));
    long timeMs = startMs + index * 1_000 / rate;
    long group = index / GROUP_SIZE;
    long offset = index % GROUP_SIZE;
    if (offset == 0) {
      String state = STATES.get(random.nextInt(STATES.size()));
      return new Event.Person(
          group,
          "name-" + random.nextInt(100_000),
          "city-" + random.nextInt(100),
          state,
          timeMs,
          createExtra(random, 170));
    }
    long person = chooseId(random, group, ACTIVE_PERSON_COUNT, 0.75);
    if (offset <= AUCTIONS_PER_GROUP) {
      return new Event.Auction(
          group * AUCTIONS_PER_GROUP + offset - 1,
          person,
          random.nextInt(10, 15),
          timeMs + 1 + random.nextLong(1 + 2 * getActiveDurationMs()),
          timeMs,
          createExtra(random, 485));
    }
    long auction =
        chooseId(random, (group + 1) * AUCTIONS_PER_GROUP - 1, ACTIVE_AUCTION_COUNT, 0.5);
    return new Event.Bid(
        auction, person, random.nextLong(100, 100_000_000), timeMs, createExtra(random, 85));
  }

  /** Returns the time for which an auction gets bids, which is also its mean duration. */
  private long getActiveDurationMs() {
    return 1_000L * ACTIVE_AUCTION_COUNT * GROUP_SIZE / AUCTIONS_PER_GROUP / rate;
  }

  private static long chooseId(
      RandomGenerator random, long lastId, int activeCount, double hotShare) {
    return random.nextDouble() < hotShare
        ? lastId / IDS_PER_HOT_ID * IDS_PER_HOT_ID
        : random.nextLong(Math.max(0, lastId - activeCount), lastId + ID_LEAD);
  }

  /** Half random and half zero, so that it compresses about as text does. */
  private static Bytes createExtra(RandomGenerator random, int length) {
    var bytes = new byte[length / 2];
    random.nextBytes(bytes);
    return Bytes.wrap(Arrays.copyOf(bytes, length));
  }
}
