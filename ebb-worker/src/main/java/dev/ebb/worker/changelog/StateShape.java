package dev.ebb.worker.changelog;

import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.runtime.operator.CombineBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What effects refer to and do not contain. A block that changes it has none. */
record StateShape(
    List<String> tableNames,
    Map<String, SchemaHistory> stateSchemas,
    List<CombineBuffer> emptyCombineBuffers) {
  static StateShape of(
      List<String> tableNames,
      Map<String, SchemaHistory> stateSchemas,
      List<CombineBuffer> combineBuffers) {
    var emptyBuffers = new ArrayList<CombineBuffer>();
    for (CombineBuffer buffer : combineBuffers) {
      emptyBuffers.add(new CombineBuffer(buffer.stageName(), 0, buffer.schema(), List.of()));
    }
    return new StateShape(tableNames, stateSchemas, emptyBuffers);
  }
}
