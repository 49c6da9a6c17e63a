package dev.ebb.planner.estimate;

/**
 * What the producers offer.
 *
 * @param rate in records per second
 * @param backlogRecords the records that wait in the producers for lack of CPU
 * @param isBlocked whether producers wait although no worker is saturated, as for a slow store or a
 *     recovery. The rate is then only the admitted one.
 */
public record Demand(double rate, double backlogRecords, boolean isBlocked) {}
