package dev.ebb.runtime.eventtime;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.List;

/** Who has sent all records of a batch. */
public sealed interface BatchSender permits SourceReport, BatchSender.Producer {
  /**
   * An ordinary producer, which does not report its backlog as a connector does.
   *
   * @param id its producer id, or else a number for its connection
   * @param timestampMs the batch's latest timestamp, or a negative number
   * @param activeDurationMs the span of the batch's timestamps, less the longest gap between them
   */
  record Producer(
      long id, long timestampMs, long activeDurationMs, int recordCount, boolean isForwarded)
      implements BatchSender {
    /** The id of the test driver, which no network fault can cut off. */
    public static final long IN_PROCESS_ID = -1;

    /** This id and all higher ones stand for connections. */
    public static final long MIN_CONNECTION_ID = Long.MAX_VALUE - 0xffff_ffffL;

    private static final Codec<Producer> CODEC = Codecs.ofRecord(Producer.class);

    /** A report starts with its source's id, which is never this one. */
    private static final long MARKER = -1;

    /** Describes a batch that has come directly. */
    public Producer(long id, long timestampMs, long activeDurationMs, int recordCount) {
      this(id, timestampMs, activeDurationMs, recordCount, /* isForwarded= */ false);
    }

    /** Describes a batch of the non-empty {@code messages}. */
    public static Producer of(long id, boolean isForwarded, List<Message> messages) {
      long firstMs = messages.getFirst().timestampMs();
      long previousMs = firstMs;
      long latestMs = firstMs;
      long maxGapMs = 0;
      for (Message message : messages) {
        maxGapMs = Math.max(maxGapMs, message.timestampMs() - previousMs);
        previousMs = message.timestampMs();
        latestMs = Math.max(latestMs, previousMs);
      }
      return new Producer(
          id, latestMs, Math.max(0, previousMs - firstMs - maxGapMs), messages.size(), isForwarded);
    }

    @Override
    public Producer describePart(List<Message> messages) {
      return of(id, isForwarded, messages);
    }
  }

  /**
   * Returns this sender with the timestamps of only the non-empty {@code messages} of its batch.
   */
  BatchSender describePart(List<Message> messages);

  long id();

  /** Returns the timestamp that stands for the batch's records, which is positive if known. */
  default long getTimestampMs() {
    return switch (this) {
      case SourceReport report -> report.maxTimestampMs();
      case Producer producer -> producer.timestampMs;
    };
  }

  static BatchSender decodeSender(Bytes encoded) {
    var decoder = new Decoder(encoded);
    return Codecs.LONG.decode(decoder) == Producer.MARKER
        ? Producer.CODEC.decode(decoder)
        : SourceReport.CODEC.decode(new Decoder(encoded));
  }

  default void encodeSender(Encoder encoder) {
    switch (this) {
      case SourceReport report -> SourceReport.CODEC.encode(report, encoder);
      case Producer producer -> {
        Codecs.LONG.encode(Producer.MARKER, encoder);
        Producer.CODEC.encode(producer, encoder);
      }
    }
  }
}
