package dev.ebb.worker.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import java.util.function.UnaryOperator;

/**
 * Compresses log parts and frames, whose first byte must not be -1. The compressed form is that
 * marker, the original size, a zstd frame after its length, and padding.
 */
public final class Compression {
  /** A larger buffer is not kept for reuse. */
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private static final byte MARKER = -1;
  private static final int MIN_CONTENT_BYTES = 1024;

  /** From this entropy per byte, as in packed records, zstd costs more time than it saves. */
  private static final int DENSE_ENTROPY_BITS = 7;

  private static final int SAMPLE_COUNT = 256;

  /** Spreads the samples evenly, without a stride that records of one length could match. */
  private static final int GOLDEN_RATIO_FRACTION = 0x9E3779B9;

  /** Padding enforces this ratio, so that limits on logged bytes also bound a replay's heap. */
  private static final int MAX_RATIO = 3;

  private static final ThreadLocal<ZstdCompressCtx> COMPRESSORS =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1));

  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSORS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);
  private static final ThreadLocal<Encoder> BUFFERS = ThreadLocal.withInitial(Encoder::new);

  private Compression() {}

  /**
   * Returns a worker's compressor. Its result never shares the input's array. Within one machine,
   * copying a byte costs less than compressing it: see {@code journal/decisions/what-is-logged.md}.
   */
  public static UnaryOperator<Bytes> createCompressor(boolean isSingleMachine) {
    return isSingleMachine ? Compression::copyBytes : Compression::compress;
  }

  /** Returns the compressed form of {@code content}, or a copy if that would gain too little. */
  public static Bytes compress(Bytes content) {
    return content.length() < MIN_CONTENT_BYTES || isDense(content)
        ? copyBytes(content)
        : compressWithZstd(content);
  }

  /** Returns the bytes that a compressor turned into {@code payload}. */
  public static Bytes decompress(Bytes payload) {
    var decoder = new Decoder(payload);
    if (payload.length() == 0 || decoder.readByte() != MARKER) {
      return payload;
    }
    long sizeBytes = decoder.readVarLong();
    if (sizeBytes < 0 || sizeBytes > (long) MAX_RATIO * payload.length()) {
      throw new DecodingException(
          "a payload of " + payload.length() + " bytes claims to expand to " + sizeBytes);
    }
    try {
      return Bytes.wrap(
          DECOMPRESSORS.get().decompress(decoder.readBytes().toByteArray(), (int) sizeBytes));
    } catch (ZstdException e) {
      throw new DecodingException("a payload has malformed zstd data: " + e);
    }
  }

  /** Estimates the entropy of {@code content} from how often two sampled bytes are equal. */
  private static boolean isDense(Bytes content) {
    short[] counts = new short[1 << Byte.SIZE];
    int equalPairCount = 0;
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      long fraction = Integer.toUnsignedLong(index * GOLDEN_RATIO_FRACTION);
      int offset = content.offset() + (int) ((fraction * content.length()) >>> Integer.SIZE);
      equalPairCount += counts[Byte.toUnsignedInt(content.array()[offset])]++;
    }
    return equalPairCount << DENSE_ENTROPY_BITS < SAMPLE_COUNT * (SAMPLE_COUNT - 1) / 2;
  }

  private static Bytes compressWithZstd(Bytes content) {
    Encoder scratch = content.length() > MAX_RETAINED_BYTES ? new Encoder() : BUFFERS.get();
    scratch.clear();
    scratch.extend((int) Zstd.compressBound(content.length()));
    byte[] frame = scratch.getArray();
    int frameBytes =
        COMPRESSORS
            .get()
            .compressByteArray(
                frame, 0, frame.length, content.array(), content.offset(), content.length());
    int minBytes = Math.ceilDiv(content.length(), MAX_RATIO);
    var encoder = new Encoder(Math.max(frameBytes + 16, minBytes));
    encoder.writeByte(MARKER);
    encoder.writeVarLong(content.length());
    encoder.writeBytes(new Bytes(frame, 0, frameBytes));
    encoder.extend(Math.max(minBytes - encoder.getSize(), 0));
    return encoder.getSize() < content.length() ? encoder.asBytes() : copyBytes(content);
  }

  private static Bytes copyBytes(Bytes content) {
    return Bytes.wrap(content.toByteArray());
  }
}
