package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ScratchBuffers;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.runtime.schema.StateSchemas;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A task's store, divided into named tables. Every key starts with its table's number.
 *
 * <p>An access takes two steps, so that it allocates no key: {@link #beginKey} and writes to the
 * returned encoder build the current key, which the other methods then use.
 */
public final class TaskState {
  /** A table, which gets its number when it is first opened. */
  public final class Table {
    private final String name;
    private int number;

    private Table(String name) {
      this.name = name;
      number = numbersByName.getOrDefault(name, -1);
    }

    public boolean exists() {
      return number >= 0;
    }

    public int getNumber() {
      return number;
    }

    /** Returns the number, and creates the table if it does not exist. */
    public int open() {
      if (number < 0) {
        number = tableNames.size();
        tableNames.add(name);
        numbersByName.put(name, number);
      }
      return number;
    }
  }

  private final TaskStore store;
  private final List<String> tableNames;
  private final Map<String, Integer> numbersByName = new HashMap<>();
  private final StateSchemas schemas;
  private final StateLimits limits;
  private final Map<String, Table> tables = new HashMap<>();
  private final ScratchBuffers buffers = new ScratchBuffers();
  private final Decoder decoder = buffers.createCopyingDecoder();
  private final Encoder key = buffers.createEncoder();
  private final Encoder value = buffers.createEncoder();
  private boolean needsCommit;
  private @Nullable StackProbe stackProbe;

  /** The missed read or the exceeded limit that ends the current call. */
  private @Nullable Error miss;

  public TaskState(TaskStore store, List<String> tableNames, Map<String, SchemaHistory> schemas) {
    this.store = store;
    this.tableNames = new ArrayList<>(tableNames);
    for (int number = 0; number < tableNames.size(); number++) {
      numbersByName.putIfAbsent(tableNames.get(number), number);
    }
    this.schemas = new StateSchemas(schemas);
    limits = new StateLimits(store);
  }

  /** Returns a view of the same store whose new tables and schemas stay out of this one. */
  public TaskState createDetachedView() {
    return new TaskState(store, tableNames, schemas.takeSnapshot());
  }

  public StateSchemas getSchemas() {
    return schemas;
  }

  public StateLimits getLimits() {
    return limits;
  }

  /** Counts the task's names of states toward {@code budget}, until it leaves that. */
  public void joinBudget(StateNameBudget budget) {
    limits.joinBudget(
        budget,
        schemas.takeSnapshot().keySet().stream().filter(name -> !name.startsWith("key/")).toList());
  }

  /** Precedes the use of a user's state, and ends the call if the task can take no new one. */
  void admitState(String tableName) {
    if (schemas.findLatestSchema(tableName).isEmpty()) {
      throwIfExceeded(limits.admitName(tableName));
    }
  }

  public TaskStore getStore() {
    return store;
  }

  /** Returns the source of each reused buffer that may get a record, a key or a value. */
  public ScratchBuffers getBuffers() {
    return buffers;
  }

  /** Frees what a large record or value has left in buffers. Call it between transactions. */
  public void trimBuffers() {
    buffers.releaseLargeArrays();
    store.trimBuffers();
  }

  /** Returns the names by table number, which a snapshot must keep with the store's content. */
  public List<String> getTableNames() {
    return List.copyOf(tableNames);
  }

  public String getTableName(int table) {
    return tableNames.get(table);
  }

  /** Returns the number of the table {@code name}, and creates the table at its first use. */
  public int openTable(String name) {
    return getTable(name).open();
  }

  public Table getTable(String name) {
    return tables.computeIfAbsent(name, Table::new);
  }

  /** Gives a table another name, so that {@code name} is absent again. Neither may be in use. */
  public void renameTable(String name, String newName) {
    int number = Objects.requireNonNull(numbersByName.remove(name));
    tableNames.set(number, newName);
    numbersByName.merge(newName, number, Math::min);
    tables.remove(name);
    tables.remove(newName);
  }

  /**
   * Returns whether the transaction has done more than to read and overwrite cached entries by
   * their addresses.
   */
  public boolean needsCommit() {
    return needsCommit;
  }

  public void requireCommit() {
    needsCommit = true;
  }

  void clearCommitFlag() {
    needsCommit = false;
  }

  /** Slows the accesses, so that a stack overflow of untried code leaves the store intact. */
  public void enableStackProbe() {
    stackProbe = new StackProbe();
  }

  /** Precedes each use of the store by user code. */
  void probeStack() {
    if (stackProbe != null) {
      stackProbe.recordAccess();
    }
  }

  public Encoder beginKey(int table) {
    probeStack();
    needsCommit = true;
    key.clear();
    key.writeVarLong(table);
    return key;
  }

  public <V> @Nullable V get(Codec<V> codec) {
    return readInto(value) ? decodeValue(codec) : null;
  }

  /** Returns the stored bytes, which are valid until the next get or put. */
  @Nullable Encoder findValue() {
    return readInto(value) ? value : null;
  }

  /** Decodes the result of {@link #findValue}. */
  <V> V decodeValue(Codec<V> codec) {
    decoder.reset(value.getArray(), 0, value.getSize());
    return codec.decode(decoder);
  }

  /** Returns whether {@code otherKey} has an entry, and leaves the current key as it is. */
  public boolean containsEntry(Encoder otherKey) {
    needsCommit = true;
    return readRange(otherKey, 0, new byte[0], 0) >= 0;
  }

  /** Replaces the content of {@code target} with the stored bytes, if there are any. */
  boolean readInto(Encoder target) {
    try {
      return store.get(key, target);
    } catch (StateUnavailableException e) {
      throw recordMiss(e);
    }
  }

  /** Returns a copy of the stored bytes. */
  public byte @Nullable [] getRaw() {
    var copy = new Encoder(0); // It grows to the exact size.
    if (!readInto(copy)) {
      return null;
    }
    return copy.getSize() == copy.getArray().length ? copy.getArray() : copy.toByteArray();
  }

  public <V> V getOrDefault(Codec<V> codec, V defaultValue) {
    V stored = get(codec);
    return stored == null ? defaultValue : stored;
  }

  /** Reads an entry that another entry refers to. */
  public <V> V getExisting(Codec<V> codec) {
    return Objects.requireNonNull(get(codec), "a referenced state entry is absent");
  }

  /** See {@link TaskStore#read}. */
  public int read(int offset, byte[] target, int length) {
    return readRange(key, offset, target, length);
  }

  /** See {@link TaskStore#addPrefetch}. */
  public void addPrefetch(int valueOffset) {
    store.addPrefetch(key, valueOffset);
  }

  /** See {@link TaskStore#preload}. */
  public void preload() {
    store.preload(key);
  }

  public <V> void put(Codec<V> codec, V newValue) {
    Encoder encoded = encodeValue(codec, newValue);
    putRaw(encoded.getArray(), encoded.getSize());
  }

  /** Returns the encoding of {@code newValue}, which is valid until the next get or put. */
  <V> Encoder encodeValue(Codec<V> codec, V newValue) {
    value.clear();
    codec.encode(newValue, value);
    return value;
  }

  public void putRaw(Bytes content) {
    throwIfExceeded(limits.recordWrite(key.getSize() + content.length()));
    store.put(key, content.array(), content.offset(), content.length());
  }

  public void putRaw(byte[] content, int length) {
    throwIfExceeded(limits.recordWrite(key.getSize() + length));
    store.put(key, content, 0, length);
  }

  public void remove() {
    store.remove(key);
  }

  /** Starts a call of user code, which must end with {@link #rethrowMiss}. */
  public void clearMiss() {
    if (miss != null) {
      miss = null;
    }
  }

  /**
   * Throws if a read of the call has missed. User code may have caught or wrapped that error, as
   * reflection does, and the call's outcome would then depend on the cache.
   */
  public void rethrowMiss() {
    limits.endCall();
    if (miss != null) {
      throw miss;
    }
  }

  public StateUnavailableException recordMiss(StateUnavailableException newMiss) {
    miss = newMiss;
    needsCommit = true;
    return newMiss;
  }

  private void throwIfExceeded(@Nullable StateLimitError error) {
    if (error != null) {
      miss = error;
      needsCommit = true;
      throw error;
    }
  }

  private int readRange(Encoder storeKey, int offset, byte[] target, int length) {
    try {
      return store.read(storeKey, offset, target, length);
    } catch (StateUnavailableException e) {
      throw recordMiss(e);
    }
  }
}
