package dev.ebb.cli.topic;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.TopicRoutes;
import dev.ebb.admin.topics.TopicRoutes.TopicView;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cli.options.Quantities;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.JsonNode;

/** {@code ebb topics}. */
@Command(name = "topics", description = "List the topics, or change a topic's settings.")
public final class TopicsCommand implements Callable<Integer> {
  private static final String UNLIMITED = "unlimited";

  @Parameters(arity = "0..1", paramLabel = "TOPIC", description = "The topic to show or change.")
  private @Nullable String topic;

  @Option(
      names = "--retention",
      paramLabel = "DURATION|unlimited",
      description = "How long an output keeps a record, such as 12h. Initially 7d.")
  private @Nullable String retention;

  @Option(
      names = "--retention-size",
      paramLabel = "SIZE|unlimited",
      description = "How much each partition of an output keeps, such as 2g. Initially unlimited.")
  private @Nullable String retentionSize;

  @Option(
      names = "--delete-unread",
      negatable = true,
      description = "Let retention delete what an active consumer group has not read.")
  private @Nullable Boolean deletesUnread;

  @Option(
      names = "--at-least-once",
      negatable = true,
      description = "Let an input accept producers whose retries can duplicate records.")
  private @Nullable Boolean isAtLeastOnce;

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var change =
        new TopicRoutes.SettingsChange(
            isAtLeastOnce,
            parseLimit(retention, text -> Quantities.parseDuration(text).toMillis()),
            parseLimit(retentionSize, Quantities::parseByteCount),
            deletesUnread);
    boolean hasChange = !change.equals(new TopicRoutes.SettingsChange(null, null, null, null));
    if (topic == null && hasChange) {
      throw new ConfigurationException("name the topic whose settings to change");
    }
    try (AdminClient client = urlOption.createClient()) {
      Stream<JsonNode> topics =
          topic != null && hasChange
              ? Stream.of(
                  client.postBytes(
                      "/topic-settings/" + RetryingClient.encodeText(topic),
                      Json.CONTENT_TYPE,
                      Json.MAPPER.writeValueAsBytes(change)))
              : client.getJson("/topics").valueStream();
      List<TopicView> views =
          topics.map(each -> Json.MAPPER.treeToValue(each, TopicView.class)).toList();
      List<String> names = views.stream().map(TopicView::name).toList();
      if (topic != null && !names.contains(topic)) {
        throw new IOException("the pipeline has no topic '" + topic + "'; its topics are " + names);
      }
      views.stream()
          .filter(view -> topic == null || view.name().equals(topic))
          .forEach(view -> System.out.println(formatTopic(view)));
    }
    return 0;
  }

  private static @Nullable Long parseLimit(@Nullable String text, ToLongFunction<String> parser) {
    if (text == null) {
      return null;
    }
    try {
      return text.equalsIgnoreCase(UNLIMITED) ? -1 : parser.applyAsLong(text);
    } catch (TypeConversionException e) {
      throw new ConfigurationException("invalid retention limit: " + e.getMessage(), e);
    }
  }

  private static String formatTopic(TopicView view) {
    String settings;
    if (view.retentionMs() == null || view.retentionBytes() == null) {
      settings = Boolean.TRUE.equals(view.atLeastOnce()) ? "at least once" : "exactly once";
    } else {
      settings =
          "retention %s, size %s, %s unread records"
              .formatted(
                  view.retentionMs() < 0
                      ? UNLIMITED
                      : Duration.ofMillis(view.retentionMs())
                          .toString()
                          .substring(2)
                          .toLowerCase(Locale.ROOT),
                  view.retentionBytes() < 0 ? UNLIMITED : view.retentionBytes() + " bytes",
                  Boolean.TRUE.equals(view.deleteUnread()) ? "deletes" : "keeps");
    }
    return "%-24s %-6s %4d partitions  %s"
        .formatted(view.name(), view.direction(), view.partitions(), settings);
  }
}
