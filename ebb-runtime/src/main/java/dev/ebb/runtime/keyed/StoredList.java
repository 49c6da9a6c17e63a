package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.api.state.ListState;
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
 * element, which has an entry of its own.
 */
public record StoredList<V>(KeyedTable table, Codec<V> codec) implements ListState<V> {
  private static final int LARGE_ELEMENTS = 0;
  private static final int CHUNKS = 1;

  private static final int CHUNK_LENGTH = 16;
  private static final int MAX_CELL_BYTES = 96;
  private static final int LARGE_ELEMENT_MARKER = -1;

  private interface CellVisitor {
    /** Receives null as the {@code content} of a large element. */
    void visitCell(long position, @Nullable Bytes content);
  }

  @Override
  public void add(V element) {
    ListHeader header = getHeader();
    Bytes cells = header.lastChunk();
    var chunk = new Encoder(cells.length() + 1 + MAX_CELL_BYTES);
    chunk.writeRaw(cells.array(), cells.offset(), cells.length());
    Encoder encoded = table.state().encodeValue(codec, element);
    if (encoded.getSize() <= MAX_CELL_BYTES) {
      chunk.writeByte(encoded.getSize());
      chunk.writeRaw(encoded.getArray(), 0, encoded.getSize());
    } else {
      chunk.writeByte(LARGE_ELEMENT_MARKER);
      selectLargeElement(header.end()).putRaw(encoded.getArray(), encoded.getSize());
    }
    if ((header.end() + 1) % CHUNK_LENGTH == 0) {
      selectChunk(header.end()).putRaw(chunk.getArray(), chunk.getSize());
      chunk.clear();
    }
    setHeader(new ListHeader(header.start(), header.end() + 1, chunk.asBytes(), header.gaps()));
  }

  @Override
  public V get(int index) {
    ListHeader header = getHeader();
    return readElement(header, header.getPosition(Objects.checkIndex(index, header.getSize())));
  }

  @Override
  public V removeFirst() {
    ListHeader header = getHeader();
    if (header.getSize() == 0) {
      throw new NoSuchElementException("the list is empty");
    }
    V first = readElement(header, header.start());
    removeElement(header, header.start());
    return first;
  }

  @Override
  public int size() {
    return getHeader().getSize();
  }

  @Override
  public List<V> getAll() {
    ListHeader header = getHeader();
    var elements = new ArrayList<V>(header.getSize());
    try {
      visitElements(header, (position, content) -> elements.add(decodeCell(position, content)));
    } catch (StateUnavailableException e) {
      requestElements(e, header, header.start(), header.end());
      throw e;
    }
    return Collections.unmodifiableList(elements);
  }

  @Override
  public void clear() {
    ListHeader header = getHeader();
    try {
      visitElements(
          header,
          (position, content) -> {
            if (content == null) {
              selectLargeElement(position).remove();
            }
          });
    } catch (StateUnavailableException e) {
      table.requestEntries(
          e, CHUNKS, listFullChunks(header, header.start(), header.end()).toArray());
      throw e;
    }
    listFullChunks(header, header.start(), header.end())
        .forEach(chunk -> selectChunk(chunk * CHUNK_LENGTH).remove());
    table.select().remove();
  }

  /** Hints at the current key's header. */
  void prefetch() {
    table.select().addPrefetch(0);
  }

  /** Returns the position of the first element. */
  public long getStartPosition() {
    return getHeader().start();
  }

  /** Returns the position of the next added element. */
  public long getEndPosition() {
    return getHeader().end();
  }

  /** Removes the element at {@code position}, if there is one. */
  void removeAt(long position) {
    ListHeader header = getHeader();
    if (!header.hasElement(position, position + 1)) {
      return;
    }
    // Earlier revisions also removed all elements before it.
    while (ReplayRules.LIST_PREFIX_EXPIRY.isActive() && header.start() < position) {
      header = removeElement(header, header.start());
    }
    removeElement(header, position);
  }

  private V readElement(ListHeader header, long position) {
    table.countElementRead();
    var elements = new ArrayList<V>(1);
    try {
      visitCells(
          header,
          position,
          position + 1,
          (_, content) -> elements.add(decodeCell(position, content)));
    } catch (StateUnavailableException e) {
      long window = table.getReadWindow();
      requestElements(e, header, position - window, position + window);
      throw e;
    }
    return elements.getFirst();
  }

  private V decodeCell(long position, @Nullable Bytes content) {
    return content == null
        ? selectLargeElement(position).getExisting(codec)
        : codec.decode(new Decoder(content));
  }

  private ListHeader removeElement(ListHeader header, long position) {
    visitCells(
        header,
        position,
        position + 1,
        (_, content) -> {
          if (content == null) {
            selectLargeElement(position).remove();
          }
        });
    ListHeader remainder = header.removeElement(position);
    long chunkStart = position - position % CHUNK_LENGTH;
    long chunkEnd = chunkStart + CHUNK_LENGTH;
    if (chunkEnd <= header.end() && !remainder.hasElement(chunkStart, chunkEnd)) {
      selectChunk(position).remove();
    }
    setHeader(remainder);
    return remainder;
  }

  /** Requests the chunks of a range, or its large elements once the chunks are there. */
  private void requestElements(
      StateUnavailableException miss, ListHeader header, long start, long end) {
    if (start == end) {
      return;
    }
    LongStream.Builder largePositions = LongStream.builder();
    try {
      for (ListHeader.Range range : header.listElementRanges(start, end)) {
        visitCells(
            header,
            range.start(),
            range.end(),
            (position, content) -> {
              if (content == null) {
                largePositions.add(position);
              }
            });
      }
    } catch (StateUnavailableException _) {
      table.requestEntries(miss, CHUNKS, listFullChunks(header, start, end).toArray());
      return;
    }
    table.requestEntries(miss, LARGE_ELEMENTS, largePositions.build().toArray());
  }

  /** Returns the numbers of the chunks that have an entry, and an element in the given range. */
  private static LongStream listFullChunks(ListHeader header, long start, long end) {
    return header.listElementRanges(start, end).stream()
        .flatMapToLong(
            range ->
                LongStream.range(
                    range.start() / CHUNK_LENGTH,
                    Math.min(
                        Math.ceilDiv(range.end(), CHUNK_LENGTH), header.end() / CHUNK_LENGTH)));
  }

  private void visitElements(ListHeader header, CellVisitor visitor) {
    for (ListHeader.Range range : header.listElementRanges(header.start(), header.end())) {
      visitCells(header, range.start(), range.end(), visitor);
    }
  }

  private void visitCells(ListHeader header, long start, long end, CellVisitor visitor) {
    for (long position = start - start % CHUNK_LENGTH; position < end; ) {
      long chunkEnd = position + CHUNK_LENGTH;
      var cells =
          new Decoder(
              chunkEnd > header.end()
                  ? header.lastChunk()
                  : Bytes.wrap(
                      Objects.requireNonNull(
                          table
                              .selectAndRecord(CHUNKS, Codecs.LONG, position / CHUNK_LENGTH, 0)
                              .getRaw())));
      for (; position < Math.min(chunkEnd, end); position++) {
        int length = cells.readByte();
        Bytes content = length == LARGE_ELEMENT_MARKER ? null : cells.readRaw(length);
        if (position >= start) {
          visitor.visitCell(position, content);
        }
      }
    }
  }

  private ListHeader getHeader() {
    return table.select().getOrDefault(ListHeader.CODEC, ListHeader.EMPTY);
  }

  private void setHeader(ListHeader header) {
    if (header.getSize() == 0) {
      table.select().remove();
    } else {
      table.select().put(ListHeader.CODEC, header);
    }
  }

  private TaskState selectChunk(long position) {
    return table.select(CHUNKS, Codecs.LONG, position / CHUNK_LENGTH);
  }

  private TaskState selectLargeElement(long position) {
    return table.select(LARGE_ELEMENTS, Codecs.LONG, position);
  }
}
