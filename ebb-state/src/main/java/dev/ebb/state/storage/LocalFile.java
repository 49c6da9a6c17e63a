package dev.ebb.state.storage;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** The local copy of an object, which may be absent, partial or corrupt. Any thread may use it. */
public final class LocalFile {
  private final Disk disk;
  private String fileName;
  private @Nullable DiskFile file;

  /** Changes when the file is closed for good, which invalidates the handles so far. */
  private int generation;

  private int accessCount;
  private boolean wasAccessed;
  private boolean exists;
  private boolean isObsolete;
  private int referenceCount;
  private int idleTickCount;

  LocalFile(Disk disk, String fileName, boolean exists) {
    this.disk = disk;
    this.fileName = fileName;
    this.exists = exists;
  }

  /** Returns the file, and creates it if it is absent. The caller need not close it. */
  public synchronized DiskFile open() throws IOException {
    if (!exists) {
      file = disk.open(fileName);
      exists = true;
    }
    return new Handle(generation);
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

  /** Like {@link #release}, but revokes any {@link #discard} by another user of the file. */
  public synchronized void releaseForPeers() {
    isObsolete = false;
    release();
  }

  synchronized String getFileName() {
    return fileName;
  }

  /** It blocks. An open descriptor stays valid. */
  synchronized void rename(String newName) throws IOException {
    if (exists) {
      disk.rename(fileName, newName);
    }
    fileName = newName;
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

  synchronized boolean isOpen() {
    return file != null;
  }

  /** Frees the file descriptor until the next access, unless there was one since the last call. */
  synchronized void closeIfIdle() throws IOException {
    if (accessCount == 0 && !wasAccessed) {
      closeDescriptor();
    }
    wasAccessed = false;
  }

  synchronized void close() throws IOException {
    generation++;
    closeDescriptor();
  }

  private void closeDescriptor() throws IOException {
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

  private synchronized DiskFile beginAccess(int handleGeneration) throws IOException {
    if (handleGeneration != generation) {
      throw new ClosedChannelException();
    }
    if (file == null) {
      file = disk.open(fileName);
    }
    accessCount++;
    wasAccessed = true;
    return file;
  }

  private synchronized void endAccess() {
    accessCount--;
  }

  /** Holds a file descriptor only during each call, so that {@link #closeIfIdle} may free it. */
  private final class Handle implements DiskFile {
    private final int handleGeneration;

    Handle(int handleGeneration) {
      this.handleGeneration = handleGeneration;
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      DiskFile open = beginAccess(handleGeneration);
      try {
        open.read(target, position);
      } finally {
        endAccess();
      }
    }

    @Override
    public boolean tryRead(ByteBuffer target, long position) throws IOException {
      DiskFile open = beginAccess(handleGeneration);
      try {
        return open.tryRead(target, position);
      } finally {
        endAccess();
      }
    }

    @Override
    public long getSize() throws IOException {
      DiskFile open = beginAccess(handleGeneration);
      try {
        return open.getSize();
      } finally {
        endAccess();
      }
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      DiskFile open = beginAccess(handleGeneration);
      try {
        open.write(source, position);
      } finally {
        endAccess();
      }
    }

    @Override
    public void sync() throws IOException {
      DiskFile open = beginAccess(handleGeneration);
      try {
        open.sync();
      } finally {
        endAccess();
      }
    }

    @Override
    public void close() {}
  }
}
