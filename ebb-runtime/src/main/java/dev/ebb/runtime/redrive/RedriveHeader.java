package dev.ebb.runtime.redrive;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.runtime.schema.compat.StoredOutline;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a dead letter needs to be decoded, and to be replayed by any later version.
 *
 * @param input the stage's input on which the record arrived
 * @param key in the form of the stage's key codec, or null if the record had none yet
 * @param schema that of the dead letter's value, or null if the record is the message itself
 * @param headerCount the number of the record's own headers, which come first
 * @param excludedStages the stages that a replay must not give the record to again. Null unless a
 *     keyBy failed, and in the dead letters of earlier releases.
 * @param isTopic whether {@code stage} names an output topic, since a stage may have the same name.
 *     Null in the dead letters of earlier releases.
 * @param hasLegacyForm whether the key and the value have the {@link LegacyForm}
 * @param stateChoice the operator's choice between several states of the key, or null
 */
public record RedriveHeader(
    Id id,
    String stage,
    String input,
    @Nullable Bytes key,
    @Nullable Schema schema,
    int headerCount,
    @Nullable List<String> excludedStages,
    @Nullable Boolean isTopic,
    boolean hasLegacyForm,
    @Nullable Integer stateChoice) {

  public static final String NAME = "replay";

  /** Follows the suffix, unless the header has the legacy form. */
  private static final Codec<@Nullable Integer> CHOICE_CODEC = Codecs.ofNullable(Codecs.INT);

  private static final Codec<Prefix> PREFIX_CODEC =
      new VersionedCodec<>("a replay header", 1, Prefix.class);
  private static final Codec<Suffix> SUFFIX_CODEC = Codecs.ofRecord(Suffix.class);

  /** Describes a key and a value that have just been encoded. */
  public RedriveHeader(
      Id id,
      String stage,
      String input,
      @Nullable Bytes key,
      @Nullable Schema schema,
      int headerCount,
      @Nullable List<String> excludedStages,
      @Nullable Boolean isTopic) {
    this(
        id,
        stage,
        input,
        key,
        schema,
        headerCount,
        excludedStages,
        isTopic,
        LegacyForm.isActive(),
        /* stateChoice= */ null);
  }

  /** The fields that every release reads. Earlier releases ignore the bytes after them. */
  private record Prefix(
      Id id,
      String stage,
      String input,
      @Nullable Bytes key,
      @Nullable Schema schema,
      int headerCount) {
    RedriveHeader toHeader(
        @Nullable List<String> excludedStages,
        @Nullable Boolean isTopic,
        List<StoredOutline> outlines,
        boolean hasLegacyForm) {
      Schema outlined = schema == null ? null : StoredOutline.attachOutlines(schema, outlines);
      return new RedriveHeader(
          id,
          stage,
          input,
          key,
          outlined,
          headerCount,
          excludedStages,
          isTopic,
          hasLegacyForm,
          /* stateChoice= */ null);
    }
  }

  private record Suffix(
      @Nullable List<String> excludedStages, boolean isTopic, List<StoredOutline> outlines) {}

  /** Unique within a chain. Unlike an offset, it is the same after a restore. */
  public record Id(int shard, long blockNumber, long timeMs, int index) {
    public static final Codec<Id> CODEC = Codecs.ofRecord(Id.class);

    /** Returns the id in the header of {@code deadLetter}, or else one from its content. */
    public static Id of(Message deadLetter) {
      return find(deadLetter).map(RedriveHeader::id).orElseGet(() -> hashContent(deadLetter));
    }

    static Id hashContent(Message deadLetter) {
      UUID hash = UUID.nameUUIDFromBytes(Message.CODEC.toByteArray(deadLetter));
      return new Id(-1, hash.getMostSignificantBits(), hash.getLeastSignificantBits(), 0);
    }
  }

  /** Returns nothing if {@code deadLetter} holds neither a record nor a timer of a stage. */
  public static Optional<RedriveHeader> find(Message deadLetter) {
    return deadLetter.headers().reversed().stream()
        .limit(1)
        .filter(header -> header.name().equals(NAME))
        .findAny()
        .map(Message.Header::value)
        .map(value -> decodeHeader(new Decoder(value)))
        .or(() -> FailedTimer.inferHeader(deadLetter));
  }

  private static RedriveHeader decodeHeader(Decoder decoder) {
    Prefix prefix = PREFIX_CODEC.decode(decoder);
    if (decoder.getRemaining() == 0) {
      return prefix.toHeader(null, null, List.of(), /* hasLegacyForm= */ true);
    }
    Suffix suffix = SUFFIX_CODEC.decode(decoder);
    boolean hasLegacyForm = decoder.getRemaining() == 0;
    return prefix
        .toHeader(suffix.excludedStages(), suffix.isTopic(), suffix.outlines(), hasLegacyForm)
        .withStateChoice(hasLegacyForm ? null : CHOICE_CODEC.decode(decoder));
  }

  /** Returns whether the documents in {@code schema} have their outlines. */
  public boolean hasOutlines() {
    return isTopic != null;
  }

  /** Decodes {@code key}, which must be present. */
  public Object decodeKey(Codec<Object> keyCodec) {
    var decoder = new Decoder(Objects.requireNonNull(key));
    return hasLegacyForm
        ? LegacyForm.call(() -> keyCodec.decode(decoder))
        : keyCodec.decode(decoder);
  }

  /**
   * Returns the owner of {@code key} among {@code shardCount}, or nothing without a readable key.
   */
  public Optional<Integer> findShard(@Nullable KeyType<Object> keyType, int shardCount) {
    return key == null || keyType == null
        ? Optional.empty()
        : UserCode.tryCall(
            () -> new ShardSelector().selectShard(keyType, decodeKey(keyType.codec()), shardCount));
  }

  public Message appendTo(Message deadLetter) {
    var encoder = new Encoder();
    PREFIX_CODEC.encode(new Prefix(id, stage, input, key, schema, headerCount), encoder);
    if (isTopic != null) {
      List<StoredOutline> outlines =
          schema == null ? List.of() : StoredOutline.listOutlines(schema);
      SUFFIX_CODEC.encode(new Suffix(excludedStages, isTopic, outlines), encoder);
      if (!hasLegacyForm) {
        CHOICE_CODEC.encode(stateChoice, encoder);
      }
    }
    var headers = new ArrayList<>(deadLetter.headers());
    headers.add(new Message.Header(NAME, Bytes.wrap(encoder.toByteArray())));
    return new Message(deadLetter.key(), deadLetter.value(), headers, deadLetter.timestampMs());
  }

  /** Returns {@code deadLetter} without the headers that describe its failure. */
  public Message removeFailureHeaders(Message deadLetter) {
    return new Message(
        deadLetter.key(),
        deadLetter.value(),
        deadLetter.headers().stream().limit(Math.max(0, headerCount)).toList(),
        deadLetter.timestampMs());
  }

  public RedriveHeader withId(Id newId) {
    return withRecord(newId, key);
  }

  public RedriveHeader withRecord(Id newId, @Nullable Bytes newKey) {
    return new RedriveHeader(
        newId,
        stage,
        input,
        newKey,
        schema,
        headerCount,
        excludedStages,
        isTopic,
        hasLegacyForm,
        /* stateChoice= */ null);
  }

  public RedriveHeader withStateChoice(@Nullable Integer choice) {
    return new RedriveHeader(
        id, stage, input, key, schema, headerCount, excludedStages, isTopic, hasLegacyForm, choice);
  }
}
