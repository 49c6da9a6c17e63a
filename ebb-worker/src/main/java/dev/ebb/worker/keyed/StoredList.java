package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.ListState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A list in chunks of 16 positions, so that few operations create or remove an entry. The key's own
 * entry holds the range of positions in use, and the last chunk until that is full.
 *
 * <p>A chunk is a sequence of cells. A cell is a length and the element, or a marker for a large
 * element, which has an entry of its own.
 */
record StoredList<V>(KeyedTable table, Codec<V> codec) implements ListState<V> {
  private static final int LARGE_ELEMENTS = 0;
  private static final int CHUNKS = 1;

  private static final int CHUNK_LENGTH = 16;
  private static final int MAX_CELL_BYTES = 96;
  private static final int LARGE_ELEMENT_MARKER = -1;

  private record Header(long start, long end, Bytes lastChunk) {
    int getSize() {
      return (int) (end - start);
    }
  }

  private interface CellVisitor {
    /** Receives null as the {@code content} of a large element. */
    void visitCell(long position, @Nullable Bytes content);
  }

  private static final Codec<Header> HEADER_CODEC = Codecs.ofRecord(Header.class);
  private static final Header EMPTY = new Header(0, 0, Bytes.EMPTY);

  @Override
  public void add(V element) {
    Header header = getHeader();
    Bytes cells = header.lastChunk;
    var chunk = new Encoder(cells.length() + 1 + MAX_CELL_BYTES);
    chunk.writeRaw(cells.array(), cells.offset(), cells.length());
    Encoder encoded = table.state().encodeValue(codec, element);
    if (encoded.getSize() <= MAX_CELL_BYTES) {
      chunk.writeByte(encoded.getSize());
      chunk.writeRaw(encoded.getArray(), 0, encoded.getSize());
    } else {
      chunk.writeByte(LARGE_ELEMENT_MARKER);
      selectLargeElement(header.end).putRaw(encoded.getArray(), encoded.getSize());
    }
    if ((header.end + 1) % CHUNK_LENGTH == 0) {
      selectChunk(header.end).putRaw(chunk.getArray(), chunk.getSize());
      chunk.clear();
    }
    setHeader(new Header(header.start, header.end + 1, chunk.asBytes()));
  }

  @Override
  public V get(int index) {
    Header header = getHeader();
    long position = header.start + Objects.checkIndex(index, header.getSize());
    return readRange(header, position, position + 1).getFirst();
  }

  @Override
  public V removeFirst() {
    Header header = getHeader();
    if (header.getSize() == 0) {
      throw new NoSuchElementException("the list is empty");
    }
    V first = readRange(header, header.start, header.start + 1).getFirst();
    removeBefore(header, header.start + 1);
    return first;
  }

  @Override
  public int size() {
    return getHeader().getSize();
  }

  @Override
  public List<V> getAll() {
    Header header = getHeader();
    return Collections.unmodifiableList(readRange(header, header.start, header.end));
  }

  @Override
  public void clear() {
    Header header = getHeader();
    removeBefore(header, header.end);
  }

  /** Hints at the current key's header. */
  void prefetch() {
    table.select().addPrefetch(0);
  }

  long getLastPosition() {
    return getHeader().end - 1;
  }

  /** Removes the element at {@code position} and all before it, if the list has that position. */
  void removeThrough(long position) {
    Header header = getHeader();
    if (position >= header.start && position < header.end) {
      removeBefore(header, position + 1);
    }
  }

  private List<V> readRange(Header header, long start, long end) {
    var elements = new ArrayList<V>((int) (end - start));
    visitCells(
        header,
        start,
        end,
        (position, content) ->
            elements.add(
                content == null
                    ? selectLargeElement(position).getExisting(codec)
                    : codec.decode(new Decoder(content))));
    return elements;
  }

  private void removeBefore(Header header, long newStart) {
    visitCells(
        header,
        header.start,
        newStart,
        (position, content) -> {
          if (content == null) {
            selectLargeElement(position).remove();
          }
          if ((position + 1) % CHUNK_LENGTH == 0) {
            selectChunk(position).remove();
          }
        });
    setHeader(new Header(newStart, header.end, header.lastChunk));
  }

  private void visitCells(Header header, long start, long end, CellVisitor visitor) {
    for (long position = start - start % CHUNK_LENGTH; position < end; ) {
      long chunkEnd = position + CHUNK_LENGTH;
      var cells =
          new Decoder(
              chunkEnd > header.end
                  ? header.lastChunk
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

  private Header getHeader() {
    return table.select().getOrDefault(HEADER_CODEC, EMPTY);
  }

  private void setHeader(Header header) {
    if (header.getSize() == 0) {
      table.select().remove();
    } else {
      table.select().put(HEADER_CODEC, header);
    }
  }

  private TaskState selectChunk(long position) {
    return table.select(CHUNKS, Codecs.LONG, position / CHUNK_LENGTH);
  }

  private TaskState selectLargeElement(long position) {
    return table.select(LARGE_ELEMENTS, Codecs.LONG, position);
  }
}
