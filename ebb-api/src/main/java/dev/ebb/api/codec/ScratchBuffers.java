package dev.ebb.api.codec;

import java.util.ArrayList;
import java.util.List;

/**
 * The reused encoders and decoders of one task, whose content matters only during one step of its
 * work. Each reports when it gets a large array, so {@link #releaseLargeArrays} needs no list of
 * them all. One thread at a time may use an instance. Pipelines have no use for this class.
 */
public final class ScratchBuffers {
  /** A worker may have thousands of tasks, each with dozens of buffers. */
  public static final int MAX_RETAINED_BYTES = 4 << 10;

  private final List<Encoder> largeEncoders = new ArrayList<>();
  private final List<Decoder> largeDecoders = new ArrayList<>();

  public Encoder createEncoder() {
    var encoder = new Encoder();
    encoder.owner = this;
    return encoder;
  }

  public Decoder createDecoder() {
    return adoptDecoder(new Decoder(Bytes.EMPTY));
  }

  /** See {@link Decoder#createCopying}. */
  public Decoder createCopyingDecoder() {
    return adoptDecoder(Decoder.createCopying());
  }

  /** Empties each buffer that has had an array beyond {@link #MAX_RETAINED_BYTES}. */
  public void releaseLargeArrays() {
    while (!largeEncoders.isEmpty()) {
      Encoder encoder = largeEncoders.removeLast();
      encoder.releaseArray();
      encoder.owner = this;
    }
    while (!largeDecoders.isEmpty()) {
      Decoder decoder = largeDecoders.removeLast();
      decoder.reset(Bytes.EMPTY.array(), 0, 0);
      decoder.owner = this;
    }
  }

  void addLargeEncoder(Encoder encoder) {
    largeEncoders.add(encoder);
    encoder.owner = null;
  }

  void addLargeDecoder(Decoder decoder) {
    largeDecoders.add(decoder);
    decoder.owner = null;
  }

  private Decoder adoptDecoder(Decoder decoder) {
    decoder.owner = this;
    return decoder;
  }
}
