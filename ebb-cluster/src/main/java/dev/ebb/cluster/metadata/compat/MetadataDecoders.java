package dev.ebb.cluster.metadata.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.metadata.Layout;
import java.util.Map;

/** Reads the earlier versions of each stored format that contains a deployment. */
public final class MetadataDecoders {
  private MetadataDecoders() {}

  /** Returns a codec that reads a {@code type} that {@code revision} wrote. */
  public static <T> Codec<T> createCodec(Class<T> type, Revision revision) {
    return new RevisionCodec<>(type, revision, Map.of(Layout.class, new LegacyLayoutCodec()));
  }
}
