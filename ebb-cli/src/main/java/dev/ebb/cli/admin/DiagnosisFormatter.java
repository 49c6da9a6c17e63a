package dev.ebb.cli.admin;

import dev.ebb.admin.topics.DeadLetterExamples;
import dev.ebb.coordinator.diagnosis.Diagnosis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The lines of {@code ebb status} on stages, keys and errors. */
final class DiagnosisFormatter {
  private static final int MAX_STAGE_COUNT = 8;
  private static final double MIN_STAGE_CORES = 0.005;

  private DiagnosisFormatter() {}

  static String formatCauses(Diagnosis diagnosis, DeadLetterExamples.Page examples) {
    var lines = new ArrayList<String>();
    diagnosis.stages().stream()
        .filter(stage -> stage.cores() >= MIN_STAGE_CORES)
        .sorted(Comparator.comparingDouble(Diagnosis.StageLoad::cores).reversed())
        .limit(MAX_STAGE_COUNT)
        .forEach(
            stage ->
                lines.add("stage       %s: %.2f cores".formatted(stage.stage(), stage.cores())));
    diagnosis.hotKeys().stream()
        .collect(
            Collectors.groupingBy(Diagnosis.HotKey::chain, LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(keys -> selectHottest(keys).forEach(key -> lines.add(formatKey(key))));
    for (Diagnosis.DeadLetterGroup group : diagnosis.deadLetterGroups()) {
      Optional<DeadLetterExamples.Example> pending =
          examples.examples().stream()
              .filter(
                  each -> each.stage().equals(group.stage()) && each.error().equals(group.error()))
              .findFirst();
      lines.add(
          "error       %s: %,d of %s%s"
              .formatted(
                  group.stage(),
                  group.count(),
                  group.error(),
                  pending.isEmpty() && examples.atEnd() ? ", and none is pending" : ""));
      pending.ifPresent(
          example -> {
            lines.add("  example   %s %s".formatted(example.message(), example.frame()));
            lines.add("  record    " + example.record());
            lines.add("  replay    " + group.replayCommand());
          });
    }
    // Keys and records must not reach the terminal as escape sequences or further lines.
    return lines.stream()
        .map(line -> line.replaceAll("[\\p{Cc}\\p{Cf}]", "?") + "\n")
        .collect(Collectors.joining());
  }

  /** Returns one chain's first key by time, and its first by records. The JSON form has more. */
  private static Stream<Diagnosis.HotKey> selectHottest(List<Diagnosis.HotKey> keys) {
    return Stream.of(
            Collections.max(keys, Comparator.comparingDouble(Diagnosis.HotKey::cores)),
            Collections.max(keys, Comparator.comparingDouble(Diagnosis.HotKey::rate)))
        .distinct();
  }

  private static String formatKey(Diagnosis.HotKey key) {
    return "hot key     %s in %s: %.0f%% of the chain's records, %.0f%% of its time; %,.0f/s, %.2f cores%s"
        .formatted(
            key.key() == null ? "(needs the consume right)" : "'" + key.key() + "'",
            key.chain(),
            100 * key.recordShare(),
            100 * key.timeShare(),
            key.rate(),
            key.cores(),
            key.limitsRate() ? "; it limits the rate" : "");
  }
}
