package dev.ebb.cluster.io;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.FeatureLevel;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.UnsupportedLevelException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A format that starts with its version. Each {@link FeatureLevel} has the version after that of
 * the previous level, whether or not the content has changed.
 */
public final class VersionedCodec<T> implements Codec<T> {
  private final String formatName;
  private final int firstVersion;
  private final List<Codec<T>> codecsByLevel;
  private final Map<Integer, Function<Decoder, T>> earlierDecoders;

  /**
   * Describes a format whose content {@code codecFactory} creates for each level.
   *
   * @param firstVersion the version at {@link FeatureLevel#FIRST}, which never changes
   * @param earlierDecoders by version, the readers of what releases before that level wrote
   */
  public VersionedCodec(
      String formatName,
      int firstVersion,
      Function<Revision, Codec<T>> codecFactory,
      Map<Integer, Function<Decoder, T>> earlierDecoders) {
    this.formatName = formatName;
    this.firstVersion = firstVersion;
    this.codecsByLevel = FeatureLevel.SUPPORTED.stream().map(codecFactory).toList();
    this.earlierDecoders = earlierDecoders;
  }

  /** Describes the format of a record or a sealed interface. */
  public VersionedCodec(
      String formatName,
      int firstVersion,
      Class<T> type,
      Map<Integer, Function<Decoder, T>> earlierDecoders) {
    this(formatName, firstVersion, level -> new RevisionCodec<>(type, level), earlierDecoders);
  }

  public VersionedCodec(String formatName, int firstVersion, Class<T> type) {
    this(formatName, firstVersion, type, Map.of());
  }

  @Override
  public void encode(T value, Encoder encoder) {
    int version = getWrittenVersion();
    encoder.writeVarLong(version);
    getCodec(version).encode(value, encoder);
  }

  @Override
  public T decode(Decoder decoder) {
    return decodeContent(decoder.readVarLong(), decoder);
  }

  /** Returns the version to write now, for a format that stores it apart from the content. */
  public int getWrittenVersion() {
    return firstVersion + FeatureLevel.getActive().getNumber() - FeatureLevel.FIRST.getNumber();
  }

  /** Returns the codec of the content that follows a {@link #getWrittenVersion written version}. */
  public Codec<T> getCodec(int version) {
    return codecsByLevel.get(version - firstVersion);
  }

  /** Returns whether {@code version} is that of a level below {@link FeatureLevel#MIN}. */
  boolean isBelowMinLevel(int version) {
    return version - firstVersion < FeatureLevel.MIN.getNumber() - FeatureLevel.FIRST.getNumber();
  }

  /** Reads the content that follows {@code version}, and adopts its level. */
  public T decodeContent(long version, Decoder decoder) {
    if (version < 0 || version > Short.MAX_VALUE) {
      throw createUnknownVersion(version);
    }
    long level = version - firstVersion + FeatureLevel.FIRST.getNumber();
    if (level > Revision.LATEST.getNumber()) {
      throw new UnsupportedLevelException(formatName + " in format version " + version, level);
    }
    if (version >= firstVersion) {
      FeatureLevel.adopt((int) level);
      return getCodec((int) version).decode(decoder);
    }
    Function<Decoder, T> earlierDecoder = earlierDecoders.get((int) version);
    if (earlierDecoder == null) {
      throw createUnknownVersion(version);
    }
    return earlierDecoder.apply(decoder);
  }

  private DecodingException createUnknownVersion(long version) {
    return new DecodingException(formatName + " has the unknown format version " + version);
  }
}
