package dev.ebb.worker.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.Referral;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DetourDetectorTest {
  private static final Referral INPUT = new Referral(new NodeId(1), Referral.Kind.TOPIC, "input");
  private static final Referral OUTPUT = new Referral(new NodeId(1), Referral.Kind.TOPIC, "output");

  private long nowMs;
  private List<Referral> reported = List.of();
  private final DetourDetector detector =
      new DetourDetector(() -> TimeUnit.MILLISECONDS.toNanos(nowMs), detours -> reported = detours);

  @ParameterizedTest(name = "repeated after {0} ms")
  @CsvSource({"500, false", "1000, true", "10000, true", "300000, false"})
  void startsADetourOnlyForALookupThatFollowsATimeout(long delayMs, boolean isExpected) {
    detector.recordReferrals(List.of(INPUT, OUTPUT));
    advanceTime(delayMs);
    detector.recordReferrals(List.of(INPUT));

    assertThat(reported).isEqualTo(isExpected ? List.of(INPUT) : List.of());
  }

  @Test
  void needsOneReferralIfTheProbesGetNoAnswer() {
    detector.recordInterruption();
    assertThat(reported).isEmpty();

    detector.recordReferrals(List.of(INPUT));
    detector.recordInterruption();
    assertThat(reported).containsExactly(INPUT);
  }

  @Test
  void ignoresAReferralThatAClientHasFollowed() {
    detector.recordReferrals(List.of(INPUT));
    detector.recordClientBytes();
    advanceTime(1000);
    detector.recordReferrals(List.of(INPUT));

    assertThat(reported).isEmpty();
  }

  @Test
  void doublesTheDurationOnlyAfterADetourThatAClientHasUsed() {
    assertThat(measureDetourMs(/* isUsed= */ false)).isEqualTo(30_000);
    assertThat(measureDetourMs(/* isUsed= */ true)).isEqualTo(30_000);
    assertThat(measureDetourMs(/* isUsed= */ true)).isEqualTo(60_000);
    assertThat(measureDetourMs(/* isUsed= */ true)).isEqualTo(120_000);

    detector.recordClientBytes();
    assertThat(measureDetourMs(/* isUsed= */ true)).isEqualTo(30_000);
  }

  private long measureDetourMs(boolean isUsed) {
    detector.recordReferrals(List.of(INPUT));
    advanceTime(1000);
    detector.recordReferrals(List.of(INPUT));
    if (isUsed) {
      detector.recordRequest();
    }
    long startMs = nowMs;
    while (!reported.isEmpty()) {
      advanceTime(500);
    }
    return nowMs - startMs;
  }

  private void advanceTime(long durationMs) {
    nowMs += durationMs;
    detector.checkExpiry();
  }
}
