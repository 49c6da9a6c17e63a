package dev.ebb.runtime.eventtime;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/** Who has sent all records of a batch. */
public sealed interface BatchSender permits SourceReport, BatchSender.Producer {
  /**
   * An ordinary producer, which does not report its backlog as a connector does.
   *
   * @param id its producer id, or else a number for its connection
   * @param timestampMs the timestamp of the batch's last record, or a negative number
   */
  record Producer(long id, long timestampMs) implements BatchSender {
    private static final Codec<Producer> CODEC = Codecs.ofRecord(Producer.class);

    /** A report starts with its source's id, which is never this one. */
    private static final long MARKER = -1;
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
