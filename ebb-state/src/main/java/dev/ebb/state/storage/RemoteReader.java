package dev.ebb.state.storage;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads ranges of files from a peer or the object store, whichever has been faster, until a copy
 * passes verification. An urgent read that takes unusually long is hedged: a further attempt
 * starts, and the first intact copy wins. While the store is down, all workers are asked.
 */
public final class RemoteReader {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteReader.class);
  private static final int MAX_OBJECT_READ_COUNT = 64;
  private static final int SATURATION_READ_COUNT = 4 * MAX_OBJECT_READ_COUNT;
  private static final long SATURATION_NANOS = Duration.ofSeconds(1).toNanos();

  /** Hedges add at most a tenth to the load of a slow object store, after a burst. */
  private static final double HEDGES_PER_READ = 0.1;

  /** Extends the hedge delay of a long range, for a transfer at 20 MB/s. */
  private static final long HEDGE_DELAY_NANOS_PER_BYTE = 50;

  /** A replaced owner may briefly read deleted objects. This many attempts take about 5 s. */
  private static final int ATTEMPTS_UNTIL_LOST = 8;

  /** After this time without an answer of the object store, a standby asks its task's owner. */
  private static final long STANDBY_HEDGE_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  /** A standby may briefly read deleted objects too, which calls for no search. */
  private static final int FAILURES_UNTIL_SEARCH = 4;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final long REPORTED_WAIT_NANOS = Duration.ofSeconds(3).toNanos();

  /** What waits for a read. */
  public enum Purpose {
    /** A task, so it uses the faster source. */
    BLOCKING,
    /** A standby. Its peer serves the task, and is asked only if the store is slow or fails. */
    STANDBY,
    /** Nothing, so it is not hedged, and spares the peer unless the store fails. */
    DOWNLOAD
  }

  /**
   * A range to read.
   *
   * @param fileRange the range within the file, as a peer has it
   * @param storedRange its present location in the object store
   * @param peer a worker that probably has the file
   * @param isIntact verifies a copy of the range
   * @param isNeeded ends the retries once it is false
   */
  public record Request(
      ObjectRange fileRange,
      Supplier<ObjectRange> storedRange,
      Purpose purpose,
      @Nullable PeerClient peer,
      Predicate<Bytes> isIntact,
      BooleanSupplier isNeeded) {}

  private final EventLoop loop;
  private final Network network;
  private final ObjectStore objectStore;
  private final Background background;
  private final AsyncSemaphore objectPermits = new AsyncSemaphore(MAX_OBJECT_READ_COUNT);
  private final ReadLatency objectLatency = new ReadLatency();
  private final Map<Address, PeerClient> peers = new LinkedHashMap<>();
  private final Map<Read, String> lossesByRead = new LinkedHashMap<>();
  private final Set<Read> pendingReads = new LinkedHashSet<>();

  /** The files that blocking reads have long been waiting for, in an outage. */
  private final NavigableSet<String> unavailableFiles = new TreeSet<>();

  private final OutageDetector outages = new OutageDetector();
  private final PeerSearch peerSearch;
  private double hedgeCredit = MAX_OBJECT_READ_COUNT;
  private boolean isPolling;
  private long saturationEndNanos;
  private int consecutiveFailureCount;

  public RemoteReader(
      EventLoop loop, Network network, ObjectStore objectStore, Background background) {
    this.loop = loop;
    this.network = network;
    this.objectStore = objectStore;
    this.background = background;
    peerSearch = new PeerSearch(background, this::getClient);
    saturationEndNanos = loop.getNanoTime();
  }

  /** Returns the client for {@code address}, which may have received further files. */
  public PeerClient getPeer(Address address) {
    PeerClient peer = getClient(address);
    peer.clearMissingFiles();
    return peer;
  }

  /** Sets the other workers that are alive. The reads from any further peer end at once. */
  public void setPeers(Collection<Address> addresses) {
    peerSearch.setWorkers(addresses);
    var leftAddresses = new LinkedHashSet<>(peers.keySet());
    addresses.forEach(leftAddresses::remove);
    leftAddresses.forEach(address -> Objects.requireNonNull(peers.remove(address)).close());
  }

  /** Later calls {@code callback} with the range, or with nothing once it is no longer needed. */
  public void read(Request request, Consumer<Optional<Bytes>> callback) {
    var read = new Read(request, callback);
    pendingReads.add(read);
    read.start();
    if (pendingReads.size() > SATURATION_READ_COUNT) {
      saturationEndNanos = loop.getNanoTime() + SATURATION_NANOS;
    }
    schedulePoll();
  }

  /**
   * Names a missing, corrupt or unavailable object that a read of a file under {@code prefix} waits
   * for.
   */
  public Optional<String> describeLostObject(String prefix) {
    return lossesByRead.entrySet().stream()
        .filter(entry -> entry.getKey().request.fileRange().name().startsWith(prefix))
        .map(Map.Entry::getValue)
        .findFirst()
        .or(
            () ->
                Optional.ofNullable(unavailableFiles.ceiling(prefix))
                    .filter(name -> name.startsWith(prefix))
                    .map(
                        "a read of %s waits for the object store, as no worker has it"::formatted));
  }

  /** Returns whether reads have lately had to queue, because too many were in progress. */
  public boolean isSaturated() {
    return loop.getNanoTime() - saturationEndNanos < 0;
  }

  public void close() {
    peers.values().forEach(PeerClient::disconnect);
  }

  private PeerClient getClient(Address address) {
    return peers.computeIfAbsent(address, _ -> new PeerClient(loop, network, address));
  }

  private void schedulePoll() {
    if (!isPolling && !pendingReads.isEmpty()) {
      isPolling = true;
      background.schedule(POLL_INTERVAL, this::pollReads);
    }
  }

  /** A request that hangs has no callback in which its read could go on. */
  private void pollReads() {
    unavailableFiles.clear();
    long nowNanos = loop.getNanoTime();
    List.copyOf(pendingReads).forEach(read -> read.poll(nowNanos));
    isPolling = false;
    if (pendingReads.isEmpty()) {
      unavailableFiles.clear();
    }
    schedulePoll();
  }

  private final class Read implements PeerSearch.Read {
    private final Request request;
    private final Consumer<Optional<Bytes>> callback;
    private Cancellable hedgeTimer = () -> {};
    private Cancellable peerTimer = () -> {};
    private long startNanos;
    private int failureCount;
    private int lossCount;
    private int objectAttemptCount;
    private boolean isAwaitingPeer;
    private boolean isUsingObjectStore;
    private boolean isAwaitingAdmission;
    private boolean isSearching;
    private boolean isFinished;

    Read(Request request, Consumer<Optional<Bytes>> callback) {
      this.request = request;
      this.callback = callback;
    }

    @Override
    public ObjectRange getFileRange() {
      return request.fileRange();
    }

    @Override
    public boolean isFinished() {
      return isFinished;
    }

    @Override
    public boolean tryFinish(Bytes content) {
      boolean isIntact = request.isIntact().test(content);
      if (isIntact) {
        finishRead(Optional.of(content));
      }
      return isIntact;
    }

    void start() {
      PeerClient peer = request.peer();
      long nowNanos = loop.getNanoTime();
      startNanos = nowNanos;
      if (outages.isStoreDown(nowNanos)) {
        searchPeers();
        if (outages.isProbeDue(nowNanos)) {
          useObjectStore();
        } else {
          scheduleHedge(objectLatency.getHedgeDelayNanos(), this::useObjectStore);
        }
      } else if (peer != null
          && request.purpose() == Purpose.BLOCKING
          && peer.mayServe(request.fileRange().name())
          && peer.getLatency().getExpectedNanos(nowNanos)
              <= objectLatency.getExpectedNanos(nowNanos)) {
        readPeer(peer);
        scheduleHedge(objectLatency.getHedgeDelayNanos(), this::useObjectStore);
      } else {
        useObjectStore();
        if (request.purpose() == Purpose.STANDBY) {
          peerTimer = scheduleAttempt(STANDBY_HEDGE_DELAY_NANOS, this::readPeerIfIdle);
        }
      }
    }

    void poll(long nowNanos) {
      if (isFinished || !request.isNeeded().getAsBoolean()) {
        finishRead(Optional.empty());
        return;
      }
      if (isAwaitingAdmission && outages.admitsRequest(nowNanos)) {
        isAwaitingAdmission = false;
        objectPermits.acquire(this::onPermit);
      }
      if (outages.isStoreDown(nowNanos)) {
        searchPeers();
        if (request.purpose() == Purpose.BLOCKING && nowNanos - startNanos > REPORTED_WAIT_NANOS) {
          unavailableFiles.add(request.fileRange().name());
        }
      }
    }

    private void searchPeers() {
      if (!isSearching) {
        isSearching = true;
        peerSearch.startRead(this);
      }
    }

    private void readPeerIfIdle() {
      if (request.peer() != null && !isAwaitingPeer) {
        readPeer(request.peer());
      }
    }

    private void readPeer(PeerClient peer) {
      isAwaitingPeer = true;
      peer.read(
          request.fileRange(),
          content -> {
            isAwaitingPeer = false;
            if (!tryFinish(content)) {
              useObjectStore();
            }
          });
    }

    private void useObjectStore() {
      if (!isUsingObjectStore) {
        isUsingObjectStore = true;
        objectPermits.acquire(this::onPermit);
      }
    }

    /** The permit covers all concurrent attempts of this read. */
    private void onPermit() {
      if (isFinished || !request.isNeeded().getAsBoolean()) {
        objectPermits.release();
        background.schedule(Duration.ZERO, () -> finishRead(Optional.empty()));
      } else if (!outages.admitsRequest(loop.getNanoTime())) {
        objectPermits.release();
        isAwaitingAdmission = true;
      } else {
        hedgeCredit = Math.min(hedgeCredit + HEDGES_PER_READ, MAX_OBJECT_READ_COUNT);
        readObject();
      }
    }

    private void readObject() {
      ObjectRange range = request.storedRange().get();
      long attemptNanos = loop.getNanoTime();
      outages.recordRequest(attemptNanos, getTransferNanos());
      if (request.purpose() != Purpose.DOWNLOAD) {
        scheduleHedge(
            objectLatency.getHedgeDelayNanos() << (2 * objectAttemptCount), this::hedgeRead);
      }
      objectAttemptCount++;
      background.report(
          objectStore.startRead(loop, range),
          content -> onObjectRead(Bytes.wrap(content), attemptNanos),
          this::onObjectFailure);
    }

    private void scheduleHedge(long delayNanos, Runnable attempt) {
      hedgeTimer.cancel();
      hedgeTimer = scheduleAttempt(delayNanos, attempt);
    }

    private Cancellable scheduleAttempt(long delayNanos, Runnable attempt) {
      return background.schedule(Duration.ofNanos(delayNanos + getTransferNanos()), attempt);
    }

    private long getTransferNanos() {
      return request.fileRange().length() * HEDGE_DELAY_NANOS_PER_BYTE;
    }

    /** A read that keeps waiting earns credit too, since it may be the only one. */
    private void hedgeRead() {
      if (hedgeCredit >= 1 && outages.admitsRequest(loop.getNanoTime())) {
        hedgeCredit--;
        readObject();
      } else {
        hedgeCredit = Math.min(hedgeCredit + HEDGES_PER_READ, MAX_OBJECT_READ_COUNT);
        scheduleHedge(objectLatency.getHedgeDelayNanos(), this::hedgeRead);
      }
    }

    private void onObjectRead(Bytes content, long attemptNanos) {
      outages.recordResult(/* isAnswer= */ true);
      peerSearch.clearHolders();
      objectLatency.recordSuccess(content.length(), attemptNanos, loop.getNanoTime());
      if (request.isIntact().test(content)) {
        consecutiveFailureCount = 0;
        finishRead(Optional.of(content));
      } else {
        failAttempt("checksum mismatch", "corrupt in");
      }
    }

    private void onObjectFailure(IOException failure) {
      objectLatency.recordFailure(loop.getNanoTime());
      String lossCondition =
          switch (failure) {
            case NoSuchFileException _ -> "missing from";
            case EOFException _ -> "truncated in";
            default -> null;
          };
      outages.recordResult(/* isAnswer= */ lossCondition != null);
      failAttempt(failure.toString(), lossCondition);
    }

    /** After the object store has failed, the peer is asked in any case. */
    private void failAttempt(String cause, @Nullable String lossCondition) {
      if (isFinished || --objectAttemptCount > 0) {
        return;
      }
      hedgeTimer.cancel();
      objectPermits.release();
      if (lossCondition != null) {
        recordLoss(lossCondition);
      }
      if (Background.shouldLog(++consecutiveFailureCount)) {
        LOG.warn("Cannot read {}, retrying: {}", request.storedRange().get(), cause);
      }
      readPeerIfIdle();
      if (++failureCount >= FAILURES_UNTIL_SEARCH) {
        searchPeers();
      }
      background.scheduleRetry(failureCount, () -> objectPermits.acquire(this::onPermit));
    }

    private void recordLoss(String condition) {
      String loss = request.storedRange().get().name() + " is " + condition + " the object store";
      if (++lossCount == ATTEMPTS_UNTIL_LOST) {
        if (!lossesByRead.containsValue(loss)) {
          LOG.error("{}; reads of it wait until it is restored", loss);
        }
        lossesByRead.put(this, loss);
      }
    }

    private void finishRead(Optional<Bytes> content) {
      if (isFinished) {
        return;
      }
      isFinished = true;
      pendingReads.remove(this);
      hedgeTimer.cancel();
      peerTimer.cancel();
      lossesByRead.remove(this);
      if (objectAttemptCount > 0) {
        objectPermits.release();
      }
      callback.accept(content);
    }
  }
}
