package dev.ebb.api.compat;

import dev.ebb.api.codec.DecodingException;

/** The input has a {@link FeatureLevel} that this release lacks. */
public final class UnsupportedLevelException extends DecodingException {
  UnsupportedLevelException(long level) {
    super(
        "the data has feature level %d, and this release supports up to %d; use a later release"
            .formatted(level, Revision.LATEST.getNumber()));
  }
}
