package dev.ebb.worker.topic;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.util.List;

/**
 * Unpacks logged batches, on any of the worker's cores. The result depends on the payload alone.
 */
@FunctionalInterface
public interface BatchDecoder {
  /**
   * Returns the records of {@code payload}, which may share memory that is never modified.
   *
   * @throws dev.ebb.api.codec.DecodingException if the payload is malformed or expands past the
   *     limit
   */
  List<Message> decodeBatch(Bytes payload);

  /** Returns the timestamps in {@code payload}, unless only decoding would show them. */
  default TimestampRange peekTimestamps(Bytes payload) {
    return TimestampRange.UNKNOWN;
  }
}
