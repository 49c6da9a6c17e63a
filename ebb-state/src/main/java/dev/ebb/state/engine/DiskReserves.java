package dev.ebb.state.engine;

/**
 * The usable disk space that each kind of write leaves. The log, which usually shares the disk,
 * stops at 256 MiB and resumes at 320 MiB. Whatever only improves speed stops before it, and
 * flushes stop after it, because the log cannot be truncated without them.
 */
final class DiskReserves {
  /** Below this, archival runs and the files of tasks that have left are deleted. */
  static final long UNUSED_FILE_BYTES = 1536 << 20;

  /** Below this, {@link RunReplicator} stops. */
  static final long REPLICATION_BYTES = 1280 << 20;

  /** Below this, the copies that standbys have of uploaded runs are deleted. */
  static final long STANDBY_COPY_BYTES = 1 << 30;

  static final long DOWNLOAD_BYTES = 768 << 20;

  /** Below this, {@link DiskReclaimer} deletes the files of running tasks. */
  static final long RECLAIM_BYTES = 512 << 20;

  /** Relocations out of sparse bundles share it, since they too free the object store. */
  static final long MERGE_BYTES = 384 << 20;

  /** Remains for a coordinator's Raft log, which commits the checkpoints. */
  static final long FLUSH_BYTES = 64 << 20;

  private DiskReserves() {}
}
