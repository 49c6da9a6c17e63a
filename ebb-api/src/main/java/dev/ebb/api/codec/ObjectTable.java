package dev.ebb.api.codec;

import dev.ebb.api.compat.CodecRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The objects of the one value that an {@link Encoder} or a {@link Decoder} is working on. */
final class ObjectTable {
  /** Jackson's default limit, so that every parsed message fits. */
  static final int MAX_DEPTH = 500;

  /** Bounds an encoding without references, which is exponential for some graphs. */
  private static final int MAX_UNSHARED_OBJECT_COUNT = 1 << 24;

  /** Scanning so few entries costs less than the first identity hash of a new object. */
  private static final int MAX_SCANNED_COUNT = 8;

  /** A written object. One that is declared with several types has an entry for each. */
  static final class Entry {
    final int index;
    boolean isComplete;

    /** The outermost object that was incomplete when a part of this one referred to it. */
    @Nullable Entry cycleRoot;

    private final @Nullable Object value;
    private final Object codec;

    /** The next entry to scan: an earlier one, and in the hash table one of the same value. */
    private @Nullable Entry previous;

    private Entry(@Nullable Object value, Object codec, int index) {
      this.value = value;
      this.codec = codec;
      this.index = index;
    }
  }

  /**
   * Gives the outermost of nested codecs a table.
   *
   * @param hasAtomicReferences whether those use the table, which the schema does not show
   */
  record Scope(Codec<Object> codec, Supplier<Schema> schema, boolean hasAtomicReferences)
      implements Codec<Object> {
    @Override
    public void encode(Object value, Encoder encoder) {
      ObjectTable outer = encoder.objects;
      if (outer == null) {
        boolean isKey = KeyEncoding.isActive();
        encoder.objects = new ObjectTable(isKey, /* isSharing= */ !isKey, 0);
      }
      try {
        codec.encode(value, encoder);
      } finally {
        encoder.objects = outer;
      }
    }

    @Override
    public Object decode(Decoder decoder) {
      ObjectTable outer = decoder.objects;
      if (outer == null) {
        decoder.objects = new ObjectTable(/* isKey= */ false, /* isSharing= */ true, 0);
      }
      try {
        Object value = codec.decode(decoder);
        List<Runnable> refills = outer == null ? of(decoder).refills : null;
        if (refills != null) {
          refills.forEach(Runnable::run);
        }
        return value;
      } finally {
        decoder.objects = outer;
      }
    }

    /** Returns false if no codec within uses the table. */
    boolean isNeeded() {
      return hasAtomicReferences
          || getSchema()
              .streamParts()
              .anyMatch(
                  part ->
                      part instanceof Schema.ObjectOf
                          || part instanceof Schema.Dynamic
                          || part instanceof Schema.Reference
                          || part instanceof Schema.Document
                          || part instanceof Schema.Opaque);
    }

    @Override
    public Schema getSchema() {
      return schema.get();
    }
  }

  final boolean isKey;
  final boolean isSharing;

  /** Counts the references to objects that were incomplete. */
  int cycleCount;

  /** Also counts the references to complete objects that reach an incomplete one. */
  int reachedCycleCount;

  /** Counts the references that have been decoded. */
  int referenceCount;

  private @Nullable Entry cycleRoot;
  private @Nullable List<Runnable> refills;
  private @Nullable Set<Object> unshareableObjects;

  private final List<@Nullable Object> decodedObjects = new ArrayList<>();
  private @Nullable IdentityHashMap<Object, Entry> entries;

  /** The latest of the entries that {@link #entries} does not have. */
  private @Nullable Entry lastScanned;

  private int writtenCount;
  private int depth;

  private ObjectTable(boolean isKey, boolean isSharing, int depth) {
    this.isKey = isKey;
    this.isSharing = isSharing;
    this.depth = depth;
  }

  static ObjectTable of(Encoder encoder) {
    return Objects.requireNonNull(encoder.objects);
  }

  static ObjectTable of(Decoder decoder) {
    return Objects.requireNonNull(decoder.objects);
  }

  /** Returns an encoder whose bytes contain no references, and so can be compared and moved. */
  Encoder createUnsharedEncoder() {
    var encoder = new Encoder();
    encoder.objects = isSharing ? new ObjectTable(isKey, /* isSharing= */ false, depth) : this;
    return encoder;
  }

  @Nullable Entry findEntry(Object value, Object codec) {
    Entry entry = scanEntries(lastScanned, value, codec);
    return entry != null || entries == null ? entry : scanEntries(entries.get(value), value, codec);
  }

  /** Counts a written object. Only a {@code sharedValue} can be found again. */
  Entry addEntry(@Nullable Object sharedValue, Object codec) {
    var entry = new Entry(sharedValue, codec, writtenCount++);
    if (isSharing && sharedValue != null && writtenCount <= MAX_SCANNED_COUNT) {
      entry.previous = lastScanned;
      lastScanned = entry;
    } else if (isSharing && sharedValue != null) {
      if (entries == null) {
        entries = new IdentityHashMap<>();
      }
      entry.previous = entries.put(sharedValue, entry);
    } else if (writtenCount > MAX_UNSHARED_OBJECT_COUNT) {
      throw new IllegalArgumentException(
          "the value expands to more than " + MAX_UNSHARED_OBJECT_COUNT + " objects");
    }
    return entry;
  }

  void countReference(Entry target) {
    cycleCount += target.isComplete ? 0 : 1;
    Entry reached = target;
    while (reached != null && reached.isComplete) {
      reached = reached.cycleRoot;
    }
    if (reached != null) {
      reachedCycleCount++;
      if (cycleRoot == null || cycleRoot.isComplete || reached.index < cycleRoot.index) {
        cycleRoot = reached;
      }
    }
  }

  /** {@code previousCount} is the {@link #reachedCycleCount} before the object's content. */
  void completeEntry(Entry entry, int previousCount) {
    entry.isComplete = true;
    if (reachedCycleCount != previousCount && cycleRoot != null && !cycleRoot.isComplete) {
      entry.cycleRoot = cycleRoot;
    }
  }

  /** Refuses the second use of a mutable object whose encoding has no room for a reference. */
  void requireSingleUse(Object value, String path) {
    if (!isSharing || CodecRules.isFourthRelease()) {
      return;
    }
    if (unshareableObjects == null) {
      unshareableObjects = Collections.newSetFromMap(new IdentityHashMap<>(4));
    }
    if (!unshareableObjects.add(value)) {
      throw new UnsupportedTypeException(
          path,
          "the value holds this %s twice".formatted(value.getClass().getSimpleName()),
          "share an object of your own class that holds it");
    }
  }

  /** Runs {@code refill} once all objects of the value are decoded. */
  void addRefill(Runnable refill) {
    if (refills == null) {
      refills = new ArrayList<>();
    }
    refills.add(refill);
  }

  int getDistance(Entry entry) {
    return writtenCount - entry.index;
  }

  /** Counts a decoded object, and returns its index for {@link #setObject}. */
  int reserveIndex() {
    decodedObjects.add(null);
    return decodedObjects.size() - 1;
  }

  void setObject(int index, Object value) {
    decodedObjects.set(index, value);
  }

  /** Sets the object of the latest {@link #reserveIndex}. */
  void setLastObject(Object value) {
    setObject(decodedObjects.size() - 1, value);
  }

  Object getObject(int distance) {
    referenceCount++;
    int index = decodedObjects.size() - distance;
    Object value = index >= 0 && distance > 0 ? decodedObjects.get(index) : null;
    if (value == null) {
      throw new DecodingException("no object precedes a reference by the distance " + distance);
    }
    return value;
  }

  /** A failure discards the table, so it needs no {@link #exitLevel}. */
  void enterLevel(String path) {
    if (++depth > MAX_DEPTH) {
      throw new UnsupportedTypeException(
          path,
          "it is nested deeper than %d levels, or has a cycle within a key or a set"
              .formatted(MAX_DEPTH));
    }
  }

  void exitLevel() {
    depth--;
  }

  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Entry scanEntries(@Nullable Entry first, Object value, Object codec) {
    Entry entry = first;
    while (entry != null && (entry.value != value || entry.codec != codec)) {
      entry = entry.previous;
    }
    return entry;
  }
}
