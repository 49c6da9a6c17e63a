package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.engine.WorkingSetFormat.PartListing;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.storage.Bundle;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The copies of a task's hot entries that its checkpoints include. Those entries are scattered over
 * the runs, so after a failover each would cost a request. Every listed copy has the value that the
 * task's runs hold. See {@code journal/decisions/failover-time.md}.
 */
final class WorkingSet {
  /** A standby reads a part as one step of background work, which takes a small VM 4 ms. */
  private static final int MAX_PART_BYTES = 256 << 10;

  /** Compacting parts beyond this ratio adds up to a third to the uploads. */
  private static final int MAX_ENTRIES_PER_CURRENT_ENTRY = 4;

  private static final int MAX_ENTRY_COUNT = 100_000;
  private static final long MAX_BYTES = 64 << 20;

  /** For all of a worker's tasks. The copies' keys are on the heap, which is small. */
  static final long MAX_WORKER_HEAP_BYTES = 128 << 20;

  /** The size of a {@link Copy}, its map entry and its key's objects. */
  private static final int COPY_OVERHEAD_BYTES = 128;

  /** By then, most parts have become garbage and need no relocation. */
  private static final int MAX_PASSES_IN_SPARSE_BUNDLE = 3;

  private final class Part {
    final int creationPass = passCount;

    /** Null until the part is in a bundle. */
    @Nullable ObjectRange range;

    Encoder content = new Encoder();
    int entryCount;
    int currentCount;

    /** Whether its current entries are to be copied again, so that the part can be deleted. */
    boolean isObsolete;
  }

  private static final class Copy {
    final long keyHash;
    final long signature;
    final int sizeBytes;
    final int heapBytes;
    final Part part;
    boolean isHot = true;
    boolean isMarkedAsStored;

    Copy(EntryCursor entry, long signature, Part part) {
      keyHash = entry.computeHash();
      sizeBytes = entry.getEntryBytes();
      heapBytes = COPY_OVERHEAD_BYTES + entry.getKeyLength();
      this.signature = signature;
      this.part = part;
    }
  }

  private final Map<Bytes, Copy> copiesByKey = new LinkedHashMap<>();

  /** The parts of the previous owner, by signature. They are reused for equal entries. */
  private final Long2ObjectOpenHashMap<Part> inheritedParts = new Long2ObjectOpenHashMap<>();

  private final AtomicLong workerHeapBytes;
  private Part openPart = new Part();

  /** Takes the entries of obsolete parts. A standby has had them, and so can skip this part. */
  private Part openRelocationPart = new Part();

  private long sizeBytes;
  private int passCount;
  private boolean hasChanges;
  private boolean hasCheckpointed;
  private boolean isClosed;

  WorkingSet(AtomicLong workerHeapBytes) {
    this.workerHeapBytes = workerHeapBytes;
  }

  boolean hasChanges() {
    return hasChanges;
  }

  void inheritParts(List<PartListing> directory) {
    if (hasCheckpointed) {
      return;
    }
    for (PartListing listing : directory) {
      var part = new Part();
      part.range = listing.range();
      part.entryCount = listing.entryCount();
      for (var signatures = new Decoder(listing.signatures()); signatures.getRemaining() > 0; ) {
        inheritedParts.put(signatures.readLong(), part);
      }
    }
  }

  /**
   * Lists an inherited copy of {@code entry}, which the runs hold, unless the set is full. Returns
   * false if there is none.
   */
  boolean tryInheritEntry(EntryCursor entry) {
    if (inheritedParts.isEmpty()) {
      return false;
    }
    long signature = WorkingSetFormat.computeSignature(entry);
    Part part = inheritedParts.remove(signature);
    if (part != null && !isFull()) {
      putCopy(entry, signature, part);
    }
    return part != null;
  }

  boolean hasCopy(Bytes key) {
    return copiesByKey.containsKey(key);
  }

  /** Records that {@code key} is hot, and returns whether it needs no further copy. */
  boolean markHot(Bytes key) {
    Copy copy = copiesByKey.get(key);
    if (copy != null) {
      copy.isHot = true;
    }
    return copy != null && !copy.part.isObsolete;
  }

  /** Copies {@code entry}, which the runs hold, unless the set is full. Returns the added bytes. */
  int addEntry(EntryCursor entry) {
    boolean isRelocated = removeCopy(copiesByKey.remove(getKey(entry)));
    if (isFull()) {
      return 0;
    }
    openPart = replaceIfFull(openPart);
    openRelocationPart = replaceIfFull(openRelocationPart);
    Part part = isRelocated ? openRelocationPart : openPart;
    entry.copyEntry(part.content);
    part.entryCount++;
    putCopy(entry, WorkingSetFormat.computeSignature(entry), part);
    return entry.getEntryBytes();
  }

  /**
   * Removes the copies that {@code flushedRuns} supersede.
   *
   * @param currentEntries resolves the false positives of the runs' filters; it may return null
   */
  void removeSuperseded(
      List<Run> flushedRuns, Function<Bytes, @Nullable EntryCursor> currentEntries) {
    copiesByKey
        .entrySet()
        .removeIf(
            each -> {
              Copy copy = each.getValue();
              if (!Run.mayContain(flushedRuns, copy.keyHash)) {
                return false;
              }
              EntryCursor current = currentEntries.apply(each.getKey());
              return (current == null
                      || WorkingSetFormat.computeSignature(current) != copy.signature)
                  && removeCopy(copy);
            });
  }

  /**
   * Starts a pass of {@link #markHot} calls, and selects the parts that are mostly garbage.
   *
   * @param needsRelocation is asked once for each old part
   */
  void startMarking(Predicate<ObjectRange> needsRelocation) {
    passCount++;
    var parts = new LinkedHashSet<Part>();
    for (Copy copy : copiesByKey.values()) {
      copy.isHot = false;
      parts.add(copy.part);
    }
    for (Part part : parts) {
      part.isObsolete =
          part.range != null
              && (MAX_ENTRIES_PER_CURRENT_ENTRY * part.currentCount < part.entryCount
                  || (passCount - part.creationPass > MAX_PASSES_IN_SPARSE_BUNDLE
                      && needsRelocation.test(part.range)));
    }
  }

  void removeUnmarked() {
    copiesByKey.values().removeIf(copy -> !copy.isHot && removeCopy(copy));
  }

  /**
   * Appends the new parts and a directory to {@code bundle}. Returns the directory, then all parts.
   */
  List<ObjectRange> bundleParts(Bundle bundle) {
    for (Copy copy : copiesByKey.values()) {
      Part part = copy.part;
      if (part.range == null) {
        part.range = bundle.appendBytes(WorkingSetFormat.PART.encode(part.content.asBytes()));
        part.content = new Encoder();
      }
    }
    List<PartListing> directory = listStoredParts();
    openPart = new Part();
    openRelocationPart = new Part();
    hasChanges = false;
    // A part that a checkpoint omits may be deleted.
    hasCheckpointed = true;
    inheritedParts.clear();
    inheritedParts.trim();
    var ranges = new ArrayList<>(directory.stream().map(PartListing::range).toList());
    if (!ranges.isEmpty()) {
      ranges.addFirst(bundle.appendBytes(WorkingSetFormat.DIRECTORY.encode(directory)));
    }
    return ranges;
  }

  /** Has {@link #isMarkedAsStored} accept the copies that are in one of {@code ranges} now. */
  void markStoredCopies(List<ObjectRange> ranges) {
    var rangeSet = new HashSet<>(ranges);
    copiesByKey
        .values()
        .forEach(copy -> copy.isMarkedAsStored = rangeSet.contains(copy.part.range));
  }

  /** Returns the signature and the key of each copy. */
  Encoder encodeKeys() {
    var encoder = new Encoder();
    copiesByKey.forEach(
        (key, copy) -> {
          encoder.writeLong(copy.signature);
          encoder.writeBytes(key);
        });
    return encoder;
  }

  boolean isMarkedAsStored(Bytes key) {
    Copy copy = copiesByKey.get(key);
    return copy != null && copy.isMarkedAsStored;
  }

  /** Returns the copies' share of the heap to the worker. */
  void close() {
    isClosed = true;
    copiesByKey.values().removeIf(this::removeCopy);
  }

  private Part replaceIfFull(Part part) {
    return part.content.getSize() < MAX_PART_BYTES ? part : new Part();
  }

  private boolean isFull() {
    return isClosed
        || copiesByKey.size() >= MAX_ENTRY_COUNT
        || sizeBytes >= MAX_BYTES
        || workerHeapBytes.get() >= MAX_WORKER_HEAP_BYTES;
  }

  private List<PartListing> listStoredParts() {
    var signaturesByPart = new LinkedHashMap<Part, Encoder>();
    for (Copy copy : copiesByKey.values()) {
      signaturesByPart.computeIfAbsent(copy.part, _ -> new Encoder()).writeLong(copy.signature);
    }
    var directory = new ArrayList<PartListing>();
    signaturesByPart.forEach(
        (part, signatures) -> {
          if (part.range != null) {
            directory.add(new PartListing(part.range, part.entryCount, signatures.asBytes()));
          }
        });
    return directory;
  }

  private void putCopy(EntryCursor entry, long signature, Part part) {
    var copy = new Copy(entry, signature, part);
    removeCopy(copiesByKey.put(Bytes.wrap(getKey(entry).toByteArray()), copy));
    part.currentCount++;
    sizeBytes += copy.sizeBytes;
    workerHeapBytes.addAndGet(copy.heapBytes);
    hasChanges = true;
  }

  /** Updates the counts for a copy that leaves the map, and returns whether there is one. */
  private boolean removeCopy(@Nullable Copy copy) {
    if (copy != null) {
      copy.part.currentCount--;
      sizeBytes -= copy.sizeBytes;
      workerHeapBytes.addAndGet(-copy.heapBytes);
      hasChanges = true;
    }
    return copy != null;
  }

  private static Bytes getKey(EntryCursor entry) {
    return new Bytes(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
  }
}
