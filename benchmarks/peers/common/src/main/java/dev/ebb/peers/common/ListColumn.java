package dev.ebb.peers.common;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.ListState;
import java.util.ArrayList;
import java.util.List;

/** A list that is one entry of the store, as the pipeline's lists are short. */
final class ListColumn<V> extends StateCache.Column<List<V>> implements ListState<V> {
  private final Codec<V> codec;

  ListColumn(StateCache cache, String name, Descriptor<V> descriptor) {
    super(cache, name);
    this.codec = descriptor.codec();
  }

  @Override
  public void add(V element) {
    markDirty();
    getCell().add(element);
  }

  @Override
  public V get(int index) {
    return getCell().get(index);
  }

  @Override
  public V removeFirst() {
    markDirty();
    return getCell().removeFirst();
  }

  @Override
  public int size() {
    return getCell().size();
  }

  @Override
  public List<V> getAll() {
    return List.copyOf(getCell());
  }

  @Override
  public void clear() {
    markDirty();
    getCell().clear();
  }

  @Override
  List<V> loadCell(StateCache.Row row) {
    byte[] bytes = readEntry(row, startStoreKey(row));
    var decoder = new Decoder(bytes == null ? Bytes.EMPTY : Bytes.wrap(bytes));
    var elements = new ArrayList<V>();
    while (decoder.getRemaining() > 0) {
      elements.add(codec.decode(decoder));
    }
    return elements;
  }

  @Override
  void flushCell(StateCache.Row row, List<V> elements) {
    var encoder = new Encoder();
    elements.forEach(element -> codec.encode(element, encoder));
    writeEntry(row, startStoreKey(row), encoder.toByteArray());
  }
}
