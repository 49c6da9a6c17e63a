package dev.ebb.worker.external;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.external.ExternalValue;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.deploy.ContentStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The cluster's decisions on external values, one object per key. Calls block. */
final class ExternalValueStore {
  /** Spares a burst of records that name one absent value a request each. */
  static final long ABSENCE_DURATION_MS = 1000;

  private static final String PREFIX = "external-values/";
  private static final ObjectFormat<Entry> FORMAT =
      new ObjectFormat<>("an external value", 1, Entry.class);

  /**
   * What calls see. The time only grows, and an entry with a value never changes, so any later
   * entry gives a replay the first run's answer.
   *
   * @param absentUntilMs the latest block time at which the value is absent
   */
  record Entry(long absentUntilMs, @Nullable Bytes value) {
    static final Entry UNDECIDED = new Entry(Long.MIN_VALUE, null);

    boolean decidesTime(long timeMs) {
      return value != null || timeMs <= absentUntilMs;
    }

    Optional<Bytes> findValue(long timeMs) {
      return timeMs <= absentUntilMs ? Optional.empty() : Optional.ofNullable(value);
    }
  }

  private final ObjectStore objects;
  private final boolean mayFetch;

  /** Unless {@code mayFetch}, it writes nothing, and a value that is not stored is absent. */
  ExternalValueStore(ObjectStore objects, boolean mayFetch) {
    this.objects = objects;
    this.mayFetch = mayFetch;
  }

  /**
   * Returns a stored entry that decides {@code timeMs}.
   *
   * @param isAbandoned whether to record an undecided value as absent, without asking its service
   */
  Entry decideEntry(ExternalValue value, long timeMs, boolean isAbandoned) throws IOException {
    String name = getObjectName(value.getKey());
    while (true) {
      Optional<ObjectStore.TaggedContent> object = objects.findTagged(name);
      Entry stored =
          object.isEmpty() ? Entry.UNDECIDED : FORMAT.decode(object.get().content().toByteArray());
      if (stored.decidesTime(timeMs)) {
        return stored;
      }
      var absent = new Entry(timeMs + ABSENCE_DURATION_MS, null);
      if (!mayFetch) {
        return absent;
      }
      Entry decided =
          isAbandoned
              ? absent
              : value.fetch().map(bytes -> new Entry(stored.absentUntilMs, bytes)).orElse(absent);
      String etag = object.map(ObjectStore.TaggedContent::etag).orElse(null);
      if (objects.putIfMatch(name, FORMAT.encode(decided), etag).isPresent()) {
        return decided;
      }
    }
  }

  /** Returns the stored replacements of the value of {@code key}, from {@code firstIndex} on. */
  List<Bytes> listReplacements(String key, int firstIndex) throws IOException {
    var replacements = new ArrayList<Bytes>();
    while (true) {
      Optional<ObjectStore.TaggedContent> object =
          objects.findTagged(
              getObjectName(getReplacementKey(key, firstIndex + replacements.size())));
      if (object.isEmpty()) {
        return replacements;
      }
      Entry entry = FORMAT.decode(object.get().content().toByteArray());
      replacements.add(Objects.requireNonNull(entry.value));
    }
  }

  /** Stores {@code replacement} unless {@code index} is taken, and lists those from there on. */
  List<Bytes> addReplacement(String key, int index, Bytes replacement) throws IOException {
    String name = getObjectName(getReplacementKey(key, index));
    return objects
            .putIfMatch(name, FORMAT.encode(new Entry(Long.MIN_VALUE, replacement)), null)
            .isPresent()
        ? List.of(replacement)
        : listReplacements(key, index);
  }

  /** {@code index} is that in the value's history, so the first replacement has 1. */
  static String getReplacementKey(String key, int index) {
    return key + "\0" + index;
  }

  private static String getObjectName(String key) {
    return PREFIX + ContentStore.computeHash(key.getBytes(StandardCharsets.UTF_8));
  }
}
