package dev.ebb.json;

import org.jspecify.annotations.Nullable;

/** Reads the value at a scanner's position. The result means nothing if the scanner has failed. */
@FunctionalInterface
interface ValueReader {
  @Nullable Object readValue(JsonScanner scanner);
}
