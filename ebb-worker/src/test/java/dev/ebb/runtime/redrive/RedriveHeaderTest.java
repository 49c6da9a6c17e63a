package dev.ebb.runtime.redrive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.runtime.keyed.ShardSelector;
import org.junit.jupiter.api.Test;

class RedriveHeaderTest {
  private static final int SHARD_COUNT = 1000;

  /** Like that of a JSON format, its encoding depends on the form. */
  private static final Codec<Object> KEY_CODEC =
      new Codec<>() {
        @Override
        public void encode(Object key, Encoder encoder) {
          Codecs.STRING.encode((LegacyForm.isActive() ? "legacy " : "") + key, encoder);
        }

        @Override
        public Object decode(Decoder decoder) {
          return Codecs.STRING
              .decode(decoder)
              .substring(LegacyForm.isActive() ? "legacy ".length() : 0);
        }
      };

  @Test
  void findsShardOfKeyInLegacyForm() {
    KeyType<Object> keyType = KeyType.of(KEY_CODEC, Object::toString);
    RedriveHeader header =
        LegacyForm.call(
            () ->
                new RedriveHeader(
                    new RedriveHeader.Id(0, 0, 0, 0),
                    "stage",
                    "input",
                    Bytes.wrap(KEY_CODEC.toByteArray("key")),
                    null,
                    0,
                    null,
                    false));

    assertThat(header.findShard(keyType, SHARD_COUNT))
        .contains(new ShardSelector().selectShard(keyType, "key", SHARD_COUNT));
  }
}
