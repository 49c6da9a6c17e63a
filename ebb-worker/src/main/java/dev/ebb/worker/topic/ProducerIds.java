package dev.ebb.worker.topic;

/** A producer id holds the time of its allocation, and the generation of the allocating member. */
public final class ProducerIds {
  private static final int GENERATION_BITS = 20;

  private ProducerIds() {}

  public static long createId(long allocationTimeMs, long generation) {
    return (allocationTimeMs << GENERATION_BITS) + generation % (1 << GENERATION_BITS);
  }

  public static long getAllocationTimeMs(long producerId) {
    return producerId >> GENERATION_BITS;
  }
}
