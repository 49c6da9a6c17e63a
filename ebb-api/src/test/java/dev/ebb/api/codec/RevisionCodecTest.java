package dev.ebb.api.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RevisionCodecTest {
  private record OldEntry(String name, int count) {}

  private record OldTable(List<OldEntry> entries) {}

  private record Owner(@Nullable String name, List<String> groups, boolean isShared) {}

  private record Entry(
      String name,
      @Since(Revision.V4) long timeMs,
      @Since(Revision.V3) int count,
      @Since(Revision.V4) Owner owner) {}

  private record Table(List<Entry> entries) {}

  private static final Table TABLE =
      new Table(List.of(new Entry("a", 9, 3, new Owner("b", List.of("c"), true))));
  private static final byte[] OLD_BYTES =
      Codecs.ofRecord(OldTable.class).toByteArray(new OldTable(List.of(new OldEntry("a", 3))));

  @Test
  void decodesLaterComponentsAsZeros() {
    assertThat(new RevisionCodec<>(Table.class, Revision.V3).fromByteArray(OLD_BYTES).entries)
        .containsExactly(new Entry("a", 0, 3, new Owner(null, List.of(), false)));
  }

  @Test
  void encodesTheFormOfEachRevision() {
    assertThat(new RevisionCodec<>(Table.class, Revision.V3).toByteArray(TABLE))
        .isEqualTo(OLD_BYTES);
    assertThat(new RevisionCodec<>(Table.class, Revision.V4).toByteArray(TABLE))
        .isEqualTo(Codecs.ofRecord(Table.class).toByteArray(TABLE));
  }
}
