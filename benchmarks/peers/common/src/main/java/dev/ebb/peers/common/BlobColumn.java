package dev.ebb.peers.common;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.BlobState;
import org.jspecify.annotations.Nullable;

/** Blobs that are written through. The cell is the one that the key read last: its current leg. */
final class BlobColumn<M> extends StateCache.Column<BlobColumn.Cell> implements BlobState<M> {
  record Cell(@Nullable Object name, byte @Nullable [] content) {}

  private static final Cell EMPTY = new Cell(null, null);

  private final Codec<M> nameCodec;

  BlobColumn(StateCache cache, String name, Descriptor<M> descriptor) {
    super(cache, name);
    this.nameCodec = descriptor.nameCodec();
  }

  @Override
  public void put(M name, byte[] content) {
    setContent(name, content);
  }

  @Override
  public int read(M name, int offset, byte[] target, int length) {
    Cell cell = getCell();
    if (!name.equals(cell.name())) {
      cell = new Cell(name, readEntry(getRow(), encodeStoreKey(name)));
      setCell(cell);
    }
    byte[] content = cell.content();
    if (content == null) {
      return -1;
    }
    if (offset < content.length) {
      System.arraycopy(content, offset, target, 0, Math.min(length, content.length - offset));
    }
    return content.length;
  }

  @Override
  public void remove(M name) {
    setContent(name, null);
  }

  @Override
  Cell loadCell(StateCache.Row row) {
    return EMPTY;
  }

  @Override
  void flushCell(StateCache.Row row, Cell cell) {
    throw new IllegalStateException("a blob is never dirty");
  }

  private void setContent(M name, byte @Nullable [] content) {
    writeEntry(getRow(), encodeStoreKey(name), content);
    if (name.equals(getCell().name())) {
      setCell(new Cell(name, content));
    }
  }

  private Encoder encodeStoreKey(M name) {
    Encoder storeKey = startStoreKey(getRow());
    nameCodec.encode(name, storeKey);
    return storeKey;
  }
}
