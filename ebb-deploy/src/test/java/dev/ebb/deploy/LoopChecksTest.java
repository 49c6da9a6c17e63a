package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Pipeline;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.graph.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoopChecksTest {
  private static final String SOURCE =
      """
      import java.util.concurrent.CountDownLatch;
      import java.util.function.BiFunction;
      import java.util.stream.*;

      public class Definition implements BiFunction<String, CountDownLatch, Long> {
        public Long apply(String kind, CountDownLatch started) {
          long count = 0;
          switch (kind) {
            case "while" -> { while (true) if (++count == 10_000_000) started.countDown(); }
            case "do" -> { started.countDown(); do { count += 2; } while (count != 1); }
            case "stream" -> {
              started.countDown();
              count = Stream.iterate(0, each -> each).filter(each -> each > 0).count();
            }
            case "catch" -> {
              for (started.countDown(); ; ) {
                try { while (count != 1) count += 2; } catch (Throwable ignored) { count = 0; }
              }
            }
            default -> { for (int index = 0; index < 10; index++) count += index; }
          }
          return count;
        }
      }
      """;

  private static RewritingClassLoader classLoader;
  private static BiFunction<String, CountDownLatch, Long> function;

  private final StageGraph graph = createGraph();
  private final CountDownLatch started = new CountDownLatch(1);

  @BeforeAll
  @SuppressWarnings("unchecked")
  static void loadFunction(@TempDir Path directory) throws Exception {
    classLoader =
        new RewritingClassLoader(TestJars.compileJar(directory, SOURCE), LoopChecks::insertChecks);
    function =
        (BiFunction<String, CountDownLatch, Long>)
            classLoader.loadClass("Definition").getConstructor().newInstance();
  }

  @AfterAll
  static void closeClassLoader() throws IOException {
    classLoader.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"while", "do", "stream", "catch"})
  void endsAnEndlessSpeculativeCall(String kind) throws Exception {
    CompletableFuture<Long> call =
        CompletableFuture.supplyAsync(
            () -> {
              try (var _ = Speculation.begin(graph)) {
                return function.apply(kind, started);
              }
            },
            Thread.ofPlatform().daemon()::start);
    started.await();

    Speculation.abandonAll();

    assertThatThrownBy(call::join).hasCauseInstanceOf(Speculation.AbandonedError.class);
    assertThat(graph.hasAbandonedCall()).isTrue();
  }

  @Test
  void leavesOtherThreadsAndLaterCallsAlone() {
    try (var speculation = Speculation.begin(graph)) {
      speculation.abandon();

      assertThat(CompletableFuture.supplyAsync(() -> function.apply("sum", started)).join())
          .isEqualTo(45);
      assertThat(graph.hasAbandonedCall()).isFalse();
      assertThatThrownBy(() -> function.apply("sum", started))
          .isInstanceOf(Speculation.AbandonedError.class);
    }
    assertThat(function.apply("sum", started)).isEqualTo(45);
  }

  private static StageGraph createGraph() {
    var pipeline = new Pipeline();
    pipeline.readFrom("in").sinkTo("out", message -> message);
    return Topology.createFirst(pipeline.getStages(), true, 1).graph();
  }
}
