package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.EncodedState;
import dev.ebb.runtime.keyed.KeyTimers;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.StateUnavailableException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps all entries of a stream's key under one encoding. A key has that of an earlier release as
 * long as it has state there and none under a preferred one.
 */
final class LegacyKeySelector implements LegacyKeyCodec.Selector {
  /** The most significant content of a key's entries under one encoding, in ascending order. */
  private enum Content {
    NONE,
    /** The wakeups of timers that have fired or were deleted. */
    WAKEUPS,
    TIMERS,
    VALUES
  }

  private static final String BLOB_TABLE_PREFIX = "blob/";

  /** The other tables in which a key with state has an entry that is named by the key alone. */
  private static final List<String> TABLE_PREFIXES =
      List.of("values", "value/", "timers-value/", "map/", "list/");

  private final TaskState state;

  /**
   * The state that an encoding had. A batch's rows and calls rely on a choice that does not change.
   */
  private final Map<Bytes, Content> presence = new HashMap<>();

  /** The canonical encodings that were chosen in preference to others. */
  private final Set<Bytes> choices = new HashSet<>();

  LegacyKeySelector(TaskState state) {
    this.state = state;
  }

  @Override
  public Bytes selectEncoding(LegacyKeyCodec.Candidates candidates) {
    // Only its name finds a blob, so any key may have one unless markExactKey has excluded that.
    Bytes selected =
        findEncodingWithValues(candidates)
            .or(() -> candidates.findEncoding(each -> getContent(each) != Content.NONE))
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
    return findTablesWithEntry(encoding).findAny().isPresent();
  }

  private Optional<Bytes> findEncodingWithValues(LegacyKeyCodec.Candidates candidates) {
    return candidates.hasArbitraryOrder()
        ? candidates.findEncoding(encoding -> getContent(encoding) == Content.VALUES)
        : Optional.empty();
  }

  private Content getContent(Bytes encoding) {
    return presence.computeIfAbsent(encoding, this::readContent);
  }

  private Content readContent(Bytes encoding) {
    return findTablesWithEntry(encoding)
        .mapToObj(table -> readCells(table, encoding))
        .flatMap(List::stream)
        .map(LegacyKeySelector::classifyCell)
        .max(Comparator.naturalOrder())
        .orElse(Content.NONE);
  }

  private static Content classifyCell(EncodedState.Cell cell) {
    KeyTimers timers = KeyTimers.decodeCell(cell);
    if (timers == null) {
      return Content.VALUES;
    }
    return timers.hasTimers() ? Content.TIMERS : Content.WAKEUPS;
  }

  /** Omits the bytes of an entry that cannot hold timers, since it may be large. */
  private List<EncodedState.Cell> readCells(int table, Bytes encoding) {
    String tableName = state.getTableNames().get(table);
    var value = new Encoder();
    if (tableName.equals("values") || tableName.startsWith(KeyTimers.TABLE_PREFIX)) {
      try {
        var _ = state.getStore().get(createStoreKey(table, encoding), value);
      } catch (StateUnavailableException e) {
        throw state.recordMiss(e);
      }
    }
    return EncodedState.listCells(state, tableName, value.asBytes());
  }

  private IntStream findTablesWithEntry(Bytes encoding) {
    return Stream.concat(TABLE_PREFIXES.stream(), Stream.of(BLOB_TABLE_PREFIX))
        .flatMapToInt(this::findTables)
        .filter(table -> state.containsEntry(createStoreKey(table, encoding)));
  }

  private static Encoder createStoreKey(int table, Bytes encoding) {
    var key = new Encoder();
    key.writeVarLong(table);
    key.writeRaw(encoding.array(), encoding.offset(), encoding.length());
    return key;
  }

  private IntStream findTables(String prefix) {
    List<String> names = state.getTableNames();
    return IntStream.range(0, names.size()).filter(table -> names.get(table).startsWith(prefix));
  }
}
