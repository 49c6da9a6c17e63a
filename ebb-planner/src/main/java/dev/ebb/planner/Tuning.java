package dev.ebb.planner;

import java.util.List;

/** The constants that tune a decision. See journal/decisions/one-forecast.md for their effects. */
public final class Tuning {
  // Step 1: estimate.

  /** A stall, a late report or a burst is shorter than this. What lasts longer is a change. */
  public static final double TRANSIENT_SECONDS = 3;

  /** A VM's speed varies by 15% for seconds, which is not worth a move. */
  public static final double HALF_LIFE_SECONDS = 60;

  /** A task's rate and its cost per record follow their keys, which can change at any time. */
  public static final double TASK_HALF_LIFE_SECONDS = 5;

  /** The most by which the load of a worker that the model does not explain rises per second. */
  public static final double MAX_RESIDUAL_RISE = 0.07;

  /** A busy worker with this much more load than its tasks explain shares its CPU. */
  public static final double MIN_FOREIGN_LOAD = 0.2;

  /** A move loads its workers for this long, with a backlog, cold state and new standbys. */
  public static final double SETTLING_SECONDS = 8;

  /**
   * The weight of a report from that time in the costs. It is not 0, since moves may go on for as
   * long as the costs are wrong.
   */
  public static final double SETTLING_WEIGHT = 0.3;

  /** The most cores that the backlog of a task raises its work to. More would make it look hot. */
  public static final double MAX_CATCH_UP_WORK = 0.4;

  /** The error of a worker's predicted load. Smaller differences are not acted on. */
  public static final double LOAD_TOLERANCE = 0.05;

  /**
   * The first headroom for noise, in squares of the mean relative change of a load from one second
   * to the next. That change is 0.09 on shared one-core VMs, which were late from a load of 0.7.
   */
  public static final double NOISE_HEADROOM = 63;

  /** A worker whose load stays above this is as late as a saturated one. */
  public static final double MAX_LOAD = 0.92;

  /** Below this, a worker's fixed cost leaves so little room that further workers hardly help. */
  public static final double MIN_TARGET_LOAD = 0.55;

  /** Above this, a garbage collection or a checkpoint makes outputs late on a quiet machine too. */
  public static final double MAX_TARGET_LOAD = 0.8;

  // Step 2: forecast.

  /** Short blocks detect a steep ramp early, and long ones detect a shallow ramp despite noise. */
  public static final List<Integer> TREND_BLOCK_SIZES = List.of(3, 5, 9, 15);

  /** A step shows in up to three samples, so this many rises in a row are a ramp. */
  public static final int STEEP_RISE_COUNT = 4;

  /** The standard errors by which the rate must rise, twice in a row, to be a ramp. */
  public static final double TREND_SIGNIFICANCE = 4;

  /** A ramp has ended if one rise is followed by another that is this many times smaller. */
  public static final double RAMP_END_FACTOR = 4;

  /** The factor by which a ramp may steepen before new workers could help, without saturation. */
  public static final double RAMP_STEEPENING = 5;

  /** A ramp is not expected to steepen beyond this many times the rate at its start. */
  public static final double MAX_YOUNG_RAMP_GROWTH = 6;

  /** The most by which a change of the count exceeds the expected rate, to save the next change. */
  public static final double MAX_STEP_GROWTH = 1.25;

  /** Tasks are placed for the rate after this time, by which their moves have ended. */
  public static final double MOVE_SECONDS = 5;

  /** The time in which the workers that a backlog gets should clear it. */
  public static final double CATCH_UP_SECONDS = 5;

  /** The time from a worker's start until it has its tasks, before that has been measured. */
  public static final double INITIAL_FILL_SECONDS = 10;

  /** An input has paused if its rate is below this fraction of its recent peak. */
  public static final double PAUSE_FRACTION = 0.1;

  /** The time for which a paused input keeps its workers. */
  public static final double MAX_PAUSE_SECONDS = 60;

  /** The largest factor between a measured rate and one that is extrapolated from it. */
  public static final double MAX_GROWTH = 2.5;

  /** The time from a worker's start until it carries a full share. */
  public static final double WARM_UP_SECONDS = 20;

  /** The part of a period that must have repeated. */
  public static final double PATTERN_MIN_FRACTION = 0.1;

  /** Fewer values of the history match by chance. */
  public static final int PATTERN_MIN_BUCKETS = 10;

  /** Any lag fits a constant rate, so the logarithm must deviate this far from its mean. */
  public static final double PATTERN_MIN_DEVIATION = 0.08;

  /** The mean difference from one period ago, relative to that deviation. */
  public static final double PATTERN_MAX_ERROR = 0.4;

  // Step 3: optimize.

  /**
   * The headroom for noise counts this many more times, divided by the workers. In a small cluster,
   * a slow worker's tasks find little room on the others.
   */
  public static final double SMALL_CLUSTER_HEADROOM = 1.2;

  /**
   * The further headroom of a worker that all outputs pass, where any stall makes a window late.
   */
  public static final double OUTPUT_HEADROOM = 0.1;

  /** The price, in workers, of a chain on a worker that a packing would not give it. */
  public static final double SURPLUS_HOST_PRICE = 0.2;

  /** A worker is replaced if its tasks load it this many times as much as a typical one. */
  public static final double SWAP_FACTOR = 1.5;

  /** The most of a worker's tasks that one relief moves, since a stall looks like any overload. */
  public static final double MAX_RELIEF_FRACTION = 0.4;

  /**
   * A count is chosen for less than the target load, so that noise does not change it. This is the
   * part of the headroom for noise that it leaves.
   */
  public static final double COUNT_HYSTERESIS = 0.15;

  /** A level load gets workers once its excess over the target, times its seconds, is this much. */
  public static final double MAX_OVERLOAD_SUM = 0.2;

  /** Further workers are added only while 10% more lower an overload by 0.1 divided by this. */
  public static final double OVERLOAD_PRICE = 10;

  /** A scale-in that saturates the rest returns to this many times their count, plus one. */
  public static final double FALLBACK_FACTOR = 1.15;

  /** The time after which an undone scale-in may be repeated at the same demand. */
  public static final double SCALE_IN_RETRY_SECONDS = 300;

  /** A move must repay its price within this time, since differences between machines pass. */
  public static final double PAYBACK_SECONDS = 30;

  /** The price of the risk that a move's pause makes a window late, in worker-seconds. */
  public static final double MOVE_PRICE = 2;

  /** The further price of a move to a worker without the standby, per hot byte. */
  public static final double COPY_PRICE_PER_BYTE = 120e-9;

  /** A task with a larger cache also holds cold rows, which a move does not copy. */
  public static final long MAX_HOT_BYTES = 32 << 20;

  /** The price of compiling a further chain on a worker that serves others. */
  public static final double COLD_CHAIN_PRICE = 8;

  /** The further price of moving a task again. It falls to 0 in {@link #MOVE_COOLDOWN_SECONDS}. */
  public static final double REPEATED_MOVE_PRICE = 30;

  /** The time after a move in which other tasks are moved first. */
  public static final double MOVE_COOLDOWN_SECONDS = 60;

  /** Fewer hosts per chain must repay their moves within this time. The count changes by then. */
  public static final double STRUCTURE_PAYBACK_SECONDS = 180;

  /** A repacking must have been worth its price for this long. */
  public static final double REPACK_SECONDS = 15;

  /** The most that better balance counts for in a repacking, as a fraction of the workers. */
  public static final double MAX_REPACK_SAVING = 0.25;

  /** The workers that a search tries as sources or as targets, so that planning time is linear. */
  public static final int SEARCH_SAMPLE_SIZE = 24;

  /**
   * The part of a disk or of the indexes' memory that state may fill. The rest is for merges and
   * growth.
   */
  public static final double TARGET_STORAGE_USE = 0.9;

  private Tuning() {}
}
