package dev.ebb.connectors.http;

import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.SinkFactory;
import java.util.List;

/** Creates the sink of {@code ebb connect http}. */
public final class HttpSinkFactory implements SinkFactory {
  public static final String TYPE = "http";
  public static final String URL_PROPERTY = "url";

  /** A PEM file with the authorities to trust, in place of the JVM's. */
  public static final String AUTHORITY_PROPERTY = "ca.file";

  static final String TIMEOUT_PROPERTY = "timeout.ms";
  static final String HEADER_PREFIX = "header.";

  @Override
  public String getType() {
    return TYPE;
  }

  @Override
  public Sink createSink(SinkContext context) {
    for (String name : context.properties().keySet()) {
      if (!name.startsWith(HEADER_PREFIX)
          && !List.of(URL_PROPERTY, AUTHORITY_PROPERTY, TIMEOUT_PROPERTY).contains(name)) {
        throw new IllegalArgumentException(
            "an HTTP sink has only the properties %s, %s, %s and %sNAME"
                .formatted(URL_PROPERTY, AUTHORITY_PROPERTY, TIMEOUT_PROPERTY, HEADER_PREFIX));
      }
    }
    return new HttpSink(context);
  }
}
