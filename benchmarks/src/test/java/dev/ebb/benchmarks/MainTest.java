package dev.ebb.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          fleet --fault 5:reboot               | kill-worker, kill-leader, pause-worker
          fleet --fault 40:kill-worker         | not within the timed phase
          fleet --workers 3 --max-workers 5    | either --workers
          fleet --min-workers 3                | either --workers
          fleet --rate 10 --day-peak-rate 10   | only one of
          fleet --rate 0                       | must be positive
          fleet --rate-points 0:1,5            | expected seconds:rate
          fleet --duration soon                | expected a duration
          fleet --cpus a-b                     | expected a CPU list
          fleet --trucks 0                     | --trucks must be from 1
          run                                  | --seed is required
          generate --seed 1 --generator-count 2 | shared --start-time
          generate --seed 1 --generator-index 1 | outside 0 to 0
          """)
  void explainsInvalidOptions(String arguments, String expectedMessage) {
    var errors = new StringWriter();

    int exitCode =
        Main.createCommandLine().setErr(new PrintWriter(errors)).execute(arguments.split(" "));

    assertThat(exitCode).isNotZero();
    assertThat(errors.toString()).contains(expectedMessage);
  }
}
