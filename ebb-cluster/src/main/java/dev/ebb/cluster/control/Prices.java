package dev.ebb.cluster.control;

/** What a cloud charges, in one currency of the operator's choice. */
public record Prices(
    double perCoreHour,
    double perCrossZoneGigabyte,
    double perMillionObjectReads,
    double perMillionObjectWrites) {
  /** Near AWS's list prices in US dollars, where both zones pay for a byte. */
  public static final Prices DEFAULT = new Prices(0.058, 0.02, 0.4, 5);
}
