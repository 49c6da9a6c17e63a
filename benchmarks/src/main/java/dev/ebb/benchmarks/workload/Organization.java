package dev.ebb.benchmarks.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The fleet's drivers, depots and regions, in the proportions of the specification. */
final class Organization {
  private static final int TRUCKS_PER_DEPOT = 200;
  private static final int TRUCKS_PER_REGION = 8_000;
  private static final double DRIVERS_PER_TRUCK = 1.25;
  private static final double DEPOT_ZIPF_EXPONENT = 0.8;
  private static final int DEPOT_CHANGE_PERCENT = 20;

  private final int driverCount;
  private final int regionCount;
  private final double[] cumulativeDepotWeights;

  Organization(int truckCount) {
    driverCount = (int) (truckCount * DRIVERS_PER_TRUCK);
    regionCount = Math.max(2, truckCount / TRUCKS_PER_REGION);
    cumulativeDepotWeights = new double[Math.max(4, truckCount / TRUCKS_PER_DEPOT)];
    double sum = 0;
    for (int depot = 0; depot < cumulativeDepotWeights.length; depot++) {
      sum += StrictMath.pow(depot + 1, -DEPOT_ZIPF_EXPONENT);
      cumulativeDepotWeights[depot] = sum;
    }
  }

  Event.Assignment createFirstAssignment(int truck, RandomGenerator random) {
    return createAssignment(truck, truck, chooseDepot(random), random);
  }

  /** Gives the truck any driver, who may also drive other trucks, and sometimes another depot. */
  Event.Assignment createNextAssignment(Event.Assignment previous, RandomGenerator random) {
    int depot = random.nextInt(100) < DEPOT_CHANGE_PERCENT ? chooseDepot(random) : previous.depot();
    return createAssignment(previous.truck(), random.nextInt(driverCount), depot, random);
  }

  private Event.Assignment createAssignment(
      int truck, int driver, int depot, RandomGenerator random) {
    return new Event.Assignment(
        truck, driver, depot, depot % regionCount, 95 + 5 * random.nextInt(4));
  }

  private int chooseDepot(RandomGenerator random) {
    double weight = random.nextDouble(cumulativeDepotWeights[cumulativeDepotWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeDepotWeights, weight);
    return index >= 0 ? index : -index - 1;
  }
}
