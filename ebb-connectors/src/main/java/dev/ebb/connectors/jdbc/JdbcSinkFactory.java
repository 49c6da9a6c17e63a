package dev.ebb.connectors.jdbc;

import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.SinkFactory;

/** Creates the sink of {@code ebb connect jdbc}. Any property but these two goes to the driver. */
public final class JdbcSinkFactory implements SinkFactory {
  public static final String TYPE = "jdbc";
  public static final String URL_PROPERTY = "url";
  public static final String TABLE_PROPERTY = "table";

  @Override
  public String getType() {
    return TYPE;
  }

  @Override
  public Sink createSink(SinkContext context) {
    return new JdbcSink(context);
  }
}
