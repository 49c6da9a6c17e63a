package dev.ebb.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.worker.warmup.WarmUpRunner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class CompilerPriorityTest {
  private static final long BOOSTED_TICKS = 12;

  private static final class FakeCompiler implements CompilerPriority.CompilerThread {
    long ticks;
    boolean isRunnable;
    boolean isIdle;

    @Override
    public ThreadSample readSample() {
      return new ThreadSample(ticks, 5, isRunnable, /* isCompiler= */ true);
    }

    @Override
    public void setIdlePolicy(boolean newIsIdle) {
      isIdle = newIsIdle;
    }
  }

  private final FakeCompiler compiler = new FakeCompiler();
  private final CompilerPriority priority = new CompilerPriority();

  @Test
  void keepsACompilerIdleThatMakesProgress() {
    assertThat(runSamples(20, /* idleTicks= */ 5)).doesNotContain("B");
  }

  @Test
  void keepsTheCompilerIdleThroughShortStalls() {
    for (int stall = 0; stall < 5; stall++) {
      assertThat(runSamples(2, /* idleTicks= */ 0) + runSamples(1, 5)).doesNotContain("B");
    }
  }

  @Test
  void boostsAStarvedCompilerUntilItFindsIdleTime() {
    assertThat(runSamples(21, /* idleTicks= */ 0)).isEqualTo("iiiBBBBBBBBiBBBBBBBBi");
    assertThat(runSamples(1, 5) + runSamples(3, 0)).isEqualTo("iiiB");
  }

  @Test
  void boostsTheCompilerWhileRecordsAreLate() {
    priority.recordQueueDelay(Duration.ofMillis(150));
    assertThat(runSamples(2, /* idleTicks= */ 5)).isEqualTo("ii");

    priority.recordQueueDelay(Duration.ofMillis(400));
    assertThat(runSamples(10, 5)).isEqualTo("BBBBBBBBii");
  }

  @Test
  void endsABoostWhenTheCompilerSleeps() {
    assertThat(runSamples(4, /* idleTicks= */ 0)).endsWith("iB");

    compiler.isRunnable = false;
    priority.updatePolicy(compiler);

    assertThat(compiler.isIdle).isTrue();
  }

  @Test
  @SuppressWarnings("NullAway") // The runner reads none of its other arguments.
  void boostsTheCompilerDuringAWarmUp() {
    var endCallbacks = new ArrayList<Consumer<Boolean>>();
    var results = new ArrayList<Boolean>();
    WarmUpRunner runner =
        (_, _, _, _, onEnd) -> {
          endCallbacks.add(onEnd);
          return () -> {};
        };
    assertThat(runSamples(1, /* idleTicks= */ 5)).isEqualTo("i");

    priority.boostDuringWarmUps(runner).start(null, List.of(), null, () -> true, results::add);
    assertThat(runSamples(3, 5)).isEqualTo("BBB");

    endCallbacks.getFirst().accept(true);
    assertThat(runSamples(1, 5)).isEqualTo("i");
    assertThat(results).containsExactly(true);
  }

  /** Returns the policy after each sample of a runnable compiler: i for idle, or B for boosted. */
  private String runSamples(int sampleCount, long idleTicks) {
    var policies = new StringBuilder();
    compiler.isRunnable = true;
    for (int sample = 0; sample < sampleCount; sample++) {
      compiler.ticks += compiler.isIdle ? idleTicks : BOOSTED_TICKS;
      priority.updatePolicy(compiler);
      policies.append(compiler.isIdle ? 'i' : 'B');
    }
    return policies.toString();
  }
}
