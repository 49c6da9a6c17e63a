package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.BitSet;

/** What moves cost once, in worker-seconds. */
final class MovePrices {

  private MovePrices() {}

  /** Returns the price of all moves that {@code placement} needs. */
  static double priceMoves(Placement placement) {
    return placement.getBins().stream().mapToDouble(MovePrices::priceArrivals).sum();
  }

  /** Returns the price of getting {@code task} from its location to {@code target}. */
  static double priceMove(TaskProfile task, Bin target) {
    if (task.isLocatedOn(target)) {
      return 0;
    }
    long hotBytes =
        Math.min(task.cachedBytes() + task.footprint().indexBytes(), Tuning.MAX_HOT_BYTES);
    return Tuning.MOVE_PRICE
        + (task.hasStandbyOn(target) ? 0 : Tuning.COPY_PRICE_PER_BYTE * hotBytes)
        + Tuning.REPEATED_MOVE_PRICE
            * Math.max(0, 1 - task.secondsSinceMove() / Tuning.MOVE_COOLDOWN_SECONDS);
  }

  private static double priceArrivals(Bin bin) {
    var warmChains = new BitSet();
    var coldChains = new BitSet();
    double price = 0;
    for (TaskProfile task : bin.listTasks()) {
      (task.isLocatedOn(bin) ? warmChains : coldChains).set(task.getChain());
      price += priceMove(task, bin);
    }
    coldChains.andNot(warmChains);
    // A worker without tasks compiles during its warm-up, when that delays no record.
    return price + (warmChains.isEmpty() ? 0 : Tuning.COLD_CHAIN_PRICE * coldChains.cardinality());
  }
}
