package dev.ebb.state;

/**
 * An immutable, sorted file of one task's entries.
 *
 * @param name the object name, {@code tasks/<task>/<epoch>-<number>.run}
 * @param indexBytes the length of the index and filter, which end the file
 * @param indexChecksum their CRC32C, which also identifies the file's content
 */
public record RunFile(String name, long sizeBytes, int indexBytes, int indexChecksum) {}
