package dev.ebb.api.state;

import dev.ebb.api.codec.Codec;
import java.util.List;

/** A list for each key. Elements are stored separately, so an operation's cost ignores the size. */
public interface ListState<V> {
  /** Declares a list. */
  record Descriptor<V>(String name, Codec<V> codec) {}

  void add(V element);

  V get(int index);

  V removeFirst();

  int size();

  /** Returns a copy of the elements. */
  List<V> getAll();

  void clear();
}
