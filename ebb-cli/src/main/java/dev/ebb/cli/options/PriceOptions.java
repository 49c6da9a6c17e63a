package dev.ebb.cli.options;

import dev.ebb.cluster.control.Prices;
import dev.ebb.cluster.system.ConfigurationException;
import picocli.CommandLine.Option;

/** The prices of the cluster's bill. */
public final class PriceOptions {
  @Option(
      names = "--core-hour-price",
      paramLabel = "AMOUNT",
      description = "The price of a core for an hour. Default: ${DEFAULT-VALUE}.")
  private double perCoreHour = Prices.DEFAULT.perCoreHour();

  @Option(
      names = "--cross-zone-price",
      paramLabel = "AMOUNT",
      description = "The price of a GB between zones. Default: ${DEFAULT-VALUE}.")
  private double perCrossZoneGigabyte = Prices.DEFAULT.perCrossZoneGigabyte();

  @Option(
      names = "--store-read-price",
      paramLabel = "AMOUNT",
      description = "The price of a million object-store reads. Default: ${DEFAULT-VALUE}.")
  private double perMillionObjectReads = Prices.DEFAULT.perMillionObjectReads();

  @Option(
      names = "--store-write-price",
      paramLabel = "AMOUNT",
      description = "The price of a million object-store writes. Default: ${DEFAULT-VALUE}.")
  private double perMillionObjectWrites = Prices.DEFAULT.perMillionObjectWrites();

  public Prices getPrices() {
    return new Prices(
        checkPrice("--core-hour-price", perCoreHour),
        checkPrice("--cross-zone-price", perCrossZoneGigabyte),
        checkPrice("--store-read-price", perMillionObjectReads),
        checkPrice("--store-write-price", perMillionObjectWrites));
  }

  private static double checkPrice(String option, double price) {
    if (!Double.isFinite(price) || price < 0) {
      throw new ConfigurationException(option + " must be a number of at least 0, but is " + price);
    }
    return price;
  }
}
