package dev.ebb.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.planner.CapacityEstimate;
import dev.ebb.planner.CostModel;
import dev.ebb.planner.CostTerm;
import dev.ebb.planner.Explanation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The text of {@code ebb plan}. */
class PlanFormatterTest {
  private static final Map<CostTerm, Double> TERMS =
      Map.of(CostTerm.EXECUTION, 0.5, CostTerm.MESSAGES, 0.12);

  @Test
  void explainsTheCountAndEachWorker() {
    var costs = new CostModel(List.of(50_000.0), 1.1, 20, 50, 4, 400_000, 0.04, 0, 0.05);
    var worker =
        new Explanation.WorkerLoad(7, 1, 0.66, 0.71, Map.of(CostTerm.EXECUTION, 0.48), TERMS);
    var explanation =
        new Explanation(
            40_000,
            40_000,
            0.73,
            5,
            0.86,
            "the CPU of node-7",
            1_440.0,
            costs,
            List.of("parse+enrich"),
            List.of(worker));

    String text =
        PlanFormatter.formatPlan(
            new ClusterStatus.PlanSummary(5, "the reason", 0, 34, explanation));

    assertThat(text)
        .contains(
            "5: the reason",
            "the busiest worker would be at 86% load",
            "repeating every 1,440 s",
            "55,000 ns per record in parse+enrich")
        .containsPattern("7 +1.00 +71/66 +50/48");
  }

  @Test
  void saysWhyARateIsNotSustainable() {
    String text =
        PlanFormatter.formatEstimate(new CapacityEstimate(9e6, 2e6, 40, 0.73, TERMS, "the limit"));

    assertThat(text)
        .contains(
            "2,000,000 records/s need 40 workers at the target load of 73%",
            "9,000,000 records/s may not be sustainable: the limit");
  }
}
