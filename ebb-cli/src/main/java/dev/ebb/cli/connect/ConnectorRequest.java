package dev.ebb.cli.connect;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import java.util.Map;

/** The parts of a {@link ConnectorDefinition} that differ between the commands. */
record ConnectorRequest(
    String name,
    String type,
    String topic,
    String target,
    ConnectorDefinition.Options options,
    Map<String, String> properties,
    Map<String, Bytes> files) {}
