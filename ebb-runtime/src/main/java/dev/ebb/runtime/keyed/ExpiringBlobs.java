package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.BlobState;

/**
 * Blobs that have had a time to live. Those with a deadline are in {@code expiring}, where it
 * precedes their content, and the others in {@code plain}.
 */
record ExpiringBlobs<M>(StoredBlobs<M> expiring, Ttl ttl, LazyHandle<BlobState<M>> plain)
    implements BlobState<M> {
  @Override
  public void put(M name, byte[] content) {
    long deadlineMs = ttl.createDeadline(ttl.isSet() ? Deadlines.NEVER : readDeadline(name));
    if (deadlineMs == Deadlines.NEVER) {
      plain.open().put(name, content);
      return;
    }
    var entry = new Encoder(Long.BYTES + content.length);
    Deadlines.appendDeadline(deadlineMs, entry);
    entry.writeRaw(content, 0, content.length);
    expiring.select(name).putRaw(entry.asBytes());
    removePlainBlob(name);
  }

  @Override
  public int read(M name, int offset, byte[] target, int length) {
    StoredBlobs.checkRange(offset, target, length);
    if (readDeadline(name) != Deadlines.NEVER) {
      int entryOffset = (int) Math.min((long) offset + Deadlines.BYTES, Integer.MAX_VALUE);
      return expiring.read(name, entryOffset, target, length) - Deadlines.BYTES;
    }
    BlobState<M> others = plain.find();
    return others == null ? -1 : others.read(name, offset, target, length);
  }

  @Override
  public void preload(M name) {
    expiring.preload(name);
    BlobState<M> others = plain.find();
    if (others != null) {
      others.preload(name);
    }
  }

  @Override
  public void remove(M name) {
    expiring.remove(name);
    removePlainBlob(name);
  }

  private void removePlainBlob(M name) {
    BlobState<M> others = plain.find();
    if (others != null) {
      others.remove(name);
    }
  }

  /** Returns {@link Deadlines#NEVER} unless {@code expiring} has the blob. */
  private long readDeadline(M name) {
    byte[] prefix = new byte[Long.BYTES];
    boolean isStored = expiring.select(name).read(0, prefix, Deadlines.BYTES) >= 0;
    long deadlineMs = Deadlines.readDeadline(prefix, 0);
    return isStored && deadlineMs > ttl.getNowMs() ? deadlineMs : Deadlines.NEVER;
  }
}
