package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import java.util.List;

/** A copy of a running task's cache, in chunks for {@link TaskStore#importChunk}. */
public interface StateExport extends AutoCloseable {
  /** Returns the runs beneath the exported entries, oldest first. All are in the object store. */
  List<RunFile> getRuns();

  /**
   * Returns the next entries: the recently used clean ones, the dirty ones, then those modified
   * since they were exported. The chunk is empty if nothing is left for now, and exceeds {@code
   * maxBytes} by at most one entry.
   */
  Bytes readChunk(int maxBytes);

  /** Returns an estimate of the bytes that {@link #readChunk} has yet to return. */
  long getRemainingBytes();

  /** Ends the export, so that the store spills and merges again. */
  @Override
  void close();
}
