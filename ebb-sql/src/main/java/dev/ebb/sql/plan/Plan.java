package dev.ebb.sql.plan;

import java.util.List;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A compiled script. Its JSON names the records and constants of this package, so a change of a
 * name or a meaning needs a new {@link #VERSION}, and a conversion in {@link #decode}.
 *
 * @param inserts in the order of their topics
 */
public record Plan(int version, List<Insert> inserts) {
  public static final int VERSION = 1;

  /** The compiler's limits keep a plan below this depth of JSON. */
  private static final int MAX_DEPTH = 4000;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .build();

  public static Plan decode(byte[] json) {
    JsonNode tree = MAPPER.readTree(json);
    int version = tree.path("version").asInt(0);
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "the SQL plan has version %d, but this release reads version %d"
              .formatted(version, VERSION));
    }
    return MAPPER.treeToValue(tree, Plan.class);
  }

  public byte[] encode() {
    return MAPPER.writeValueAsBytes(this);
  }
}
