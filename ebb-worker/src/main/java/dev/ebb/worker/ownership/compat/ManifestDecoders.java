package dev.ebb.worker.ownership.compat;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.worker.ownership.Manifest;
import java.util.Map;
import java.util.function.Function;

/** Reads the earlier versions of a {@link Manifest}. */
public final class ManifestDecoders {
  public static final Map<Integer, Function<Decoder, Manifest>> BY_VERSION =
      Map.of(
          4,
          Version4Manifest::decodeManifest,
          5,
          new RevisionCodec<>(Manifest.class, Revision.V3)::decode);

  private ManifestDecoders() {}
}
