package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps all entries of a stream's key under one encoding. A key has that of an earlier release as
 * long as it has state there and none under a preferred one.
 */
final class LegacyKeySelector implements LegacyKeyCodec.Selector {
  private static final String BLOB_TABLE_PREFIX = "blob/";

  /** The other tables in which a key with state has an entry that is named by the key alone. */
  private static final List<String> TABLE_PREFIXES =
      List.of("values", "value/", "timers-value/", "map/", "list/");

  private final TaskState state;

  /**
   * Whether an encoding had state. A batch's rows and calls rely on a choice that does not change.
   */
  private final Map<Bytes, Boolean> presence = new HashMap<>();

  /** The canonical encodings that were chosen in preference to others. */
  private final Set<Bytes> choices = new HashSet<>();

  LegacyKeySelector(TaskState state) {
    this.state = state;
  }

  @Override
  public Bytes selectEncoding(LegacyKeyCodec.Candidates candidates) {
    // Only its name finds a blob, so any key may have one unless markExactKey has excluded that.
    Bytes selected =
        candidates
            .findEncoding(encoding -> presence.computeIfAbsent(encoding, this::hasState))
            .orElseGet(
                () ->
                    findTables(BLOB_TABLE_PREFIX).findAny().isPresent()
                        ? candidates.blobEncoding()
                        : candidates.canonical());
    if (selected.equals(candidates.canonical())) {
      choices.add(selected);
    }
    return selected;
  }

  /**
   * Records that the key with {@code encoding} has a blob in {@code blobTable}, if it had a choice.
   */
  void markExactKey(int blobTable, Bytes encoding) {
    if (choices.contains(encoding)) {
      state.beginKey(blobTable).writeRaw(encoding.array(), encoding.offset(), encoding.length());
      state.putRaw(Bytes.EMPTY);
    }
  }

  boolean hasChoices() {
    return !choices.isEmpty();
  }

  void clearChoices() {
    choices.clear();
    presence.clear();
  }

  boolean hasState(Bytes encoding) {
    return Stream.concat(TABLE_PREFIXES.stream(), Stream.of(BLOB_TABLE_PREFIX))
        .flatMapToInt(this::findTables)
        .anyMatch(
            table -> {
              var key = new Encoder();
              key.writeVarLong(table);
              key.writeRaw(encoding.array(), encoding.offset(), encoding.length());
              return state.containsEntry(key);
            });
  }

  private IntStream findTables(String prefix) {
    List<String> names = state.getTableNames();
    return IntStream.range(0, names.size()).filter(table -> names.get(table).startsWith(prefix));
  }
}
