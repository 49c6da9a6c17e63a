package dev.ebb.backup;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.EntryResharder;
import dev.ebb.worker.output.OutputPartition;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;

/** One temporary file for each new shard of a chain, with what the old shards have for it. */
final class SpillFiles implements EntryResharder.Output {
  private static final int TOTAL_BUFFER_BYTES = 32 << 20;
  private static final Codec<Item> CODEC = Codecs.ofSealed(Item.class);

  sealed interface Item {}

  record Entry(Bytes key, Bytes value) implements Item {}

  record Wakeup(String queueName, long dueTimeMs, Bytes content) implements Item {}

  record OutputRecord(String topic, OutputPartition.StoredRecord record) implements Item {}

  private final Path directory;
  private final List<Encoder> buffers;

  SpillFiles(Path directory, int shardCount) {
    this.directory = directory;
    buffers = IntStream.range(0, shardCount).mapToObj(_ -> new Encoder()).toList();
  }

  Path getDirectory() {
    return directory;
  }

  @Override
  public void addEntry(int shard, Bytes key, Bytes value) {
    addItem(shard, new Entry(key, value));
  }

  @Override
  public void addWakeup(int shard, String queueName, long dueTimeMs, Bytes wakeup) {
    addItem(shard, new Wakeup(queueName, dueTimeMs, wakeup));
  }

  void addItem(int shard, Item item) {
    Encoder buffer = buffers.get(shard);
    CODEC.encode(item, buffer);
    if (buffer.getSize() >= TOTAL_BUFFER_BYTES / buffers.size()) {
      try {
        flushBuffer(shard);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * Passes the items of {@code shard} to {@code action} in the order of adding, and deletes them.
   */
  void takeItems(int shard, Transfers.Action<Item> action) throws IOException {
    flushBuffer(shard);
    try (var input =
        new DataInputStream(
            Files.newInputStream(getFile(shard), StandardOpenOption.DELETE_ON_CLOSE))) {
      while (input.available() > 0) {
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        for (var decoder = new Decoder(Bytes.wrap(frame)); decoder.getRemaining() > 0; ) {
          action.run(CODEC.decode(decoder));
        }
      }
    }
  }

  private void flushBuffer(int shard) throws IOException {
    Encoder buffer = buffers.get(shard);
    try (var output =
        new DataOutputStream(
            Files.newOutputStream(
                getFile(shard), StandardOpenOption.CREATE, StandardOpenOption.APPEND))) {
      output.writeInt(buffer.getSize());
      output.write(buffer.getArray(), 0, buffer.getSize());
    }
    buffer.clear();
  }

  private Path getFile(int shard) {
    return directory.resolve(shard + ".spill");
  }
}
