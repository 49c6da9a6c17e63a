package dev.ebb.state.objects;

import java.io.IOException;

/**
 * A failure that the same request may not have later, such as throttling or a broken connection.
 */
final class TransientStoreException extends IOException {
  TransientStoreException(String message) {
    super(message);
  }
}
