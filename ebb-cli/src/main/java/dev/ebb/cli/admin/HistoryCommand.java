package dev.ebb.cli.admin;

import dev.ebb.admin.http.Json;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.control.BilledUsage;
import dev.ebb.coordinator.timeline.Bill;
import dev.ebb.coordinator.timeline.Event;
import dev.ebb.coordinator.timeline.History;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code ebb history}. */
@Command(name = "history", description = "Show what a day cost, its events, and its late windows.")
public final class HistoryCommand implements Callable<Integer> {
  @Option(
      names = "--day",
      paramLabel = "YYYY-MM-DD",
      description = "In this machine's time zone. Default: today.")
  private @Nullable LocalDate day;

  @Option(names = "--json", description = "Print every field, as JSON.")
  private boolean isJson;

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ZoneId zone = ZoneId.systemDefault();
    LocalDate chosenDay = day == null ? LocalDate.now(zone) : day;
    try (AdminClient client = urlOption.createClient()) {
      JsonNode response =
          client.getJson(
              "/history?start_ms=%s&end_ms=%s"
                  .formatted(
                      chosenDay.atStartOfDay(zone).toInstant().toEpochMilli(),
                      chosenDay.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli()));
      if (isJson) {
        System.out.println(response.toPrettyString());
      } else {
        System.out.printf("day            %s, %s%n", chosenDay, zone);
        printHistory(Json.MAPPER.treeToValue(response, History.class));
      }
    }
    return 0;
  }

  private static void printHistory(History history) {
    History.Cost cost = history.cost();
    Bill bill = history.bill();
    if (cost == null || bill == null) {
      System.out.println("no data");
      return;
    }
    BilledUsage usage = cost.usage();
    System.out.printf("recorded       %.2f hours%n", cost.recordedHours());
    System.out.printf(
        "core-hours     %,.2f, or %.0f%% of static provisioning%n",
        cost.coreHours(), 100 * cost.coreHours() / cost.staticCoreHours());
    System.out.printf(
        "static         %,.2f, for the %.0f cores that the peak needed%n",
        cost.staticCoreHours(), cost.staticCores());
    System.out.printf(
        "object store   %,d reads, %,d writes, %,d deletes%n",
        usage.objectReads(), usage.objectWrites(), usage.objectDeletes());
    System.out.printf("between zones  %,.1f MiB%n", usage.crossZoneBytes() / (double) (1 << 20));
    System.out.printf(
        "bill           %,.2f: cores %,.2f, between zones %,.2f, reads %,.2f, writes %,.2f%n",
        bill.total(),
        bill.cores(),
        bill.crossZoneTraffic(),
        bill.objectReads(),
        bill.objectWrites());
    System.out.printf(
        "late windows   %,d%n%n",
        history.events().stream().filter(event -> event.kind().equals(Event.LATE)).count());
    history
        .events()
        .forEach(
            event ->
                System.out.printf(
                    "%tT  %-8s  %s%n", event.timeMs(), event.kind(), event.description()));
  }
}
