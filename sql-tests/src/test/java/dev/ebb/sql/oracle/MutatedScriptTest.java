package dev.ebb.sql.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ebb.deploy.SqlCompiler;
import dev.ebb.simulation.Fuzzer;
import dev.ebb.sql.SqlPipeline;
import dev.ebb.sql.compiler.ScriptCompiler;
import dev.ebb.sql.plan.Plan;
import dev.ebb.testkit.TestDriver;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A script with random typos is refused with a position, or else runs without a failure. */
class MutatedScriptTest {
  private static final int MUTANTS_PER_SEED = 25;
  private static final List<String> EXTRA_TOKENS =
      List.of(
          "NULL",
          "*",
          "?",
          "()",
          "1",
          "'a'",
          "t.arrival",
          "t.*",
          "COUNT(*)",
          "INTERVAL '1' DAY",
          "ARRAY[NULL]",
          "ROW(NULL)",
          "(1, 2)",
          "ROW_NUMBER() OVER ()",
          "DISTINCT",
          "LATERAL",
          "DEFAULT",
          "x'00'",
          "TIME '10:00:00'",
          "1e999",
          "CURRENT_USER",
          "NATURAL");

  static IntStream listSeeds() {
    return IntStream.range(0, Fuzzer.scaleCount(40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void isRefusedOrRuns(int seed) {
    OracleCase oracleCase = OracleCase.generate(seed);
    var choices = new Choices(seed);
    for (int count = 0; count < MUTANTS_PER_SEED; count++) {
      String script = mutateScript(oracleCase.script(), choices);
      assertThatCode(() -> runUnlessRefused(script, oracleCase))
          .as(script)
          .doesNotThrowAnyException();
    }
  }

  private static void runUnlessRefused(String script, OracleCase oracleCase) {
    Plan plan;
    try {
      plan = Plan.decode(new ScriptCompiler().compileScript("job.sql", script, null, 1).plan());
    } catch (SqlCompiler.RefusedScriptException refusal) {
      assertThat(refusal).hasMessageMatching("job\\.sql:\\d+:\\d+: .+");
      return;
    }
    new ScriptCompiler().explainPlan(plan.encode());
    List<String> topics =
        plan.inserts().stream()
            .flatMap(insert -> insert.query().listScans().stream())
            .map(scan -> scan.table().topic())
            .toList();
    // Closing it would only repeat the steps.
    TestDriver driver = TestDriver.startStages(pipeline -> SqlPipeline.addStages(pipeline, plan));
    oracleCase.steps().stream()
        .flatMap(List::stream)
        .filter(change -> topics.contains(change.topic()))
        .forEach(change -> driver.sendMessage(change.topic(), change.message()));
    assertThat(driver.takeDeadLetters()).allMatch(letter -> letter.contains(".parse,"));
  }

  private static String mutateScript(String script, Choices choices) {
    var tokens =
        new ArrayList<>(
            Pattern.compile("'(''|[^'])*+'|[\\w.]+|\\S")
                .matcher(script)
                .results()
                .map(MatchResult::group)
                .toList());
    int index =
        choices.chooseInt(
            choices.chooseWithPercent(10)
                ? 0
                : Math.max(tokens.indexOf("SELECT"), tokens.indexOf("select")),
            tokens.size() - 1);
    String other = choices.chooseFrom(choices.chooseWithPercent(50) ? EXTRA_TOKENS : tokens);
    List<Integer> operandIndexes =
        IntStream.range(0, tokens.size())
            .filter(each -> tokens.get(each).matches("\\w\\.\\w+"))
            .boxed()
            .toList();
    switch (choices.chooseInt(0, 5)) {
      case 0 -> tokens.remove(index);
      case 1 -> tokens.add(index, other);
      case 2 -> tokens.set(index, other);
      case 3 ->
          tokens.set(
              choices.chooseFrom(operandIndexes), tokens.get(choices.chooseFrom(operandIndexes)));
      default -> tokens.set(choices.chooseFrom(operandIndexes), choices.chooseFrom(EXTRA_TOKENS));
    }
    return String.join(" ", tokens).replaceAll("([<>|]) ([=>|])", "$1$2");
  }
}
