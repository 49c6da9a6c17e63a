package dev.ebb.testkit;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.runtime.operator.CombineBuffer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPInputStream;

/**
 * A task's state and outputs after a block of an earlier release. The engine of release 0.5.0,
 * which could run blocks as each earlier release did, has recorded them from these tests'
 * pipelines.
 */
record RecordedBlock(
    Map<Bytes, Bytes> entries,
    long expiryTime,
    List<String> tableNames,
    Map<String, SchemaHistory> schemas,
    List<CombineBuffer> buffers,
    Map<String, List<String>> textsByTopic,
    List<Message> deadLetters) {
  static final Codec<Map<String, RecordedBlock>> FILE_CODEC =
      Codecs.ofMap(Codecs.STRING, new RevisionCodec<>(RecordedBlock.class, Revision.V5));

  /** Returns the block with {@code name}, which consists of its test and the task's inputs. */
  static RecordedBlock load(String name) {
    try (InputStream input =
        new GZIPInputStream(RecordedBlock.class.getResourceAsStream("/recorded-blocks.bin.gz"))) {
      return Objects.requireNonNull(FILE_CODEC.fromByteArray(input.readAllBytes()).get(name), name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
