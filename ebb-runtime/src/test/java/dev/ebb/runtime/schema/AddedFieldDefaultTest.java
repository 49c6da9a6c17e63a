package dev.ebb.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Layout;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class AddedFieldDefaultTest {
  private interface Initial {
    record Account(int balance) {}
  }

  private interface Added {
    enum Tier {
      BASIC,
      GOLD
    }

    record Limits(Tier tier) {}

    record Account(int balance, Tier tier, Limits limits) {}
  }

  private interface Reordered {
    enum Tier {
      BANNED,
      GOLD,
      BASIC
    }

    record Limits(Tier tier, Tier nextTier) {}

    record Account(int balance, Tier tier, Limits limits) {}
  }

  private final StateSchemas schemas = new StateSchemas(Map.of());
  private int version;
  private final byte[] stored =
      deployVersion(Initial.Account.class).toByteArray(new Initial.Account(5));

  @Test
  void keepsDefaultOfVersionThatAddedField() {
    deployVersion(Added.Account.class);
    Codec<Reordered.Account> codec = deployVersion(Reordered.Account.class);

    assertThat(codec.fromByteArray(stored))
        .isEqualTo(
            new Reordered.Account(
                5,
                Reordered.Tier.BASIC,
                new Reordered.Limits(Reordered.Tier.BASIC, Reordered.Tier.BANNED)));
  }

  @Test
  void takesDefaultOfVersionThatRestoredField() {
    deployVersion(Added.Account.class);
    deployVersion(Initial.Account.class);

    assertThat(deployVersion(Reordered.Account.class).fromByteArray(stored).tier())
        .isEqualTo(Reordered.Tier.BANNED);
  }

  private <T extends Record> Codec<T> deployVersion(Class<T> type) {
    schemas.setLayout(new Layout(++version, List.of(), List.of(), List.of()));
    return schemas.addTag("value/stage/account", Codecs.ofRecord(type));
  }
}
