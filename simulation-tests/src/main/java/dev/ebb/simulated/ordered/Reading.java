package dev.ebb.simulated.ordered;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import java.util.List;
import java.util.Objects;

/**
 * One record of the {@link OrderedFeeds}.
 *
 * @param timeMs when it was due to be sent
 * @param row the last row of the table that was acknowledged when it was sent
 */
record Reading(int feed, long timeMs, long eventTimeMs, long row, Bytes padding) {
  static final Codec<Reading> CODEC = Codecs.ofRecord(Reading.class);

  private static final int MAX_FEED_COUNT = 100;

  static Reading fromMessage(Message message) {
    return CODEC.decode(new Decoder(Objects.requireNonNull(message.value())));
  }

  Message toMessage() {
    return new Message(null, Bytes.wrap(CODEC.toByteArray(this)), List.of(), timeMs);
  }

  long getId() {
    return timeMs * MAX_FEED_COUNT + feed;
  }

  /** An even feed and the next one send their records at the same times. */
  long getPairId() {
    return getId() - feed % 2;
  }
}
