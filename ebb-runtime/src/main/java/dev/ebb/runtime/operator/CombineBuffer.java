package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Schema;
import java.util.List;

/** What a combining stage holds between two blocks: its encoded records, and when they are due. */
public record CombineBuffer(
    String stageName, long flushTimeMs, Schema schema, List<Bytes> records) {
  /**
   * In {@link #stageName}, it precedes the version that has encoded the records, if that matters.
   */
  static final String VERSION_SEPARATOR = "/version-";

  /** Returns the version that has encoded the records, or 1 if the name omits it. */
  int getMinVersion() {
    int index = stageName.indexOf(VERSION_SEPARATOR);
    return index < 0
        ? 1
        : Integer.parseInt(stageName.substring(index + VERSION_SEPARATOR.length()));
  }

  String getNameWithoutVersion() {
    int index = stageName.indexOf(VERSION_SEPARATOR);
    return index < 0 ? stageName : stageName.substring(0, index);
  }
}
