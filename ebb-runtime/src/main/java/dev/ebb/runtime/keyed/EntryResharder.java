package dev.ebb.runtime.keyed;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.keyed.compat.ConvertedKeys;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the entries of one task to the shards of another shard count. Each task has numbered its
 * tables in the order of their first use, so the numbers in keys, rows and wakeups are replaced.
 */
public final class EntryResharder {
  /** Receives what belongs to each new shard. The bytes are valid only during the call. */
  public interface Output {
    void addEntry(int shard, Bytes key, Bytes value);

    /** Takes the arguments of {@link WakeupWriter#addWakeup}, whose order must be kept. */
    void addWakeup(int shard, String queueName, long dueTimeMs, Bytes wakeup);
  }

  /** Builds the timer queues of a new shard. */
  public static final class WakeupWriter {
    private final TaskState state;
    private final Map<String, WakeupQueue> queues = new HashMap<>();
    private final Encoder encoded = new Encoder();

    public WakeupWriter(TaskState state) {
      this.state = state;
    }

    public void addWakeup(String queueName, long dueTimeMs, Bytes wakeup) {
      encoded.clear();
      encoded.writeRaw(wakeup.array(), wakeup.offset(), wakeup.length());
      queues
          .computeIfAbsent(queueName, name -> new WakeupQueue(state, name))
          .add(dueTimeMs, encoded);
    }
  }

  private static final Set<String> KEYED_KINDS =
      Set.of("values", "value", "map", "sorted", "list", "blob", "timers-value");

  private final TaskState state;
  private final KeyType<Object> keyType;
  private final KeyForm form;
  private final @Nullable BiPredicate<String, Object> alteredKeyCheck;
  private final Codec<Object> wakeupCodec;
  private final List<Codec<Object>> keyCodecsByTable;
  private final int shardCount;
  private final Output output;
  private final List<String> tableNames;
  private final List<String> tableKinds;
  private final int[] newTableNumbers;
  private final ShardSelector shardSelector = new ShardSelector();
  private final Encoder encoded = new Encoder();

  /** Creates a resharder of {@code state} for shards with the tables {@code newTableNames}. */
  public EntryResharder(
      TaskState state,
      List<String> newTableNames,
      Layout layout,
      KeyType<Object> keyType,
      int shardCount,
      Output output) {
    this.state = state;
    this.keyType = keyType;
    form = StateUpgrade.readKeyForm(state, layout, keyType);
    alteredKeyCheck = StateUpgrade.findAlteredKeyCheck(state, layout, keyType);
    wakeupCodec = form.getWakeupCodec();
    this.shardCount = shardCount;
    this.output = output;
    tableNames = state.getTableNames();
    keyCodecsByTable =
        tableNames.stream()
            .map(name -> UnreadableKey.extendToRemovedVariants(state, form.getTableDecoder(name)))
            .toList();
    tableKinds = tableNames.stream().map(EntryResharder::getKind).toList();
    newTableNumbers = tableNames.stream().mapToInt(newTableNames::indexOf).toArray();
  }

  /**
   * Returns the distinct table names of a chain's tasks, in an order for its new shards.
   *
   * @throws IllegalArgumentException if a row cannot name all their columns
   */
  public static List<String> mergeTableNames(List<List<String>> tableNamesByTask) {
    List<String> tableNames = tableNamesByTask.stream().flatMap(List::stream).toList();
    List<String> columns =
        tableNames.stream().filter(name -> getKind(name).endsWith("column")).distinct().toList();
    if (columns.size() > ValueRows.MAX_COLUMN) {
      throw new IllegalArgumentException(
          "a chain has %d small value states, but can change its shard count only with up to %d"
              .formatted(columns.size(), ValueRows.MAX_COLUMN));
    }
    var merged = new LinkedHashSet<>(columns);
    merged.addAll(tableNames);
    merged.removeIf(name -> StateUpgrade.isStaleMarker(name, tableNamesByTask));
    return List.copyOf(merged);
  }

  /**
   * Returns false if the entry {@code key} lacks a part of its text form, such as the order of a
   * set. The decoded key then belongs to another shard than {@code oldShard}.
   */
  public boolean canMoveEntry(Bytes key, int oldShard, int oldShardCount) {
    var decoder = new Decoder(key);
    int table = (int) decoder.readVarLong();
    if (!KEYED_KINDS.contains(tableKinds.get(table))) {
      return true;
    }
    Object decoded = keyCodecsByTable.get(table).decode(decoder);
    return decoded instanceof UnreadableKey
        || shardSelector.selectShard(keyType, decoded, oldShardCount) == oldShard;
  }

  /** Returns whether JSON may have altered the text form of the entry {@code key}. */
  public boolean mayHaveAlteredKey(Bytes key) {
    var decoder = new Decoder(key);
    int table = (int) decoder.readVarLong();
    if (alteredKeyCheck == null || !KEYED_KINDS.contains(tableKinds.get(table))) {
      return false;
    }
    Object decoded = keyCodecsByTable.get(table).decode(decoder);
    return !(decoded instanceof UnreadableKey)
        && alteredKeyCheck.test(tableNames.get(table), decoded);
  }

  /**
   * Passes on one entry of the task's store, and returns false if its key has no known shard.
   *
   * @param hashFinder gives the {@link ShardSelector#computeHash hash} of an {@link UnreadableKey}
   */
  public boolean tryMoveEntry(Bytes key, Bytes value, Function<Bytes, OptionalInt> hashFinder) {
    var decoder = new Decoder(key);
    int table = (int) decoder.readVarLong();
    String kind = tableKinds.get(table);
    switch (kind) {
      case "values" -> {
        return tryMoveKeyedEntry(
            table, decoder, ValueRows.renumberColumns(value, newTableNumbers), hashFinder);
      }
      case "value",
          "map",
          "sorted",
          "list",
          "blob",
          "ttl",
          "timers-value",
          "timer-overflow",
          "timer-pages",
          "timer-origins",
          ConvertedKeys.TABLE_NAME -> {
        return tryMoveKeyedEntry(table, decoder, value, hashFinder);
      }
      case "timer-buckets" -> {
        String queueName = tableNames.get(table).substring(kind.length() + 1);
        long dueTimeMs = decoder.readVarLong();
        new WakeupQueue(state, queueName)
            .readBucket(dueTimeMs, chunk -> moveWakeups(queueName, dueTimeMs, chunk, hashFinder));
      }
      case "timer-chunks", "timer-times" -> {} // A queue is rebuilt from its buckets.

      default ->
          throw new IllegalStateException(
              "table '" + tableNames.get(table) + "' has an unknown kind");
    }
    return true;
  }

  private boolean tryMoveKeyedEntry(
      int table, Decoder key, Bytes value, Function<Bytes, OptionalInt> hashFinder) {
    Bytes suffix = key.readRaw(key.getRemaining());
    OptionalInt shard =
        findShard(keyCodecsByTable.get(table).decode(new Decoder(suffix)), hashFinder);
    if (shard.isEmpty()) {
      return false;
    }
    encoded.clear();
    encoded.writeVarLong(newTableNumbers[table]);
    encoded.writeRaw(suffix.array(), suffix.offset(), suffix.length());
    output.addEntry(shard.getAsInt(), encoded.asBytes(), value);
    return true;
  }

  private void moveWakeups(
      String queueName, long dueTimeMs, Bytes chunk, Function<Bytes, OptionalInt> hashFinder) {
    form.beginBatch();
    for (var decoder = new Decoder(chunk); decoder.getRemaining() > 0; ) {
      int keyStart = chunk.length() - decoder.getRemaining();
      Object key = wakeupCodec.decode(decoder);
      encoded.clear();
      encoded.writeRaw(
          chunk.array(),
          chunk.offset() + keyStart,
          chunk.length() - decoder.getRemaining() - keyStart);
      if (StateUpgrade.isDeadlineQueue(queueName)) {
        StateUpgrade.copyDeadlineWakeup(decoder, encoded, newTableNumbers);
      } else {
        StageTimers.OVERFLOW_TIME_CODEC.encode(
            StageTimers.OVERFLOW_TIME_CODEC.decode(decoder), encoded);
      }
      findShard(key, hashFinder)
          .ifPresent(shard -> output.addWakeup(shard, queueName, dueTimeMs, encoded.asBytes()));
    }
  }

  private OptionalInt findShard(Object key, Function<Bytes, OptionalInt> hashFinder) {
    return key instanceof UnreadableKey unreadable
        ? hashFinder.apply(unreadable.encoding()).stream().map(hash -> hash % shardCount).findAny()
        : OptionalInt.of(shardSelector.selectShard(keyType, key, shardCount));
  }

  private static String getKind(String tableName) {
    String kind = tableName.split("/", 2)[0];
    // An entry moves with its deadline.
    return kind.startsWith(StateExpiry.TABLE_PREFIX)
        ? kind.substring(StateExpiry.TABLE_PREFIX.length())
        : kind;
  }
}
