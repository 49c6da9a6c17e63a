package dev.ebb.state.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulation.Simulation;
import dev.ebb.state.UploadBacklog;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class UploadLimiterTest {
  private static final long MEBIBYTE = 1 << 20;

  private final Simulation simulation = new Simulation(1);
  private final UploadLimiter limiter =
      new UploadLimiter(simulation.addMachine("worker").getLoop(), 1024 * MEBIBYTE);
  private long writtenBytes;
  private final UploadLimiter.Account account = openAccount(() -> writtenBytes);

  /** Makes the limit 42 MiB. */
  @BeforeEach
  void measureOneMebibytePerSecond() {
    writtenBytes = 10 * MEBIBYTE;
    account.startUpload();
    countRefusedWrites(10, 0);
    account.finishUpload(writtenBytes);
    countRefusedWrites(10, 0);
  }

  @Test
  void burstOnlyRequestsACheckpointWhileUploadsAreIdle() {
    writtenBytes += 20 * MEBIBYTE;
    assertThat(account.getBacklog()).isEqualTo(UploadBacklog.LOW);

    assertThat(countRefusedWrites(5, 100 * MEBIBYTE)).isZero();
    assertThat(account.getBacklog()).isEqualTo(UploadBacklog.HIGH);
  }

  @Test
  void largeBacklogThrottlesAHeavyLoadButNoLightOne() {
    writtenBytes += 500 * MEBIBYTE;
    account.startUpload();

    assertThat(countRefusedWrites(30, MEBIBYTE / 4)).isZero();
    assertThat(countRefusedWrites(30, 5 * MEBIBYTE)).isBetween(26, 28);

    account.finishUpload(writtenBytes);
    assertThat(countRefusedWrites(3, 5 * MEBIBYTE)).isZero();
  }

  @Test
  void backlogOfAnotherStoreDoesNotThrottleOneWithinItsShare() {
    openAccount(() -> 500 * MEBIBYTE).startUpload();

    assertThat(countRefusedWrites(10, 2 * MEBIBYTE)).isZero();
  }

  @Test
  void outageThrottlesOnlyALoadAboveTheMeasuredRate() {
    account.startUpload();

    assertThat(countRefusedWrites(3600, MEBIBYTE)).isZero();
    assertThat(countRefusedWrites(100, 4 * MEBIBYTE)).isGreaterThan(40);
  }

  @Test
  void expectedWritesCountOnlyWhileUploadsAreBusy() {
    assertThat(account.isThrottled(100 * MEBIBYTE)).isFalse();

    account.startUpload();
    countRefusedWrites(5, 0);

    assertThat(account.isThrottled(100 * MEBIBYTE)).isTrue();
    assertThat(account.isThrottled(10 * MEBIBYTE)).isFalse();
  }

  /** Offers one write each second. */
  private int countRefusedWrites(int seconds, long writeBytes) {
    int refusedCount = 0;
    for (int second = 0; second < seconds; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      limiter.tick();
      if (account.getBacklog() == UploadBacklog.FULL) {
        refusedCount++;
      } else {
        writtenBytes += writeBytes;
      }
    }
    return refusedCount;
  }

  private UploadLimiter.Account openAccount(LongSupplier byteCount) {
    UploadLimiter.Account opened = limiter.openAccount(byteCount);
    opened.activate(0);
    return opened;
  }
}
