package dev.ebb.state.storage;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.ObjectRange;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;

/**
 * Reads files that the object store does not deliver from whichever worker has them: a former owner
 * of their task, its standby's holder, or its present owner. One read per file asks the workers in
 * turn, and the others then go to the one that has answered.
 */
final class PeerSearch {
  /** A silent worker occupies one of these until its timeout. */
  private static final int MAX_REQUESTS_PER_SEARCH = 8;

  /** A read that goes on until it is finished, which another source may cause too. */
  interface Read {
    ObjectRange getFileRange();

    boolean isFinished();

    /** Finishes the read and returns true if {@code content} is intact. */
    boolean tryFinish(Bytes content);
  }

  private final Background background;
  private final Function<Address, PeerClient> clients;

  /** The worker that has most recently had a file comes first. */
  private final SequencedSet<Address> workers = new LinkedHashSet<>();

  private final Map<String, Address> holdersByFile = new HashMap<>();
  private final Map<String, Search> searchesByFile = new HashMap<>();

  PeerSearch(Background background, Function<Address, PeerClient> clients) {
    this.background = background;
    this.clients = clients;
  }

  void setWorkers(Collection<Address> addresses) {
    workers.retainAll(new LinkedHashSet<>(addresses));
    workers.addAll(addresses);
    holdersByFile.values().retainAll(workers);
  }

  /** Call it when the object store works, so that only the files of one outage are listed. */
  void clearHolders() {
    if (!holdersByFile.isEmpty()) {
      holdersByFile.clear();
    }
  }

  void startRead(Read read) {
    if (read.isFinished()) {
      return;
    }
    String name = read.getFileRange().name();
    Address holder = holdersByFile.get(name);
    if (holder == null) {
      joinSearch(read);
      return;
    }
    clients
        .apply(holder)
        .read(
            read.getFileRange(),
            content -> {
              if (!read.tryFinish(content)) {
                holdersByFile.remove(name, holder);
                startRead(read);
              }
            });
  }

  private void joinSearch(Read read) {
    Search search = searchesByFile.computeIfAbsent(read.getFileRange().name(), Search::new);
    search.reads.add(read);
    if (search.reads.size() == 1) {
      search.startRound();
    }
  }

  /** The reads of one file. Each round asks all workers for the first of them. */
  private final class Search {
    private final String name;
    private final ArrayDeque<Read> reads = new ArrayDeque<>();
    private final ArrayDeque<Address> unaskedWorkers = new ArrayDeque<>();
    private int requestCount;
    private int failedRoundCount;
    private boolean hasEnded;

    Search(String name) {
      this.name = name;
    }

    void startRound() {
      reads.removeIf(Read::isFinished);
      if (reads.isEmpty()) {
        endSearch();
      } else {
        unaskedWorkers.addAll(workers);
        askWorkers();
      }
    }

    private void askWorkers() {
      Read read = reads.getFirst();
      if (read.isFinished()) {
        unaskedWorkers.clear();
      }
      while (requestCount < MAX_REQUESTS_PER_SEARCH && !unaskedWorkers.isEmpty()) {
        Address worker = unaskedWorkers.remove();
        requestCount++;
        clients.apply(worker).read(read.getFileRange(), content -> onAnswer(read, worker, content));
      }
      if (requestCount == 0) {
        reads.add(reads.remove()); // A partial copy may have the range of another read.
        background.scheduleRetry(++failedRoundCount, this::startRound);
      }
    }

    private void onAnswer(Read read, Address worker, Bytes content) {
      requestCount--;
      if (hasEnded) {
        return;
      }
      if (!read.tryFinish(content)) {
        askWorkers();
        return;
      }
      if (workers.contains(worker)) {
        workers.addFirst(worker);
        holdersByFile.put(name, worker);
      }
      endSearch();
      List.copyOf(reads).forEach(PeerSearch.this::startRead);
    }

    private void endSearch() {
      hasEnded = true;
      searchesByFile.remove(name);
    }
  }
}
