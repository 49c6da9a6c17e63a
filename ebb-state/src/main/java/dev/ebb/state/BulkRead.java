package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Entries that a transaction will read when it is repeated.
 *
 * @param keysByIndex returns each of the {@code keyCount} keys
 * @param referencedKeys if present, maps each of their values to a further key that will be read
 */
public record BulkRead(
    int keyCount, IntFunction<Bytes> keysByIndex, @Nullable UnaryOperator<Bytes> referencedKeys) {}
