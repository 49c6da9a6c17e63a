package dev.ebb.admin.monitoring;

import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.diagnosis.Diagnosis;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The metrics of a {@link Diagnosis}. No label has a key, since keys are users' data. */
final class DiagnosisMetrics {
  private DiagnosisMetrics() {}

  static void addDiagnosis(PrometheusText text, ClusterStatus status) {
    Diagnosis diagnosis = status.diagnosis();
    text.add(
        "offered_records_per_second",
        "The rate at which producers create records.",
        diagnosis.offeredRate());
    text.add(
        "offered_rate_age_seconds",
        "How long ago producers with a backlog had the offered rate.",
        diagnosis.offeredRateAgeMs() / 1e3);
    Long delayMs = diagnosis.delayMs();
    text.add(
        "delay_seconds",
        "The p99 latency that clients see, or the age of a late record that still waits.",
        delayMs == null ? Double.NaN : delayMs / 1e3);
    text.add(
        "stage_execution_cores",
        "The time that a stage runs.",
        diagnosis.stages(),
        stage -> Map.of("chain", stage.chain(), "stage", stage.stage()),
        Diagnosis.StageLoad::cores);
    text.add(
        "hottest_key_records_per_second",
        "The highest rate of one key.",
        "chain",
        findMaxima(diagnosis, Diagnosis.HotKey::rate));
    text.add(
        "hottest_key_cores",
        "The highest execution time of one key.",
        "chain",
        findMaxima(diagnosis, Diagnosis.HotKey::cores));
    text.add(
        "limited_by_key", "Whether one key limits the rate.", diagnosis.keyLimit() == null ? 0 : 1);
    if (status.tasks().hasCompleteTotals()) {
      text.add(
          "stage_dead_letters_total",
          "The dead letters written, by the class of their error.",
          diagnosis.deadLetterGroups(),
          group -> Map.of("stage", group.stage(), "error", group.error()),
          Diagnosis.DeadLetterGroup::count);
    }
  }

  private static Map<String, Double> findMaxima(
      Diagnosis diagnosis, Function<Diagnosis.HotKey, Double> measure) {
    return diagnosis.hotKeys().stream()
        .collect(Collectors.toMap(Diagnosis.HotKey::chain, measure, Math::max, TreeMap::new));
  }
}
