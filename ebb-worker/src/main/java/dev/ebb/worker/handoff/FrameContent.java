package dev.ebb.worker.handoff;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.worker.format.Compression;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.SliceCodec;
import java.util.List;

/** The slices of a frame. */
sealed interface FrameContent {
  /** Returns the unvalidated slices, given the frame's send time on the receiver's clock. */
  List<Input.Slice> readSlices(long sendTimeMs);

  /** The form within one machine, where copying a byte costs less than packing it. */
  record Plain(List<Input.Slice> slices) implements FrameContent {
    @Override
    public List<Input.Slice> readSlices(long sendTimeMs) {
      return slices;
    }
  }

  /** The form between machines. */
  record Packed(Bytes content) implements FrameContent {
    static Packed packSlices(List<Input.Slice> slices, long sendTimeMs, int payloadBytes) {
      var encoder = new Encoder(payloadBytes + 64);
      SliceCodec.encodeSlices(slices, sendTimeMs, encoder);
      return new Packed(Compression.compress(encoder.asBytes()));
    }

    @Override
    public List<Input.Slice> readSlices(long sendTimeMs) {
      return SliceCodec.decodeSlices(new Decoder(Compression.decompress(content)), sendTimeMs);
    }
  }
}
