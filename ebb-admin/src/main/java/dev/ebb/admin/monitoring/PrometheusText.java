package dev.ebb.admin.monitoring;

import java.util.Collection;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;

/** Writes the text exposition format of Prometheus, version 0.0.4. */
final class PrometheusText {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final StringBuilder text = new StringBuilder();

  /** Adds a metric without labels. A name that ends in {@code _total} makes it a counter. */
  void add(String name, String help, double value) {
    addHeader(name, help);
    text.append("ebb_").append(name).append(' ').append(value).append('\n');
  }

  /** Adds a metric with one series for each of {@code values}, whose keys are label values. */
  void add(String name, String help, String label, Map<String, ? extends Number> values) {
    add(name, help, values.entrySet(), entry -> Map.of(label, entry.getKey()), Map.Entry::getValue);
  }

  /** Adds a metric with one series for each of {@code items}. */
  <T> void add(
      String name,
      String help,
      Collection<T> items,
      Function<T, Map<String, String>> labelsGetter,
      Function<T, Number> valueGetter) {
    addHeader(name, help);
    for (T item : items) {
      var labels = new StringJoiner(",");
      new TreeMap<>(labelsGetter.apply(item))
          .forEach((label, value) -> labels.add(label + "=\"" + escape(value) + "\""));
      text.append("ebb_%s{%s} %s\n".formatted(name, labels, valueGetter.apply(item)));
    }
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private void addHeader(String name, String help) {
    text.append("# HELP ebb_").append(name).append(' ').append(help).append('\n');
    text.append("# TYPE ebb_").append(name);
    text.append(name.endsWith("_total") ? " counter\n" : " gauge\n");
  }

  private static String escape(String labelValue) {
    return labelValue.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
  }
}
