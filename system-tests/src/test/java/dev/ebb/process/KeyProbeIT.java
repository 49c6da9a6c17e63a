package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a deploy compares the keys of generated records. It needs no cluster. */
class KeyProbeIT {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;

      public class Demo implements PipelineDefinition {
        public String getName() { return "demo"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          var input = pipeline.readFrom("in");
          %s
        }
      }
      """;
  private static final String NUMBERS =
      "var numbers = input.map(\"parse\", _ -> -1, Codecs.INT); numbers.sinkTo(\"copy\", _ ->"
          + " null);";

  private final DraftedVersions versions;

  KeyProbeIT(@TempDir Path directory) {
    versions = new DraftedVersions(directory);
  }

  /** The layout's own samples have the numbers 1 to 90. */
  @ParameterizedTest
  @ValueSource(ints = {0, 90})
  @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void acceptsASelectorThatNeverReturnsForAGeneratedRecord(int maxNumber) throws IOException {
    String stages =
        NUMBERS
            + createBranch(
                "count",
                "{ while (number > %d) java.util.concurrent.locks.LockSupport.park(); return 0; }"
                    .formatted(maxNumber));
    deployStages(stages);
    assertThat(deployStages(stages)).isEmpty();
  }

  @Test
  void acceptsANewBranchAfterAnotherWasRemovedAndTheReturnOfThatOne() throws IOException {
    String first = createBranch("first", "number % 5");
    String second = createBranch("second", "number % 7");
    deployStages(NUMBERS + first);
    deployStages(NUMBERS);
    assertThat(deployStages(NUMBERS + second))
        .containsExactly("COMPATIBLE stage 'second' is added");
    assertThat(deployStages(NUMBERS + second + first))
        .containsExactly("COMPATIBLE stage 'first' is added again");
  }

  private static String createBranch(String name, String key) {
    return "numbers.keyBy(number -> %s, KeyType.INT).process(\"%s\", (_, _) -> {}, Codecs.INT);"
        .formatted(key, name);
  }

  private List<String> deployStages(String stages) throws IOException {
    return versions.deploySource(SOURCE.formatted(stages));
  }
}
