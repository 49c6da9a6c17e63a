package dev.ebb.cluster.io;

import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;

/** Explains why a user's text file could not be read. */
public final class ReadFailures {
  private ReadFailures() {}

  public static String describeCause(Throwable failure) {
    return switch (failure) {
      case CharacterCodingException _ -> "its encoding is not UTF-8; save it as UTF-8";
      case NoSuchFileException _ -> "it does not exist";
      case AccessDeniedException _ -> "permission denied";
      default ->
          failure.getCause() == null
              ? String.valueOf(failure.getMessage())
              : describeCause(failure.getCause());
    };
  }
}
