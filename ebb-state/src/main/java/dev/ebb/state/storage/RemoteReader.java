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
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
 * starts, and the first intact copy wins.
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
  private double hedgeCredit = MAX_OBJECT_READ_COUNT;
  private int pendingReadCount;
  private long saturationEndNanos;
  private int consecutiveFailureCount;

  public RemoteReader(
      EventLoop loop, Network network, ObjectStore objectStore, Background background) {
    this.loop = loop;
    this.network = network;
    this.objectStore = objectStore;
    this.background = background;
    saturationEndNanos = loop.getNanoTime();
  }

  /** Returns the client for {@code address}, which may have received further files. */
  public PeerClient getPeer(Address address) {
    PeerClient peer = peers.computeIfAbsent(address, _ -> new PeerClient(loop, network, address));
    peer.clearMissingFiles();
    return peer;
  }

  /** Redirects reads to the object store, from each peer whose address {@code hasLeft} accepts. */
  public void suspectPeers(Predicate<Address> hasLeft) {
    for (Address address : peers.keySet().stream().filter(hasLeft).toList()) {
      Objects.requireNonNull(peers.remove(address)).close();
    }
  }

  /** Later calls {@code callback} with the range, or with nothing once it is no longer needed. */
  public void read(Request request, Consumer<Optional<Bytes>> callback) {
    new Read(request, callback).start();
    if (++pendingReadCount > SATURATION_READ_COUNT) {
      saturationEndNanos = loop.getNanoTime() + SATURATION_NANOS;
    }
  }

  /** Names a missing or corrupt object that a read of a file under {@code prefix} waits for. */
  public Optional<String> describeLostObject(String prefix) {
    return lossesByRead.entrySet().stream()
        .filter(entry -> entry.getKey().request.fileRange().name().startsWith(prefix))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  /** Returns whether reads have lately had to queue, because too many were in progress. */
  public boolean isSaturated() {
    return loop.getNanoTime() - saturationEndNanos < 0;
  }

  public void close() {
    peers.values().forEach(PeerClient::disconnect);
  }

  private final class Read {
    private final Request request;
    private final Consumer<Optional<Bytes>> callback;
    private Cancellable hedgeTimer = () -> {};
    private Cancellable peerTimer = () -> {};
    private int failureCount;
    private int lossCount;
    private int objectAttemptCount;
    private boolean isAwaitingPeer;
    private boolean isUsingObjectStore;
    private boolean isFinished;

    Read(Request request, Consumer<Optional<Bytes>> callback) {
      this.request = request;
      this.callback = callback;
    }

    void start() {
      PeerClient peer = request.peer();
      long nowNanos = loop.getNanoTime();
      if (peer != null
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
            if (request.isIntact().test(content)) {
              finishRead(Optional.of(content));
            } else {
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
      } else {
        hedgeCredit = Math.min(hedgeCredit + HEDGES_PER_READ, MAX_OBJECT_READ_COUNT);
        readObject();
      }
    }

    private void readObject() {
      ObjectRange range = request.storedRange().get();
      long startNanos = loop.getNanoTime();
      if (request.purpose() != Purpose.DOWNLOAD) {
        scheduleHedge(
            objectLatency.getHedgeDelayNanos() << (2 * objectAttemptCount), this::hedgeRead);
      }
      objectAttemptCount++;
      background.report(
          objectStore.startRead(loop, range),
          content -> onObjectRead(Bytes.wrap(content), startNanos),
          this::onObjectFailure);
    }

    private void scheduleHedge(long delayNanos, Runnable attempt) {
      hedgeTimer.cancel();
      hedgeTimer = scheduleAttempt(delayNanos, attempt);
    }

    private Cancellable scheduleAttempt(long delayNanos, Runnable attempt) {
      long transferNanos = request.fileRange().length() * HEDGE_DELAY_NANOS_PER_BYTE;
      return background.schedule(Duration.ofNanos(delayNanos + transferNanos), attempt);
    }

    /** A read that keeps waiting earns credit too, since it may be the only one. */
    private void hedgeRead() {
      if (hedgeCredit >= 1) {
        hedgeCredit--;
        readObject();
      } else {
        hedgeCredit += HEDGES_PER_READ;
        scheduleHedge(objectLatency.getHedgeDelayNanos(), this::hedgeRead);
      }
    }

    private void onObjectRead(Bytes content, long startNanos) {
      objectLatency.recordSuccess(content.length(), startNanos, loop.getNanoTime());
      if (request.isIntact().test(content)) {
        consecutiveFailureCount = 0;
        finishRead(Optional.of(content));
      } else {
        failAttempt("checksum mismatch", "corrupt in");
      }
    }

    private void onObjectFailure(IOException failure) {
      objectLatency.recordFailure(loop.getNanoTime());
      failAttempt(
          failure.toString(),
          switch (failure) {
            case NoSuchFileException _ -> "missing from";
            case EOFException _ -> "truncated in";
            default -> null;
          });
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
      background.scheduleRetry(++failureCount, () -> objectPermits.acquire(this::onPermit));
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
      pendingReadCount--;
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
