package dev.ebb.state.storage;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** The local copy of an object, which may be absent, partial or corrupt. Any thread may use it. */
public final class LocalFile {
  private final Disk disk;
  private final String fileName;
  private @Nullable DiskFile file;
  private boolean exists;
  private boolean isObsolete;
  private int referenceCount;
  private int idleTickCount;

  LocalFile(Disk disk, String fileName, boolean exists) {
    this.disk = disk;
    this.fileName = fileName;
    this.exists = exists;
  }

  /** Returns the open file, and creates it if it is absent. The caller must not close it. */
  public synchronized DiskFile open() throws IOException {
    if (file == null) {
      file = disk.open(fileName);
      exists = true;
    }
    return file;
  }

  /** Fills {@code length} bytes of {@code target} from {@code position}, and returns them. */
  public Bytes read(long position, byte[] target, int length) throws IOException {
    openExisting().read(ByteBuffer.wrap(target, 0, length), position);
    return new Bytes(target, 0, length);
  }

  /** Like {@link #read}, but returns null where that would wait for the device. */
  public @Nullable Bytes tryRead(long position, byte[] target, int length) throws IOException {
    return openExisting().tryRead(ByteBuffer.wrap(target, 0, length), position)
        ? new Bytes(target, 0, length)
        : null;
  }

  public synchronized boolean exists() {
    return exists;
  }

  public synchronized boolean hasUser() {
    return referenceCount > 0;
  }

  /** Returns whether several users have retained the file. */
  public synchronized boolean isShared() {
    return referenceCount > 1;
  }

  /** Keeps the file until the matching {@link #release}. */
  public synchronized void retain() {
    referenceCount++;
    idleTickCount = 0;
  }

  public synchronized void release() {
    referenceCount--;
  }

  /** Like {@link #release}, for a file that no peer and no later owner will need. */
  public synchronized void discard() {
    isObsolete = true;
    release();
  }

  /** Counts one tick, and returns whether the file is now due for deletion. */
  synchronized boolean countTick(int maxIdleTickCount) {
    return referenceCount == 0 && (isObsolete || !exists || ++idleTickCount > maxIdleTickCount);
  }

  /** Returns for how many ticks the file has had no user, or -1 if it has one. */
  synchronized int getIdleTickCount() {
    return referenceCount == 0 ? idleTickCount : -1;
  }

  synchronized void discardIfUnused() {
    isObsolete |= referenceCount == 0;
  }

  synchronized void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  synchronized void delete() throws IOException {
    close();
    if (exists) {
      exists = false;
      disk.delete(fileName);
    }
  }

  private synchronized DiskFile openExisting() throws IOException {
    if (!exists) {
      throw new NoSuchFileException(fileName);
    }
    return open();
  }
}
