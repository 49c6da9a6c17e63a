package dev.ebb.connectors.sink;

import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkWriter;
import dev.ebb.api.sink.TransactionalSink;
import dev.ebb.connectors.common.TrialWriter;
import dev.ebb.connectors.common.UnknownFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** The other system, with a sink of each kind. A record's value is its partition and offset. */
final class FakeTarget {
  static final String CLUSTER_ID = "own";

  /** How a sink keeps a replaced writer out. A fencing one can lose offsets alone, as Kafka can. */
  enum Kind {
    FENCING,
    COMPARING,
    NONE
  }

  final List<String> values = new ArrayList<>();
  final List<Integer> writeSizes = new ArrayList<>();
  final Set<String> rejectedValues = new HashSet<>();

  /** A write with one of these fails, for a reason that all records may share. */
  final Set<String> failingValues = new HashSet<>();

  IOException readFailure;

  final Set<String> fencedWriterIds = new HashSet<>();
  final SequencedMap<String, TransactionalSink.Position> positions = new LinkedHashMap<>();

  /** Fails a call before or after its effect. */
  BooleanSupplier shouldFail = () -> false;

  int openWriterCount;

  /** The state before each commit. */
  private final List<Snapshot> history = new ArrayList<>();

  private record Snapshot(int valueCount, TransactionalSink.Position position) {}

  /** Loses up to {@code commitCount} of the latest commits, with their offsets. */
  void rollBack(int commitCount) {
    for (int index = 0; index < commitCount && !history.isEmpty(); index++) {
      Snapshot snapshot = history.removeLast();
      values.subList(snapshot.valueCount, values.size()).clear();
      positions.put(CLUSTER_ID, snapshot.position);
    }
  }

  /** Keeps the records of {@code partition}, and replaces or, for null, removes its offset. */
  void replaceOffset(int partition, Long offset) {
    var offsets = new HashMap<>(positions.get(CLUSTER_ID).offsets());
    offsets.compute(partition, (_, _) -> offset);
    positions.put(CLUSTER_ID, new TransactionalSink.Position(offsets, true));
  }

  Sink createSink(Kind kind) {
    return kind == Kind.NONE ? writerId -> openWriter(kind, writerId) : new AtomicSink(kind);
  }

  List<String> listValues(int partition) {
    return values.stream().filter(value -> value.startsWith(partition + ":")).toList();
  }

  private SinkWriter openWriter(Kind kind, String writerId) throws IOException {
    failAtRandom();
    openWriterCount++;
    return new TrialWriter() {
      @Override
      public void tryBatch(SinkBatch batch) throws RejectedRecordException, IOException {
        if (kind == Kind.NONE) {
          writeBatches(List.of(batch));
        } else {
          failAtRandom();
          checkValues(kind, List.of(batch.messages().getFirst().value().decodeUtf8()));
        }
      }

      @Override
      public void writeBatches(List<SinkBatch> batches)
          throws RejectedRecordException, IOException {
        failAtRandom();
        storeBatches(kind, writerId, batches);
        failAtRandom();
      }

      @Override
      public void close() {
        openWriterCount--;
      }
    };
  }

  private void storeBatches(Kind kind, String writerId, List<SinkBatch> batches)
      throws RejectedRecordException, IOException {
    var offsets =
        new HashMap<>(
            positions
                .getOrDefault(CLUSTER_ID, new TransactionalSink.Position(Map.of(), false))
                .offsets());
    var written = new ArrayList<String>();
    for (SinkBatch batch : batches) {
      long storedOffset =
          Objects.requireNonNullElse(offsets.put(batch.partition(), batch.endOffset()), 0L);
      if ((kind == Kind.FENCING && fencedWriterIds.contains(writerId))
          || (kind == Kind.COMPARING && storedOffset != batch.storedOffset())) {
        throw new IOException("the writer is replaced");
      }
      batch.messages().forEach(message -> written.add(message.value().decodeUtf8()));
    }
    checkValues(kind, written);
    history.add(new Snapshot(values.size(), positions.get(CLUSTER_ID)));
    values.addAll(written);
    positions.put(CLUSTER_ID, new TransactionalSink.Position(offsets, true));
  }

  private void checkValues(Kind kind, List<String> written)
      throws RejectedRecordException, IOException {
    writeSizes.add(written.size());
    if (!Collections.disjoint(written, rejectedValues)) {
      throw new RejectedRecordException("too large");
    }
    if (!Collections.disjoint(written, failingValues)) {
      if (kind != Kind.COMPARING) {
        throw new IOException("status 409");
      }
      throw new RejectedRecordException("status 409", new UnknownFailure(new IOException()));
    }
  }

  private void failAtRandom() throws IOException {
    if (shouldFail.getAsBoolean()) {
      throw new IOException("the connection is reset");
    }
  }

  private final class AtomicSink implements TransactionalSink {
    private final Kind kind;

    AtomicSink(Kind kind) {
      this.kind = kind;
    }

    @Override
    public SinkWriter openWriter(String writerId) throws IOException {
      return FakeTarget.this.openWriter(kind, writerId);
    }

    @Override
    public SequencedMap<String, Position> readPositions() throws IOException {
      failAtRandom();
      if (readFailure != null) {
        throw readFailure;
      }
      return new LinkedHashMap<>(positions);
    }

    @Override
    public void storeStartOffsets(Map<Integer, Long> offsets) {
      positions.putIfAbsent(CLUSTER_ID, new Position(offsets, false));
    }

    @Override
    public boolean losesOffsetsWithRecords() {
      return kind == Kind.COMPARING;
    }

    @Override
    public void fenceWriter(String writerId) throws IOException {
      failAtRandom();
      fencedWriterIds.add(writerId);
    }
  }
}
