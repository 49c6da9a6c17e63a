package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.StoredState;
import dev.ebb.state.engine.WorkingSetFormat.PartListing;
import dev.ebb.state.format.EntryCursor;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the {@link WorkingSet} of a standby's base in its cache. It reads each part once. A standby
 * reads no entry, so each later base that still lists one counts as an access to it.
 */
final class StandbyWorkingSet {
  private final StoreLayers layers;
  private final MemoryManager memory;
  private final WorkingSetReader reader;
  private final Encoder key = new Encoder();

  /** The signature and the key of each entry that a part has provided. */
  private final Map<ObjectRange, Bytes> keysByPart = new HashMap<>();

  private boolean isRefreshing;

  StandbyWorkingSet(StateServices services, StoreLayers layers, MemoryManager memory) {
    this.layers = layers;
    this.memory = memory;
    reader = new WorkingSetReader(services);
    reader.setIdleListener(this::refreshIfRequested);
  }

  /** Starts to load the working set of the store's base, after any reads of an earlier one. */
  void refreshEntries() {
    isRefreshing = true;
    if (reader.isIdle()) {
      refreshIfRequested();
    }
  }

  /** Lets only the reads in flight finish. */
  void stopRefreshing() {
    isRefreshing = false;
  }

  boolean isLoading() {
    return !reader.isIdle();
  }

  private void refreshIfRequested() {
    StoredState base = layers.history().getBase();
    if (isRefreshing && !base.workingSet().isEmpty()) {
      isRefreshing = false;
      reader.readObject(
          base.workingSet().getFirst(),
          WorkingSetFormat.DIRECTORY,
          directory -> loadParts(base, directory));
    }
  }

  private void loadParts(StoredState base, List<PartListing> directory) {
    if (!isCurrent(base)) {
      return;
    }
    keysByPart.keySet().retainAll(directory.stream().map(PartListing::range).toList());
    for (PartListing part : directory) {
      Bytes keys = keysByPart.get(part.range());
      if (keys == null) {
        reader.readObject(
            part.range(), WorkingSetFormat.PART, entries -> cacheEntries(base, part, entries));
      } else {
        recordAccesses(part, keys);
      }
    }
  }

  private void cacheEntries(StoredState base, PartListing part, Bytes entries) {
    if (!isCurrent(base)) {
      return;
    }
    LongSet signatures = decodeSignatures(part);
    List<Run> flushedRuns = layers.history().listRuns();
    var keys = new Encoder();
    var entry = new EntryCursor();
    entry.reset(entries.array(), entries.offset(), entries.length());
    while (entry.advance()) {
      long signature = WorkingSetFormat.computeSignature(entry);
      if (signatures.contains(signature) && !Run.mayContain(flushedRuns, entry.computeHash())) {
        layers.cache().insertUsed(entry, key);
        keys.writeLong(signature);
        keys.writeBytes(entry.getKey());
      }
    }
    keysByPart.put(part.range(), Bytes.wrap(keys.toByteArray()));
    memory.enforceBudgetIfGrown();
  }

  private void recordAccesses(PartListing part, Bytes keys) {
    LongSet signatures = decodeSignatures(part);
    for (var decoder = new Decoder(keys); decoder.getRemaining() > 0; ) {
      long signature = decoder.readLong();
      Bytes bytes = decoder.readBytes();
      if (signatures.contains(signature)) {
        key.clear();
        key.writeRaw(bytes.array(), bytes.offset(), bytes.length());
        layers.cache().find(key);
      }
    }
  }

  /** Returns whether all that differs from {@code base} is cached, or in the history's runs. */
  private boolean isCurrent(StoredState base) {
    return layers.history().isComplete() && layers.history().getBase().equals(base);
  }

  private static LongSet decodeSignatures(PartListing part) {
    var signatures = new LongOpenHashSet(part.signatures().length() / Long.BYTES);
    for (var decoder = new Decoder(part.signatures()); decoder.getRemaining() > 0; ) {
      signatures.add(decoder.readLong());
    }
    return signatures;
  }
}
