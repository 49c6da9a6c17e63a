package dev.ebb.connectors.kafka;

import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.SinkFactory;
import dev.ebb.cluster.catalog.ConnectorDefinition;

/** Creates the sink of {@code ebb connect sink}. */
public final class KafkaSinkFactory implements SinkFactory {
  @Override
  public String getType() {
    return ConnectorDefinition.KAFKA_SINK;
  }

  @Override
  public Sink createSink(SinkContext context) {
    return new KafkaSink(context);
  }
}
