package dev.ebb.cluster.io;

import java.io.IOException;
import java.util.List;

/**
 * One flat directory of files. Calls block, and any thread may make them. A crash loses what was
 * not synced.
 */
public interface Disk {
  /** Opens {@code name} for reading and writing through the page cache, creating it if absent. */
  DiskFile open(String name) throws IOException;

  /**
   * Like {@link #open}, bypassing the page cache. Positions, lengths and buffer addresses must be
   * multiples of {@link DiskFile#ALIGNMENT}.
   */
  DiskFile openDirect(String name) throws IOException;

  List<String> listFiles() throws IOException;

  /** Renames atomically, replacing {@code newName}. */
  void rename(String oldName, String newName) throws IOException;

  /** Deletes {@code name} if it exists. An open file stays readable. */
  void delete(String name) throws IOException;

  /** Makes all earlier creations, renames and deletions durable. */
  void syncDirectory() throws IOException;

  long getUsableBytes() throws IOException;
}
