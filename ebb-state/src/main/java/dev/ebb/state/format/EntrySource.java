package dev.ebb.state.format;

import java.io.IOException;

/** Entries in ascending order of {@link KeyOrder}. Of two with the same key, the newer is first. */
public interface EntrySource {
  /** Returns the number of entries, including repeated keys. */
  long getEntryCount();

  /** Moves to the next entry, and returns whether there is one. */
  boolean advance() throws IOException;

  long getHash();

  /** Returns the current entry, which is valid until the next {@link #advance}. */
  EntryCursor getEntry();
}
