package dev.ebb.api.compat;

import dev.ebb.api.codec.DecodingException;

/** The input has a {@link FeatureLevel} that this release lacks. */
public final class UnsupportedLevelException extends DecodingException {
  public UnsupportedLevelException(String subject, long level) {
    super(
        "%s needs feature level %d, and this release supports up to %d; use a later release"
            .formatted(subject, level, Revision.LATEST.getNumber()));
  }
}
