package dev.ebb.faults.pipeline;

/** The state of one key of one stage: the count of its events, and a hash of their sequence. */
public record ChainState(long count, long hash) {
  public static final ChainState INITIAL = new ChainState(0, 0);

  public ChainState append(EventId event) {
    long mixed = (hash ^ ((long) event.key() << 32 | event.sequence())) * 0x9e3779b97f4a7c15L;
    return new ChainState(count + 1, mixed ^ (mixed >>> 29));
  }
}
