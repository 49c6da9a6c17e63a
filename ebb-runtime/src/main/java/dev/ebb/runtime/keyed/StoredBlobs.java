package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.state.BlobState;
import java.util.Objects;

/** Byte arrays, each in one entry. */
public record StoredBlobs<M>(KeyedTable table, Codec<M> nameCodec) implements BlobState<M> {
  @Override
  public void put(M name, byte[] content) {
    select(name).putRaw(content, content.length);
    table.keys().getForm().onBlobWritten(table.table(), table.keys().getCurrent());
  }

  @Override
  public int read(M name, int offset, byte[] target, int length) {
    checkRange(offset, target, length);
    return table.history().readBlob(nameCodec, name, offset, target, length);
  }

  @Override
  public void preload(M name) {
    select(name).preload();
  }

  @Override
  public void remove(M name) {
    select(name).remove();
  }

  TaskState select(M name) {
    return table.select(0, nameCodec, name);
  }

  static void checkRange(int offset, byte[] target, int length) {
    Objects.checkFromIndexSize(0, length, target.length);
    if (offset < 0) {
      throw new IllegalArgumentException("offset must not be negative, but is " + offset);
    }
  }
}
