package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.ObjectRange;
import java.io.IOException;
import java.util.List;

/** A copy of a running task's cache, in chunks for {@link TaskStore#importChunk}. */
public interface StateExport extends AutoCloseable {
  /** Returns the runs beneath the exported entries, oldest first. All are in the object store. */
  List<RunFile> getRuns();

  /** See {@link TaskStore#adoptWorkingSet}. */
  List<ObjectRange> getWorkingSet();

  /**
   * Leaves the entries of the stored working set out of the chunks, and returns their directory for
   * {@link TaskStore#importWorkingSet}. Call it before the next checkpoint.
   */
  Bytes omitWorkingSet();

  /**
   * Returns the next entries: the recently used clean ones, the dirty ones, then those modified or
   * loaded meanwhile. The chunk exceeds {@code maxBytes} by at most one entry. It is empty if no
   * bytes remain, or while a spill is being written.
   *
   * @throws IOException if a spilled run is unreadable, after which the caller must close the
   *     export
   */
  Bytes readChunk(int maxBytes) throws IOException;

  /** Returns an estimate of the bytes that {@link #readChunk} has yet to return. */
  long getRemainingBytes();

  /** Makes the store unwritable while more than {@code byteCount} bytes remain. */
  void limitRemainingBytes(long byteCount);

  /** Ends the export, so that the store merges again. */
  @Override
  void close();
}
