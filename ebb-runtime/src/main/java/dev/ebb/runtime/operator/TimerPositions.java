package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.runtime.call.RecordPositions;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Names a stage's timer calls for {@code ebb skip}. A timer that fires in the block that sets it is
 * named after the setting call: if it fails, a retry of that block may set it for another time.
 */
final class TimerPositions {
  private final ChainContext chain;
  private final Stage stage;
  private Long2LongOpenHashMap immediatePositions = new Long2LongOpenHashMap(0);
  private long blockNumber = -1;
  private int callTimerCount;

  TimerPositions(ChainContext chain, Stage stage) {
    this.chain = chain;
    this.stage = stage;
  }

  void beginCall() {
    callTimerCount = 0;
  }

  /** Notes that the call at {@code callPosition} has set a timer whose time has been reached. */
  void addImmediateTimer(Object key, long timeMs, long callPosition) {
    if (blockNumber != chain.blockNumber) {
      blockNumber = chain.blockNumber;
      immediatePositions = new Long2LongOpenHashMap();
    }
    callTimerCount++;
    chain.state.requireCommit(); // That resets the count.
    // The call's outputs have the indexes from 0 up.
    immediatePositions.put(
        chain.getTimerPosition(stage, key, timeMs),
        RecordPositions.derivePosition(callPosition, -callTimerCount));
  }

  long getPosition(Object key, long timeMs) {
    long position = chain.getTimerPosition(stage, key, timeMs);
    return blockNumber == chain.blockNumber
        ? immediatePositions.getOrDefault(position, position)
        : position;
  }
}
