package dev.ebb.state.engine;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.UploadBacklog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Limits the writes of a worker that the object store lacks to what it can upload in a few seconds.
 * This bounds the log that a recovery replays, and the upload that a migration waits for.
 *
 * <p>While no upload completes, the limit grows at the measured upload rate. An outage therefore
 * delays no load that the object store has sustained before. It does not grow if the latest upload
 * left it exceeded, since a slow store would then admit more with each long upload. That rate says
 * nothing about a task that arrives during an outage, so it is exempt until an upload ends.
 */
final class UploadLimiter {
  private static final long MAX_BASE_LIMIT_BYTES = 32 << 20;
  private static final double BACKLOG_SECONDS = 10;
  private static final double INITIAL_BYTES_PER_SECOND = 256 << 10;
  private static final double RATE_HALF_LIFE_SECONDS = 5;

  /** A store may take one upload far faster than it sustains, so idle time counts in part. */
  private static final double MIN_BUSY_SHARE = 0.25;

  /** A burst, such as the entries of an arriving task, has this long to be uploaded. */
  private static final int SATURATION_SECONDS = 3;

  private static final int MAX_BUSY_SURPLUS_SECONDS = 20;

  /** Stores over the limit may write at this share of the upload rate, so a light load goes on. */
  private static final double THROTTLED_SHARE = 0.5;

  /** Each admitted input may ask for the sum over all stores. */
  private static final long SUM_LIFETIME_NANOS = Duration.ofMillis(10).toNanos();

  private static final long SUM_LIFETIME_NANOS_PER_STORE = 100_000;

  private final EventLoop loop;
  private final long baseLimitBytes;
  private final List<Account> accounts = new ArrayList<>();
  private long backlogSumBytes;
  private long sumExpiryNanos;
  private int uploadCount;
  private long uploadCountChangeNanos;
  private double unsampledBusySeconds;
  private long sampleNanos;
  private double sampledBytes;
  private double sampledSeconds;
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private int secondsWithoutProgress;
  private boolean isLoadSustained = true;
  private boolean hasArrivals;

  /** The recent seconds with an upload in progress, minus those without one. */
  private int busySurplusSeconds;

  UploadLimiter(EventLoop loop, long cacheBytes) {
    this.loop = loop;
    baseLimitBytes = Math.min(MAX_BASE_LIMIT_BYTES, cacheBytes);
    sampleNanos = loop.getNanoTime();
    sumExpiryNanos = sampleNanos;
  }

  /** Adds a store. {@code writtenBytes} returns the size of its dirty entries and all flushes. */
  Account openAccount(LongSupplier writtenBytes) {
    return new Account(writtenBytes);
  }

  /** Call it once a second. */
  void tick() {
    boolean hasBacklog = accounts.stream().anyMatch(account -> account.getBacklogBytes() > 0);
    secondsWithoutProgress = hasBacklog ? secondsWithoutProgress + 1 : 0;
    busySurplusSeconds =
        Math.clamp(busySurplusSeconds + (uploadCount > 0 ? 1 : -1), 0, MAX_BUSY_SURPLUS_SECONDS);
    accounts.forEach(Account::renewAllowance);
  }

  private double getLimitBytes() {
    return baseLimitBytes
        + bytesPerSecond * (BACKLOG_SECONDS + (isLoadSustained ? secondsWithoutProgress : 0));
  }

  private long sumBacklogBytes() {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - sumExpiryNanos >= 0) {
      sumExpiryNanos =
          nowNanos + Math.max(SUM_LIFETIME_NANOS, accounts.size() * SUM_LIFETIME_NANOS_PER_STORE);
      backlogSumBytes = accounts.stream().mapToLong(Account::getLimitedBytes).sum();
    }
    return backlogSumBytes;
  }

  private void changeUploadCount(int delta) {
    long nowNanos = loop.getNanoTime();
    if (uploadCount > 0) {
      unsampledBusySeconds += (nowNanos - uploadCountChangeNanos) / 1e9;
    }
    uploadCount += delta;
    uploadCountChangeNanos = nowNanos;
  }

  /** The rate is that of the time in which any upload is in progress. */
  private void recordProgress(long byteCount) {
    long nowNanos = loop.getNanoTime();
    double weight = Math.pow(0.5, (nowNanos - sampleNanos) / 1e9 / RATE_HALF_LIFE_SECONDS);
    sampledBytes = weight * sampledBytes + byteCount;
    sampledSeconds =
        weight * sampledSeconds
            + Math.max(unsampledBusySeconds, MIN_BUSY_SHARE * secondsWithoutProgress);
    if (sampledSeconds > 0) {
      bytesPerSecond = sampledBytes / sampledSeconds;
    }
    sampleNanos = nowNanos;
    unsampledBusySeconds = 0;
    secondsWithoutProgress = 0;
    if (hasArrivals) {
      hasArrivals = false;
      accounts.forEach(account -> account.isArrival = false);
      sumExpiryNanos = nowNanos;
    }
  }

  /** The backlog of one store, which has at most one upload in progress. */
  final class Account {
    private final LongSupplier writtenBytes;
    private long uploadedBytes;
    private boolean isUploading;
    private long allowedBytes;

    /** Whether the store has brought a backlog from another worker, after the last upload here. */
    private boolean isArrival;

    private Account(LongSupplier writtenBytes) {
      this.writtenBytes = writtenBytes;
    }

    /** Has the writes after the first {@code endBytes} count toward the worker's backlog. */
    void activate(long endBytes) {
      uploadedBytes = endBytes;
      isArrival = getBacklogBytes() > 0;
      hasArrivals |= isArrival;
      accounts.add(this);
    }

    UploadBacklog getBacklog() {
      if (isThrottled(0)) {
        return UploadBacklog.FULL;
      }
      return exceedsLimit(getLimitBytes() / 2, 0) ? UploadBacklog.HIGH : UploadBacklog.LOW;
    }

    void startUpload() {
      isUploading = true;
      changeUploadCount(1);
    }

    /** Reports that the object store has the first {@code endBytes} of the store's writes. */
    void finishUpload(long endBytes) {
      isUploading = false;
      changeUploadCount(-1);
      // An upload of nothing succeeds during an outage too.
      if (endBytes > uploadedBytes) {
        recordProgress(endBytes - uploadedBytes);
        backlogSumBytes = Math.max(0, backlogSumBytes - (endBytes - uploadedBytes));
        uploadedBytes = endBytes;
        isLoadSustained = sumBacklogBytes() <= getLimitBytes();
      }
    }

    void close() {
      accounts.remove(this);
      sumExpiryNanos = loop.getNanoTime();
      if (isUploading) {
        changeUploadCount(-1);
      }
    }

    /** Counts {@code expectedBytes} as written. */
    boolean isThrottled(long expectedBytes) {
      return busySurplusSeconds >= SATURATION_SECONDS
          && writtenBytes.getAsLong() + expectedBytes > allowedBytes
          && exceedsLimit(getLimitBytes(), expectedBytes);
    }

    /** A throttled store keeps its debt, and none saves credit. */
    private void renewAllowance() {
      long startBytes = isThrottled(0) ? allowedBytes : writtenBytes.getAsLong();
      allowedBytes = startBytes + (long) (THROTTLED_SHARE * bytesPerSecond / accounts.size());
    }

    /** A store within its share never exceeds it, so one that cannot upload blocks no small one. */
    private boolean exceedsLimit(double limitBytes, long expectedBytes) {
      return !isExempt()
          && getBacklogBytes() + expectedBytes > limitBytes / accounts.size()
          && sumBacklogBytes() + expectedBytes > limitBytes;
    }

    private boolean isExempt() {
      return isArrival && isLoadSustained && secondsWithoutProgress > BACKLOG_SECONDS;
    }

    private long getLimitedBytes() {
      return isExempt() ? 0 : getBacklogBytes();
    }

    private long getBacklogBytes() {
      return writtenBytes.getAsLong() - uploadedBytes;
    }
  }
}
