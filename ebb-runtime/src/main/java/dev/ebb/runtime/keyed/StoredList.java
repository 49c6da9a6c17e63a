package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.ListState;
import dev.ebb.runtime.keyed.ListHeader.Run;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A list in chunks of 16 positions, so that few operations create or remove an entry. The key's own
 * entry holds its {@link ListHeader}.
 *
 * <p>A chunk is a sequence of cells. A cell is a length and the element, or a marker for a large
 * element, which has an entry of its own. In an expiring table, each entry and each cell starts
 * with a deadline, and a read skips the start of each run that has expired.
 */
public final class StoredList<V> implements ListState<V>, Prefetchable {
  private static final int LARGE_ELEMENTS = 0;
  private static final int CHUNKS = 1;

  private static final int CHUNK_LENGTH = 16;
  private static final int MAX_CELL_BYTES = 96;
  private static final int LARGE_ELEMENT_MARKER = -1;

  private interface CellVisitor {
    /** Receives null as the {@code content} of a large element. It is valid during the call. */
    void visitCell(long position, long deadlineMs, @Nullable Bytes content);
  }

  private final KeyedTable table;
  private final Codec<V> codec;
  private final Codec<V> entryCodec;
  private final Codec<ListHeader> headerCodec;

  /** Null unless the table is an expiring one. */
  private final @Nullable Ttl ttl;

  private final int deadlineBytes;
  private final Encoder chunk = new Encoder();
  private final Decoder decoder = Decoder.createCopying();

  public StoredList(KeyedTable table, Codec<V> codec, @Nullable Ttl ttl) {
    this.table = table;
    this.codec = codec;
    this.ttl = ttl;
    entryCodec = ttl == null ? codec : Deadlines.reserveDeadline(codec);
    headerCodec = ttl == null ? ListHeader.PERMANENT_CODEC : ListHeader.EXPIRING_CODEC;
    deadlineBytes = ttl == null ? 0 : Deadlines.BYTES;
  }

  @Override
  public void add(V element) {
    ListHeader header = readHeader(/* isExact= */ false);
    long position = header.end();
    long deadlineMs = ttl == null ? Deadlines.NEVER : ttl.createDeadline(Deadlines.NEVER);
    boolean fillsChunk = (position + 1) % CHUNK_LENGTH == 0;
    if (fillsChunk) {
      header = skipExpiredElements(header, /* isExact= */ true); // It shortens later searches.
    }
    chunk.clear();
    chunk.extend(deadlineBytes);
    StateExpiry.REMAINING_BYTES.encode(header.lastChunk(), chunk);
    appendCell(position, deadlineMs, element);
    header = header.addElement(deadlineMs, fillsChunk ? Bytes.EMPTY : getChunkCells());
    if (fillsChunk) {
      writeChunk(header, position / CHUNK_LENGTH);
    }
    writeHeader(header);
  }

  @Override
  public V get(int index) {
    ListHeader header = readHeader();
    return readElement(header, header.getPosition(Objects.checkIndex(index, header.getSize())));
  }

  @Override
  public V removeFirst() {
    ListHeader header = readHeader();
    if (header.isEmpty()) {
      throw new NoSuchElementException("the list is empty");
    }
    V first = readElement(header, header.getStart());
    removeElement(header, header.getStart());
    return first;
  }

  @Override
  public int size() {
    return readHeader().getSize();
  }

  @Override
  public List<V> getAll() {
    ListHeader header = readHeader();
    var elements = new ArrayList<V>(header.getSize());
    try {
      visitElements(header, (position, _, content) -> elements.add(decodeCell(position, content)));
    } catch (StateUnavailableException e) {
      requestElements(e, header, 0, header.end());
      throw e;
    }
    return Collections.unmodifiableList(elements);
  }

  @Override
  public void clear() {
    ListHeader header = readHeader();
    try {
      visitElements(header, (position, _, content) -> removeIfLarge(position, content));
    } catch (StateUnavailableException e) {
      table.requestEntries(e, CHUNKS, listFullChunks(header, 0, header.end()).toArray());
      throw e;
    }
    listFullChunks(header, 0, header.end()).forEach(number -> selectChunk(number).remove());
    table.select().remove();
  }

  @Override
  public void prefetch() {
    table.prefetchOwnEntry();
  }

  /** Returns the position of the first element. */
  public long getStartPosition() {
    return readHeader().getStart();
  }

  /** Returns the position of the next added element. */
  public long getEndPosition() {
    return readHeader().end();
  }

  /** Removes the element at {@code position}, if there is one. */
  public void removeAt(long position) {
    ListHeader header = readHeader();
    if (!header.hasElement(position, position + 1)) {
      return;
    }
    removeElement(header, position);
  }

  private void appendCell(long position, long deadlineMs, V element) {
    Encoder encoded = table.state().encodeValue(entryCodec, element);
    if (ttl != null) {
      Deadlines.appendDeadline(deadlineMs, chunk);
      Deadlines.setDeadline(encoded, deadlineMs);
    }
    int length = encoded.getSize() - deadlineBytes;
    if (length <= MAX_CELL_BYTES) {
      chunk.writeByte(length);
      chunk.writeRaw(encoded.getArray(), deadlineBytes, length);
    } else {
      chunk.writeByte(LARGE_ELEMENT_MARKER);
      selectLargeElement(position).putRaw(encoded.getArray(), encoded.getSize());
    }
  }

  private V readElement(ListHeader header, long position) {
    table.countElementRead();
    var elements = new ArrayList<V>(1);
    try {
      visitCells(
          header,
          position,
          position + 1,
          (_, _, content) -> elements.add(decodeCell(position, content)));
    } catch (StateUnavailableException e) {
      long window = table.getReadWindow();
      requestElements(e, header, position - window, position + window);
      throw e;
    }
    return elements.getFirst();
  }

  private V decodeCell(long position, @Nullable Bytes content) {
    if (content == null) {
      return selectLargeElement(position).getExisting(entryCodec);
    }
    decoder.reset(content.array(), content.offset(), content.length());
    return codec.decode(decoder);
  }

  private ListHeader removeElement(ListHeader header, long position) {
    visitCells(header, position, position + 1, (_, _, content) -> removeIfLarge(position, content));
    ListHeader remainder = header.removeElement(position);
    long number = position / CHUNK_LENGTH;
    boolean changesDeadline =
        remainder.runs().size() < header.runs().size()
            || !remainder.hasElement(number * CHUNK_LENGTH, (number + 1) * CHUNK_LENGTH);
    if (isFullChunk(header, number) && changesDeadline) {
      writeChunk(remainder, number);
    }
    writeHeader(remainder);
    return remainder;
  }

  private void removeIfLarge(long position, @Nullable Bytes content) {
    if (content == null) {
      selectLargeElement(position).remove();
    }
  }

  /** Requests the chunks of a range, or its large elements once the chunks are there. */
  private void requestElements(
      StateUnavailableException miss, ListHeader header, long start, long end) {
    if (start == end) {
      return;
    }
    LongStream.Builder largePositions = LongStream.builder();
    try {
      visitElements(
          header.withRuns(header.listRuns(start, end)),
          (position, _, content) -> {
            if (content == null) {
              largePositions.add(position);
            }
          });
    } catch (StateUnavailableException _) {
      table.requestEntries(miss, CHUNKS, listFullChunks(header, start, end).toArray());
      return;
    }
    table.requestEntries(miss, LARGE_ELEMENTS, largePositions.build().toArray());
  }

  /** Returns the numbers of the chunks that have an entry, and an element in the given range. */
  private static LongStream listFullChunks(ListHeader header, long start, long end) {
    return header.listRuns(start, end).stream()
        .flatMapToLong(
            run ->
                LongStream.range(
                    run.start() / CHUNK_LENGTH,
                    Math.min(Math.ceilDiv(run.end(), CHUNK_LENGTH), header.end() / CHUNK_LENGTH)));
  }

  private void visitElements(ListHeader header, CellVisitor visitor) {
    for (Run run : header.runs()) {
      visitCells(header, run.start(), run.end(), visitor);
    }
  }

  private void visitCells(ListHeader header, long start, long end, CellVisitor visitor) {
    for (long number = start / CHUNK_LENGTH; number * CHUNK_LENGTH < end; number++) {
      Bytes cells = Objects.requireNonNull(findCells(header, number), "a list's chunk is absent");
      visitChunk(cells, number, start, end, visitor);
    }
  }

  private void visitChunk(Bytes cells, long number, long start, long end, CellVisitor visitor) {
    byte[] array = cells.array();
    int offset = cells.offset();
    long limit = Math.min((number + 1) * CHUNK_LENGTH, end);
    for (long position = number * CHUNK_LENGTH; position < limit; position++) {
      int length = array[offset + deadlineBytes];
      int contentOffset = offset + deadlineBytes + 1;
      if (position >= start) {
        visitor.visitCell(
            position,
            ttl == null ? Deadlines.NEVER : Deadlines.readDeadline(array, offset),
            length == LARGE_ELEMENT_MARKER ? null : new Bytes(array, contentOffset, length));
      }
      offset = contentOffset + Math.max(length, 0);
    }
  }

  /** Returns null if the store has dropped the chunk. A full one is read into {@link #chunk}. */
  private @Nullable Bytes findCells(ListHeader header, long number) {
    if (!isFullChunk(header, number)) {
      return header.lastChunk();
    }
    return table.selectAndRecord(CHUNKS, Codecs.LONG, number, 0).readInto(chunk)
        ? getChunkCells()
        : null;
  }

  private static boolean isFullChunk(ListHeader header, long number) {
    return (number + 1) * CHUNK_LENGTH <= header.end();
  }

  /** Stores {@link #chunk}, or removes it if none of its elements is left. */
  private void writeChunk(ListHeader header, long number) {
    if (!header.hasElement(number * CHUNK_LENGTH, (number + 1) * CHUNK_LENGTH)) {
      selectChunk(number).remove();
      return;
    }
    if (ttl != null) {
      long[] latestMs = {0};
      for (Run run : header.runs()) {
        visitChunk(
            getChunkCells(),
            number,
            run.start(),
            run.end(),
            (_, deadlineMs, _) -> latestMs[0] = Math.max(latestMs[0], deadlineMs));
      }
      Deadlines.setDeadline(chunk, latestMs[0]);
    }
    selectChunk(number).putRaw(chunk.getArray(), chunk.getSize());
  }

  private Bytes getChunkCells() {
    return new Bytes(chunk.getArray(), deadlineBytes, chunk.getSize() - deadlineBytes);
  }

  private ListHeader readHeader() {
    return readHeader(/* isExact= */ true);
  }

  private ListHeader readHeader(boolean isExact) {
    return skipExpiredElements(table.select().getOrDefault(headerCodec, ListHeader.EMPTY), isExact);
  }

  /** Unless {@code isExact}, it reads no chunk, and skips only the runs that have fully expired. */
  private ListHeader skipExpiredElements(ListHeader header, boolean isExact) {
    if (ttl == null) {
      return header;
    }
    long nowMs = ttl.getNowMs();
    var runs = new ArrayList<Run>(header.runs().size());
    for (Run run : header.runs()) {
      if (run.lastDeadlineMs() > nowMs) {
        runs.add(isExact && run.firstDeadlineMs() <= nowMs ? trimRun(header, run, nowMs) : run);
      }
    }
    return header.withRuns(runs);
  }

  /** Searches the first element that has not expired, which is mostly in the first two chunks. */
  private Run trimRun(ListHeader header, Run run, long nowMs) {
    long firstNumber = run.start() / CHUNK_LENGTH;
    long low = firstNumber;
    long high = (run.end() - 1) / CHUNK_LENGTH;
    while (low <= high) {
      long probe = low - firstNumber < 2 ? low : (low + high) >>> 1;
      Run trimmed = findRunInChunk(header, run, probe, nowMs);
      if (trimmed == null) {
        low = probe + 1;
      } else if (probe == low || trimmed.start() % CHUNK_LENGTH != 0) {
        return trimmed;
      } else {
        high = probe;
      }
    }
    throw new IllegalStateException("a list lacks the chunk of an element that has not expired");
  }

  /** Returns the part of {@code run} from its first element in a chunk that has not expired. */
  private @Nullable Run findRunInChunk(ListHeader header, Run run, long number, long nowMs) {
    Bytes cells = findCells(header, number);
    @Nullable Run[] found = new Run[1];
    if (cells != null) {
      visitChunk(
          cells,
          number,
          run.start(),
          run.end(),
          (position, deadlineMs, _) -> {
            if (found[0] == null && deadlineMs > nowMs) {
              found[0] = new Run(position, run.end(), deadlineMs, run.lastDeadlineMs());
            }
          });
    }
    return found[0];
  }

  private void writeHeader(ListHeader header) {
    if (header.isEmpty()) {
      table.select().remove();
    } else {
      table.select().put(headerCodec, header);
    }
  }

  private TaskState selectChunk(long number) {
    return table.select(CHUNKS, Codecs.LONG, number);
  }

  private TaskState selectLargeElement(long position) {
    return table.select(LARGE_ELEMENTS, Codecs.LONG, position);
  }
}
