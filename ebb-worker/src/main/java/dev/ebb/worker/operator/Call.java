package dev.ebb.worker.operator;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The arguments of one call of user code. */
public final class Call {
  private final String stageName;
  private final @Nullable Object key;
  private final Object record;
  private final Codec<Object> codec;
  private @Nullable Long initialFingerprint;

  @SuppressWarnings("unchecked") // The codec gets only this record.
  <T> Call(String stageName, @Nullable Object key, T record, Codec<T> codec) {
    this.stageName = stageName;
    this.key = key;
    this.record = record;
    this.codec = (Codec<Object>) codec;
  }

  /** Computes the fingerprint before the call, which may mutate the record, and keeps it. */
  long captureFingerprint() {
    initialFingerprint = computeFingerprint();
    return initialFingerprint;
  }

  public boolean hasInitialFingerprint() {
    return initialFingerprint != null;
  }

  /** Returns a hash that a retry of the record repeats. It runs the record's codec. */
  public long computeFingerprint() {
    if (initialFingerprint != null) {
      return initialFingerprint;
    }
    Message message = toMessage();
    var encoder = new Encoder();
    Codecs.STRING.encode(stageName, encoder);
    Message.CODEC.encode(new Message(message.key(), message.value()), encoder);
    return UUID.nameUUIDFromBytes(encoder.toByteArray()).getLeastSignificantBits();
  }

  /** Returns the record as a dead letter holds it. */
  Message toMessage() {
    return record instanceof Message message
        ? message
        : new Message(key == null ? null : Bytes.encodeUtf8(key.toString()), encodeRecord());
  }

  /** The codec may be what failed, and the record must still be kept. */
  private Bytes encodeRecord() {
    try {
      return Bytes.wrap(codec.toByteArray(record));
    } catch (RuntimeException _) {
      return Bytes.encodeUtf8(record.toString());
    } catch (StackOverflowError _) {
      return Bytes.encodeUtf8(record.getClass().getName());
    }
  }

  @Override
  public String toString() {
    Object shownKey =
        key == null && record instanceof Message message && message.key() != null
            ? message.key().decodeUtf8()
            : key;
    return "stage '"
        + stageName
        + (shownKey == null ? "' without a key" : "' with key '%.200s'".formatted(shownKey));
  }
}
