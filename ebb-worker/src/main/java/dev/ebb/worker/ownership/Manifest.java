package dev.ebb.worker.ownership;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.RunFile;
import dev.ebb.worker.task.TaskSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32C;

/** A checkpoint: the task's snapshot, and the runs that held its store at the same moment. */
record Manifest(TaskSnapshot snapshot, List<RunFile> runs) {
  static final Manifest EMPTY = new Manifest(TaskSnapshot.EMPTY, List.of());

  private static final int FORMAT_VERSION = 2;
  private static final Codec<Manifest> CODEC = Codecs.ofRecord(Manifest.class);

  /** Returns the version, the manifest, and a CRC32C of both. */
  byte[] encode() {
    var encoder = new Encoder();
    encoder.writeInt(FORMAT_VERSION);
    CODEC.encode(this, encoder);
    encoder.writeInt(computeChecksum(encoder.getArray(), encoder.getSize()));
    return encoder.toByteArray();
  }

  static Manifest decode(byte[] content) throws IOException {
    int length = content.length - Integer.BYTES;
    if (length < Integer.BYTES
        || new Decoder(new Bytes(content, length, Integer.BYTES)).readInt()
            != computeChecksum(content, length)) {
      throw new IOException("the manifest does not match its checksum");
    }
    var decoder = new Decoder(new Bytes(content, 0, length));
    int version = decoder.readInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "the manifest has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return CODEC.decode(decoder);
  }

  private static int computeChecksum(byte[] content, int length) {
    var checksum = new CRC32C();
    checksum.update(content, 0, length);
    return (int) checksum.getValue();
  }
}
