package dev.ebb.worker.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Network;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes the slices of a frame or a block: their count, all headers, and then all payloads. A
 * slice may hold a single record, so a header has only what differs from the previous one.
 */
public final class SliceCodec {
  private static final int HAS_SOURCE = 1;
  private static final int HAS_TARGET = 2;
  private static final int HAS_VERSION = 4;
  private static final int HAS_ORIGIN_TIME = 8;

  private SliceCodec() {}

  /** Appends {@code slices}. Their origin times are short if they are near {@code baseTimeMs}. */
  public static void encodeSlices(List<Input.Slice> slices, long baseTimeMs, Encoder encoder) {
    encoder.writeSignedVarLong(slices.size()); // An even first byte, as Compression requires.
    Input.Slice previous = createBase(baseTimeMs);
    for (Input.Slice slice : slices) {
      encodeHeader(slice, previous, encoder);
      encoder.writeVarLong(slice.payload().length());
      previous = slice;
    }
    for (Input.Slice slice : slices) {
      Bytes payload = slice.payload();
      encoder.writeRaw(payload.array(), payload.offset(), payload.length());
    }
  }

  /** Reads what {@link #encodeSlices} wrote. The payloads are views of the decoder's input. */
  public static List<Input.Slice> decodeSlices(Decoder decoder, long baseTimeMs) {
    long count = decoder.readSignedVarLong();
    if (count < 0 || count > Math.min(decoder.getRemaining(), Network.MAX_MESSAGE_ELEMENTS)) {
      throw new DecodingException(count + " slices exceed their input or the limit");
    }
    var slices = new ArrayList<Input.Slice>((int) count);
    int[] lengths = new int[(int) count];
    Input.Slice previous = createBase(baseTimeMs);
    for (int index = 0; index < lengths.length; index++) {
      previous = decodeHeader(decoder, previous);
      slices.add(previous);
      lengths[index] = decoder.readLength();
    }
    for (int index = 0; index < lengths.length; index++) {
      slices.set(index, addPayload(slices.get(index), decoder.readRaw(lengths[index])));
    }
    return slices;
  }

  private static Input.Slice createBase(long timeMs) {
    var task = new TaskId(0, 0);
    return new Input.Slice(task, task, 0, 1, 0, timeMs, Bytes.EMPTY);
  }

  private static void encodeHeader(Input.Slice slice, Input.Slice previous, Encoder encoder) {
    int flags =
        (slice.source().equals(previous.source()) ? 0 : HAS_SOURCE)
            | (slice.target().equals(previous.target()) ? 0 : HAS_TARGET)
            | (slice.version() == previous.version() ? 0 : HAS_VERSION)
            | (slice.originTimeMs() == previous.originTimeMs() ? 0 : HAS_ORIGIN_TIME);
    encoder.writeByte(flags);
    if ((flags & HAS_SOURCE) != 0) {
      encodeTask(slice.source(), encoder);
    }
    if ((flags & HAS_TARGET) != 0) {
      encodeTask(slice.target(), encoder);
    }
    if ((flags & HAS_VERSION) != 0) {
      encoder.writeVarLong(slice.version());
    }
    if ((flags & HAS_ORIGIN_TIME) != 0) {
      encoder.writeSignedVarLong(slice.originTimeMs() - previous.originTimeMs());
    }
    encoder.writeSignedVarLong(slice.sequence() - previous.sequence());
  }

  private static Input.Slice decodeHeader(Decoder decoder, Input.Slice previous) {
    int flags = decoder.readByte();
    TaskId source = (flags & HAS_SOURCE) == 0 ? previous.source() : decodeTask(decoder);
    TaskId target = (flags & HAS_TARGET) == 0 ? previous.target() : decodeTask(decoder);
    int version = (flags & HAS_VERSION) == 0 ? previous.version() : (int) decoder.readVarLong();
    long originTimeMs =
        previous.originTimeMs()
            + ((flags & HAS_ORIGIN_TIME) == 0 ? 0 : decoder.readSignedVarLong());
    long sequence = previous.sequence() + decoder.readSignedVarLong();
    return new Input.Slice(source, target, sequence, version, 0, originTimeMs, Bytes.EMPTY);
  }

  private static Input.Slice addPayload(Input.Slice header, Bytes payload) {
    int recordCount = 0;
    for (var records = new Decoder(payload); records.getRemaining() > 0; recordCount++) {
      records.readBytes();
    }
    return new Input.Slice(
        header.source(),
        header.target(),
        header.sequence(),
        header.version(),
        recordCount,
        header.originTimeMs(),
        payload);
  }

  private static void encodeTask(TaskId task, Encoder encoder) {
    encoder.writeVarLong(task.chain());
    encoder.writeVarLong(task.shard());
  }

  private static TaskId decodeTask(Decoder decoder) {
    return new TaskId((int) decoder.readVarLong(), (int) decoder.readVarLong());
  }
}
