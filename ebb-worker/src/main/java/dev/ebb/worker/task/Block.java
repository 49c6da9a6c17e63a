package dev.ebb.worker.task;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import java.util.List;

/**
 * The inputs that a task logs together and processes at one time. A task numbers its blocks from 0
 * across all its owners, so a replay recognizes repeats and gaps.
 *
 * @param checksums of earlier blocks that were processed since the last block was logged
 */
public record Block(long number, long timeMs, List<Input> inputs, List<Checksums> checksums) {
  private static final int FORMAT_VERSION = 2;
  private static final Codec<Block> CODEC = Codecs.ofRecord(Block.class);

  /** A checksum of each stage's outputs from one block. */
  public record Checksums(long blockNumber, int[] values) {}

  /** Returns the tag of the task's blocks in a log. */
  public static long getLogTag(TaskId task) {
    return ((long) task.shard() << Integer.SIZE) | task.chain();
  }

  public static Block decode(Bytes payload) {
    var decoder = new Decoder(payload);
    int version = decoder.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException(
          "log block has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return CODEC.decode(decoder);
  }

  Bytes encode() {
    var encoder = new Encoder(getSizeBytes() + 64 * (1 + checksums.size()));
    encoder.writeByte(FORMAT_VERSION);
    CODEC.encode(this, encoder);
    return encoder.asBytes();
  }

  long countRecords() {
    return inputs.stream().mapToLong(Input::recordCount).sum();
  }

  int getSizeBytes() {
    int sizeBytes = 0;
    for (Input input : inputs) {
      sizeBytes += getSizeBytes(input);
    }
    return sizeBytes;
  }

  /** Counts a header too, so that limits in bytes also bound the number of tiny inputs. */
  static int getSizeBytes(Input input) {
    return input.payload().length() + 64;
  }
}
