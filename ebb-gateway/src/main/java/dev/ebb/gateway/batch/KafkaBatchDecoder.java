package dev.ebb.gateway.batch;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.worker.topic.BatchDecoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes version 2 record batches. Keys and values are views of one array per batch: the payload
 * itself if it is uncompressed. The gateway has verified the checksum before the batch was logged.
 *
 * <p>An instance reuses its buffers, so it belongs to one thread.
 */
public final class KafkaBatchDecoder implements BatchDecoder {
  private final Decompressor decompressor = new Decompressor();

  @Override
  public List<Message> decodeBatch(Bytes payload) {
    return ConcatenatedList.concatenate(
        splitBatches(payload).stream().map(batch -> decode(batch).messages()).toList());
  }

  /** Returns the batches in {@code payload}. That of a source connector may have several. */
  public static List<Bytes> splitBatches(Bytes payload) {
    var batches = new ArrayList<Bytes>(1);
    int end = payload.offset() + payload.length();
    int start = payload.offset();
    do {
      var remainder = new Bytes(payload.array(), start, end - start);
      batches.add(new Bytes(payload.array(), start, BatchHeader.peekSize(remainder)));
      start += batches.getLast().length();
    } while (start < end);
    return batches;
  }

  /** Decodes exactly one batch. */
  public DecodedBatch decode(Bytes batch) {
    return decode(BatchHeader.parse(batch), batch);
  }

  DecodedBatch decode(BatchHeader header, Bytes payload) {
    var body =
        new Bytes(
            payload.array(),
            payload.offset() + BatchHeader.SIZE_BYTES,
            payload.length() - BatchHeader.SIZE_BYTES);
    var parser = new RecordParser(header, decompressor.decompress(header.getCompression(), body));
    return new DecodedBatch(payload, parser.parseRecords(), parser.estimateHeapBytes());
  }
}
