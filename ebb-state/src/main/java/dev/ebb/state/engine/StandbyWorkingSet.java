package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.background.TransferQueue.Transfer;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.StoredState;
import dev.ebb.state.cache.CacheEntry;
import dev.ebb.state.engine.WorkingSetFormat.PartListing;
import dev.ebb.state.format.EntryCursor;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link WorkingSet} of a standby's base in its cache. It reads only the parts with an
 * entry that it has not had yet, as background work. A standby reads no entry, so each later base
 * that still lists one counts as an access to it.
 */
final class StandbyWorkingSet {
  private static final int MAX_READ_COUNT = 8;

  /** Without an answer in this time, the object store may be down. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** The owner lists an entry in its working set up to this many checkpoints after it sent it. */
  private static final int MAX_LISTING_DELAY = 2;

  /** A move does not wait for so few entries, which can be spread over all parts. */
  private static final double MAX_MISSING_SHARE = 0.02;

  private static final int MAX_RECEIVED_KEY_BYTES = 1 << 20;

  private final EventLoop loop;
  private final StoreLayers layers;
  private final MemoryManager memory;
  private final WorkingSetReader reader;
  private final Transfer transfer;
  private final Encoder key = new Encoder();
  private final ArrayDeque<PartListing> unreadParts = new ArrayDeque<>();
  private final Set<ObjectRange> requestedRanges = new HashSet<>();

  /** These wait for the directory of the base, which tells which of their entries are current. */
  private final List<Bytes> receivedParts = new ArrayList<>();

  /** The signature and the key of each entry that has been cached. */
  private Encoder knownEntries;

  /** Like {@link #knownEntries}, for those from the feed, by the base after which they came. */
  private final ArrayDeque<Encoder> receivedEntries = new ArrayDeque<>(List.of(new Encoder(0)));

  /** The entries of {@link #directory} that are still to be cached. */
  private LongSet missingSignatures = new LongOpenHashSet();

  private List<PartListing> directory = List.of();
  private @Nullable StoredState directoryBase;
  private @Nullable StoredState requestedBase;
  private int listedCount;
  private boolean isAwaitingDirectory;
  private boolean isAwaitingStep;
  private long progressNanos;

  /** {@code knownEntries} is from {@link WorkingSet#encodeKeys}, or empty. */
  StandbyWorkingSet(
      StateServices services, StoreLayers layers, MemoryManager memory, Encoder knownEntries) {
    this.layers = layers;
    this.memory = memory;
    this.knownEntries = knownEntries;
    loop = services.loop();
    reader = new WorkingSetReader(services);
    transfer = services.scheduler().getTransfers().createTransfer(Urgency.PREFETCH);
  }

  /** Loads the working set of the store's present base, also after a promotion. */
  void refreshEntries() {
    requestedBase = layers.history().getBase();
    continueLoading();
  }

  /** Notes an entry that the feed has cached, so that no part is read for it. */
  void recordReceivedEntry(EntryCursor entry) {
    Encoder latest = receivedEntries.getLast();
    if (latest.getSize() < MAX_RECEIVED_KEY_BYTES) {
      latest.writeLong(WorkingSetFormat.computeSignature(entry));
      latest.writeBytes(entry.getKey());
    }
  }

  /** Once a promotion is near, the entries that the cache has evicted are loaded again. */
  void setUrgency(Urgency urgency) {
    boolean wasPrefetching = isPrefetching();
    transfer.setUrgency(urgency);
    if (wasPrefetching && !isPrefetching() && hasCurrentDirectory()) {
      findMissingEntries();
      continueLoading();
    }
  }

  /** Returns whether more than a few entries are missing, and the object store answers. */
  boolean isLoading() {
    if (hasCurrentDirectory() && missingSignatures.size() <= MAX_MISSING_SHARE * listedCount) {
      return false;
    }
    return hasRequests()
        ? loop.getNanoTime() - progressNanos < STALL_TIMEOUT_NANOS
        : !unreadParts.isEmpty();
  }

  /** Returns the directory of the store's base, if it has been read. */
  Optional<List<PartListing>> findDirectory() {
    return hasCurrentDirectory() && !directory.isEmpty()
        ? Optional.of(directory)
        : Optional.empty();
  }

  private boolean hasRequests() {
    return isAwaitingDirectory || !requestedRanges.isEmpty();
  }

  private boolean isPrefetching() {
    return transfer.getUrgency() == Urgency.PREFETCH;
  }

  private void continueLoading() {
    StoredState base = requestedBase;
    if (base == null || !isCurrent(base) || base.workingSet().isEmpty()) {
      unreadParts.clear();
      receivedParts.clear();
    } else if (!base.equals(directoryBase)) {
      readDirectory(base);
    } else {
      while (!receivedParts.isEmpty()) {
        cacheEntries(receivedParts.removeLast());
      }
      if (!unreadParts.isEmpty()) {
        requestStep();
      } else if (requestedRanges.isEmpty()) {
        missingSignatures = new LongOpenHashSet();
      }
    }
  }

  /** A directory is small, and a promotion needs it to inherit the parts, so it is not paced. */
  private void readDirectory(StoredState base) {
    if (isAwaitingDirectory) {
      return;
    }
    recordRequest(base.workingSet().getFirst());
    isAwaitingDirectory = true;
    reader.tryReadObject(
        base.workingSet().getFirst(),
        WorkingSetFormat.DIRECTORY,
        listings -> {
          isAwaitingDirectory = false;
          progressNanos = loop.getNanoTime();
          if (isCurrent(base)) {
            directoryBase = base;
            directory = listings.orElse(List.of());
            findMissingEntries();
            receivedEntries.add(new Encoder(0));
            if (receivedEntries.size() > MAX_LISTING_DELAY) {
              receivedEntries.remove();
            }
          }
          continueLoading();
        });
  }

  private void findMissingEntries() {
    missingSignatures = new LongOpenHashSet();
    unreadParts.clear();
    if (directory.isEmpty()) {
      return; // It was unreadable, and the next one may list the known entries again.
    }
    directory.forEach(part -> decodeSignatures(part).forEach(missingSignatures::add));
    listedCount = missingSignatures.size();
    Encoder previousEntries = knownEntries;
    knownEntries = new Encoder();
    keepListedEntries(previousEntries);
    receivedEntries.forEach(this::keepListedEntries);
    directory.stream().filter(this::needsRead).forEach(unreadParts::add);
  }

  private void keepListedEntries(Encoder entries) {
    var decoder = new Decoder(entries.asBytes());
    while (decoder.getRemaining() > 0) {
      long signature = decoder.readLong();
      Bytes knownKey = decoder.readBytes();
      if (missingSignatures.contains(signature) && (tryAccess(knownKey) || isPrefetching())) {
        addKnownEntry(signature, knownKey);
      }
    }
  }

  private boolean needsRead(PartListing part) {
    return !requestedRanges.contains(part.range())
        && decodeSignatures(part).anyMatch(missingSignatures::contains);
  }

  private void requestStep() {
    if (!isAwaitingStep && requestedRanges.size() < MAX_READ_COUNT) {
      isAwaitingStep = true;
      transfer.submitStep(
          () -> {
            isAwaitingStep = false;
            if (hasCurrentDirectory() && !unreadParts.isEmpty()) {
              readPart(unreadParts.remove());
            }
            continueLoading();
          });
    }
  }

  private void readPart(PartListing part) {
    if (!needsRead(part)) {
      return; // A part of an earlier base has provided its entries.
    }
    recordRequest(part.range());
    requestedRanges.add(part.range());
    reader.tryReadObject(
        part.range(),
        WorkingSetFormat.PART,
        entries -> {
          requestedRanges.remove(part.range());
          progressNanos = loop.getNanoTime();
          entries.ifPresent(receivedParts::add);
          continueLoading();
        });
  }

  private void recordRequest(ObjectRange range) {
    transfer.addBytes(range.length());
    if (!hasRequests()) {
      progressNanos = loop.getNanoTime();
    }
  }

  /** The signature covers the value, so the part may be one of an earlier base. */
  private void cacheEntries(Bytes entries) {
    List<Run> flushedRuns = layers.history().listRuns();
    var entry = new EntryCursor();
    entry.reset(entries.array(), entries.offset(), entries.length());
    while (entry.advance()) {
      long signature = WorkingSetFormat.computeSignature(entry);
      if (missingSignatures.contains(signature)) {
        addKnownEntry(signature, entry.getKey());
        if (!Run.mayContain(flushedRuns, entry.computeHash())) {
          layers.cache().insertUsed(entry, key);
        }
      }
    }
    memory.enforceBudgetIfGrown();
  }

  private void addKnownEntry(long signature, Bytes entryKey) {
    missingSignatures.remove(signature);
    knownEntries.writeLong(signature);
    knownEntries.writeBytes(entryKey);
  }

  /** Counts an access to {@code entryKey}, and returns whether it is cached. */
  private boolean tryAccess(Bytes entryKey) {
    key.clear();
    key.writeRaw(entryKey.array(), entryKey.offset(), entryKey.length());
    return layers.cache().find(key) != CacheEntry.NONE;
  }

  private boolean hasCurrentDirectory() {
    return directoryBase != null && isCurrent(directoryBase);
  }

  /** Returns whether all that differs from {@code base} is cached, or in the history's runs. */
  private boolean isCurrent(StoredState base) {
    return layers.history().isComplete() && layers.history().getBase().equals(base);
  }

  private static LongStream decodeSignatures(PartListing part) {
    var decoder = new Decoder(part.signatures());
    return LongStream.generate(decoder::readLong).limit(part.signatures().length() / Long.BYTES);
  }
}
