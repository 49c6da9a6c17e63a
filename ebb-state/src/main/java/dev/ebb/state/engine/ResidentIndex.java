package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.cache.NativeWords;
import dev.ebb.state.format.BloomFilter;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.KeyHash;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.format.RunRange;
import dev.ebb.state.storage.LocalFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a run's index that the {@link IndexCache} holds at present. Without its filter, a
 * run may contain any key in its range.
 */
final class ResidentIndex {
  final RunIndex index;

  /** While this has a user, the run is open. */
  final LocalFile localFile;

  /** The number of lookups of hashes in the run's range. */
  long probeCount;

  /** The number of blocks that lookups have read without finding their key. */
  long wastedReadCount;

  private final long firstHash;
  private final long lastHash;

  /** Pages are immutable, so any thread may read this. */
  private final @Nullable IndexPage[] pages;

  private final boolean[] isPageReferenced;
  private @Nullable NativeWords filter;
  private long agedProbeCount;

  ResidentIndex(RunIndex index, LocalFile localFile) {
    this.index = index;
    this.localFile = localFile;
    firstHash = index.getFirstHash();
    lastHash = index.getLastHash();
    pages = new IndexPage[index.getPageCount()];
    isPageReferenced = new boolean[pages.length];
  }

  /**
   * Counts a lookup, and returns false only if the run lacks its key. It takes no lock, so the loop
   * must not run at the same time.
   *
   * @param mask the {@linkplain BloomFilter#computeMask mask} of {@code filterHash}
   */
  boolean probe(long sortHash, long filterHash, long mask) {
    if (sortHash < firstHash || sortHash > lastHash) {
      return false;
    }
    probeCount++;
    return filter == null || (filter.getWord(filterHash) & mask) == mask;
  }

  /** Like {@link #probe}, for {@code key} and its {@link KeyOrder} {@code hash}. */
  boolean probe(Bytes key, long hash) {
    long sortHash = index.getSortHash(key, hash);
    long filterHash = index.getFilterHash(sortHash);
    return probe(sortHash, filterHash, BloomFilter.computeMask(filterHash));
  }

  /** Returns false only if no key has the {@link KeyOrder} {@code hash}. Any thread may call it. */
  boolean mayContain(long hash) {
    return index.isLegacy() || (index.isInRange(hash) && queryFilter(index.getFilterHash(hash)));
  }

  /**
   * Loads the words that {@link #probe} would read for the first {@code count} of {@code hashes}.
   */
  long sumFilterWords(long[] hashes, int count) {
    NativeWords words = filter;
    long sum = 0;
    for (int position = 0; words != null && position < count; position++) {
      long hash = hashes[position];
      sum += hash >= firstHash && hash <= lastHash ? words.getWord(KeyHash.mix(hash)) : 0;
    }
    return sum;
  }

  boolean hasFilter() {
    return filter != null;
  }

  /** Frees the previous filter. Call it on the loop. */
  synchronized void setFilter(@Nullable NativeWords words) {
    if (filter != null) {
      filter.free();
    }
    filter = words;
  }

  /** Returns the lookups of about the last eight calls of {@link #ageProbes}. */
  long getRecentProbeCount() {
    return probeCount - agedProbeCount;
  }

  void ageProbes() {
    agedProbeCount += Math.ceilDiv(getRecentProbeCount(), 8);
  }

  /** Returns the page for a lookup, which protects it from the next sweep. */
  @Nullable IndexPage usePage(int page) {
    isPageReferenced[page] = true;
    return pages[page];
  }

  @Nullable IndexPage getPage(int page) {
    return pages[page];
  }

  void setPage(int page, @Nullable IndexPage content) {
    pages[page] = content;
  }

  /** Returns whether a lookup has used {@code page} since the last call. */
  boolean takeReference(int page) {
    boolean wasReferenced = isPageReferenced[page];
    isPageReferenced[page] = false;
    return wasReferenced;
  }

  /** Returns {@code page} from memory or from {@code reader}, and does not cache it. */
  IndexPage readPage(int page, RunRange.Reader reader) throws IOException {
    IndexPage content = pages[page];
    return content != null ? content : index.readPage(page, reader);
  }

  private synchronized boolean queryFilter(long filterHash) {
    long mask = BloomFilter.computeMask(filterHash);
    return filter == null || (filter.getWord(filterHash) & mask) == mask;
  }
}
