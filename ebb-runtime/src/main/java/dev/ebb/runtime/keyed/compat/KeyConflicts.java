package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The keys for which several legacy encodings hold a value of one state. No rule can merge two
 * values, even equal counts. So one is in the live table, the others stay in the legacy table, and
 * the key's calls fail until an operator chooses.
 */
final class KeyConflicts {
  static final String TABLE_NAME = "upgrade-conflicts";

  /** What happens to a legacy entry whose target exists. The ordinals are stored. */
  enum Resolution {
    UNDECIDED,
    REPLACE,
    DISCARD
  }

  /**
   * The first entry of one state and one legacy encoding that could not move.
   *
   * @param version a later one scans the table again, and so ignores this conflict
   */
  private record Conflict(
      int version,
      String legacyTable,
      String stateName,
      Bytes encoding,
      String description,
      Resolution resolution) {
    Conflict withResolution(Resolution chosen) {
      return new Conflict(version, legacyTable, stateName, encoding, description, chosen);
    }

    boolean isUndecided() {
      return resolution == Resolution.UNDECIDED;
    }
  }

  private static final Codec<List<Conflict>> CODEC = Codecs.ofList(Codecs.ofRecord(Conflict.class));

  private final TaskState state;
  private final TaskState.Table table;
  private final int version;

  KeyConflicts(TaskState state, int version) {
    this.state = state;
    this.version = version;
    table = state.getTable(TABLE_NAME);
  }

  boolean mayExist() {
    return table.exists();
  }

  /** Records a conflict of {@code key} unless it is known, and returns the operator's choice. */
  Resolution addConflict(
      Bytes key, String legacyTable, String stateName, Bytes encoding, String description) {
    var conflicts = new ArrayList<>(readConflicts(key));
    for (Conflict known : conflicts) {
      if (known.stateName.equals(stateName) && known.encoding.equals(encoding)) {
        return known.resolution;
      }
    }
    conflicts.add(
        new Conflict(version, legacyTable, stateName, encoding, description, Resolution.UNDECIDED));
    selectKey(key).put(CODEC, conflicts);
    return Resolution.UNDECIDED;
  }

  /** Returns the choices that {@code key} awaits, from number 1 on. Number 0 is its live state. */
  List<String> describeChoices(Bytes key) {
    return groupChoices(readConflicts(key)).stream()
        .map(
            choice ->
                choice.stream().map(Conflict::description).collect(Collectors.joining(", and ")))
        .toList();
  }

  /** Stores the choice, and returns the legacy tables that have entries which it decides on. */
  List<String> chooseState(Bytes key, int choice) {
    var conflicts = new ArrayList<>(readConflicts(key));
    List<List<Conflict>> choices = groupChoices(conflicts);
    if (choices.isEmpty() || choice < 0 || choice > choices.size()) {
      return List.of(); // The key's call fails again, and lists the choices.
    }
    List<Conflict> chosen = choice == 0 ? List.of() : choices.get(choice - 1);
    conflicts.replaceAll(
        conflict ->
            conflict.isUndecided()
                ? conflict.withResolution(
                    chosen.contains(conflict) ? Resolution.REPLACE : Resolution.DISCARD)
                : conflict);
    selectKey(key).put(CODEC, conflicts);
    return choices.stream().flatMap(List::stream).map(Conflict::legacyTable).toList();
  }

  private static List<List<Conflict>> groupChoices(List<Conflict> conflicts) {
    return List.copyOf(
        conflicts.stream()
            .filter(Conflict::isUndecided)
            .collect(
                Collectors.groupingBy(Conflict::encoding, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  private List<Conflict> readConflicts(Bytes key) {
    return selectKey(key).getOrDefault(CODEC, List.of()).stream()
        .filter(conflict -> conflict.version == version)
        .toList();
  }

  private TaskState selectKey(Bytes key) {
    StateExpiry.REMAINING_BYTES.encode(key, state.beginKey(table.open()));
    return state;
  }
}
