package dev.ebb.backup;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.worker.output.OutputPartition;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Merges sequences of output records by the time of their writing, and keeps the order of each.
 * They wait in files, since the indexes of all old shards need not fit on the heap together.
 */
final class RecordMerger implements AutoCloseable {
  private static final Codec<MovedRecord> CODEC = Codecs.ofRecord(MovedRecord.class);
  private static final int END_MARKER = -1;

  record MovedRecord(int newShard, OutputPartition.StoredRecord record) {}

  private record Head(int inputIndex, MovedRecord moved) {}

  private final Path directory;
  private final List<DataInputStream> inputs = new ArrayList<>();
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(
          Comparator.comparingLong((Head head) -> head.moved.record.blockTimeMs())
              .thenComparingInt(Head::inputIndex));

  RecordMerger(Path directory) {
    this.directory = directory;
  }

  /** Adds the records that {@code exporter} passes to its argument, as one sequence. */
  void addSequence(Consumer<Consumer<MovedRecord>> exporter) throws IOException {
    Path file = Files.createTempFile(directory, "", ".records");
    try (var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      exporter.accept(moved -> writeRecord(moved, output));
      output.writeInt(END_MARKER);
    }
    inputs.add(
        new DataInputStream(
            new BufferedInputStream(
                Files.newInputStream(file, StandardOpenOption.DELETE_ON_CLOSE))));
    readHead(inputs.size() - 1);
  }

  /** Passes the records of all sequences to {@code consumer}, oldest first. */
  void takeRecords(Consumer<MovedRecord> consumer) throws IOException {
    while (!heads.isEmpty()) {
      Head head = heads.remove();
      consumer.accept(head.moved);
      readHead(head.inputIndex);
    }
  }

  @Override
  public void close() throws IOException {
    for (DataInputStream input : inputs) {
      input.close();
    }
  }

  private void readHead(int inputIndex) throws IOException {
    DataInputStream input = inputs.get(inputIndex);
    int length = input.readInt();
    if (length != END_MARKER) {
      heads.add(new Head(inputIndex, CODEC.fromByteArray(input.readNBytes(length))));
    }
  }

  private static void writeRecord(MovedRecord moved, DataOutputStream output) {
    byte[] encoded = CODEC.toByteArray(moved);
    try {
      output.writeInt(encoded.length);
      output.write(encoded);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
