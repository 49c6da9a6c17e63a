package dev.ebb.api.codec;

/**
 * The kinds of sets and maps whose order in an encoding is incidental. A format counts those with
 * several elements, so that the engine learns what a value has held. Pipelines have no use for this
 * class.
 */
public final class UnorderedContainer {
  /** Its order depends on its content, and on the order of insertion within each bucket. */
  public static final UnorderedContainer HASHED = new UnorderedContainer();

  /** Its order differs between processes, as that of {@code Set.of} does. */
  public static final UnorderedContainer RANDOMIZED = new UnorderedContainer();

  @SuppressWarnings("ThreadLocalUsage") // All instances are constants.
  private final ThreadLocal<long[]> writeCount = ThreadLocal.withInitial(() -> new long[1]);

  private UnorderedContainer() {}

  public void countWrite() {
    writeCount.get()[0]++;
  }

  /** Returns how many containers of this kind the current thread has encoded. */
  public long getWriteCount() {
    return writeCount.get()[0];
  }
}
