package dev.ebb.coordinator.timeline;

import dev.ebb.cluster.control.BilledUsage;
import dev.ebb.cluster.control.Prices;

/** The amounts that a period costs at the current {@code prices}. */
public record Bill(
    Prices prices,
    double cores,
    double crossZoneTraffic,
    double objectReads,
    double objectWrites,
    double total) {
  static Bill of(History.Cost cost, Prices prices) {
    BilledUsage usage = cost.usage();
    double cores = cost.coreHours() * prices.perCoreHour();
    double traffic = usage.crossZoneBytes() / 1e9 * prices.perCrossZoneGigabyte();
    double reads = usage.objectReads() / 1e6 * prices.perMillionObjectReads();
    double writes = usage.objectWrites() / 1e6 * prices.perMillionObjectWrites();
    return new Bill(prices, cores, traffic, reads, writes, cores + traffic + reads + writes);
  }
}
