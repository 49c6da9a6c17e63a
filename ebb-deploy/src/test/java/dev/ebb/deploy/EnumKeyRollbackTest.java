package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.state.MapState;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.Change.Severity;
import dev.ebb.runtime.schema.SchemaConversion;
import dev.ebb.runtime.schema.StateSchemas;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EnumKeyRollbackTest {
  private interface Original {
    enum Kind {
      CARD,
      CASH
    }

    record Label(Kind kind) {}
  }

  private interface Extended {
    enum Kind {
      CARD,
      CASH,
      VOUCHER
    }

    record Label(Kind kind) {}
  }

  private interface Replaced {
    enum Kind {
      CARD,
      CASH,
      GIFT
    }

    record Label(Kind kind) {}
  }

  private interface Shifted {
    enum Kind {
      CARD,
      VOUCHER
    }

    record Label(Kind kind) {}
  }

  private static final Codec<Original.Label> ORIGINAL = Codecs.ofRecord(Original.Label.class);
  private static final Codec<Extended.Label> EXTENDED = Codecs.ofRecord(Extended.Label.class);
  private static final Codec<Replaced.Label> REPLACED = Codecs.ofRecord(Replaced.Label.class);

  private Layout layout = Layout.EMPTY;

  @Test
  void reportsTheRemovalOfAnAppendedConstantAsALossOnce() {
    deployMap(ORIGINAL, Codecs.LONG);
    assertThat(deployMap(EXTENDED, Codecs.LONG)).isEmpty();
    assertThat(deployMap(ORIGINAL, Codecs.LONG))
        .containsExactly(
            new Change(
                Severity.LOSSY,
                "the key of map state 'counts' of stage 'count': variant Kind.VOUCHER is removed"));
    assertThat(deployMap(ORIGINAL, Codecs.LONG)).isEmpty();
    assertThat(deployMap(EXTENDED, Codecs.LONG)).isEmpty();
  }

  @Test
  void refusesAnotherConstantAtThePositionOfARemovedOne() {
    deployMap(EXTENDED, Codecs.LONG);
    deployMap(ORIGINAL, Codecs.LONG);
    deployMap(ORIGINAL, Codecs.LONG);
    assertThat(deployMap(REPLACED, Codecs.LONG))
        .map(Change::severity)
        .containsExactly(Severity.INCOMPATIBLE);
  }

  @Test
  void refusesARemovalThatShiftsOtherConstants() {
    deployMap(EXTENDED, Codecs.LONG);
    assertThat(deployMap(Codecs.ofRecord(Shifted.Label.class), Codecs.LONG))
        .map(Change::severity)
        .containsExactly(Severity.INCOMPATIBLE);
  }

  @Test
  void opensAMapThatWasCreatedWithTheRemovedConstant() {
    var schemas = new StateSchemas(Map.of());
    schemas.checkKeyCodec("counts", EXTENDED);
    schemas.checkKeyCodec("counts", ORIGINAL);
    assertThatThrownBy(() -> schemas.checkKeyCodec("counts", REPLACED))
        .hasMessageContaining("VOUCHER");
  }

  @Test
  void convertsAMapWithinAValueUnlessItHasTheRemovedConstant() {
    Codec<Map<Extended.Label, Long>> written = Codecs.ofMap(EXTENDED, Codecs.LONG);
    Codec<Map<Original.Label, Long>> expected = Codecs.ofMap(ORIGINAL, Codecs.LONG);
    deployMap(Codecs.LONG, written);
    assertThat(deployMap(Codecs.LONG, expected))
        .map(Change::severity)
        .containsExactly(Severity.LOSSY);

    var reader = SchemaConversion.createReader(written.getSchema(), expected);
    byte[] cash = written.toByteArray(Map.of(new Extended.Label(Extended.Kind.CASH), 7L));
    byte[] voucher = written.toByteArray(Map.of(new Extended.Label(Extended.Kind.VOUCHER), 7L));
    assertThat(reader.apply(new Decoder(Bytes.wrap(cash))))
        .isEqualTo(Map.of(new Original.Label(Original.Kind.CASH), 7L));
    assertThatThrownBy(() -> reader.apply(new Decoder(Bytes.wrap(voucher))))
        .isInstanceOf(DecodingException.class);
  }

  @Test
  void reportsTheRemovalOfAConstantOfAStageKeyAsALoss() {
    deployStageKey(EXTENDED);
    assertThat(deployStageKey(ORIGINAL)).map(Change::severity).containsOnly(Severity.LOSSY);
  }

  private <K> List<Change> deployStageKey(Codec<K> codec) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("in")
        .keyBy(_ -> codec.fromByteArray(new byte[1]), KeyType.of(codec, Object::toString))
        .process("count", (_, _) -> {}, Codecs.LONG);
    return deployPipeline(pipeline);
  }

  private List<Change> deployMap(Codec<?> keyCodec, Codec<?> valueCodec) {
    var counts = new MapState.Descriptor<>("counts", keyCodec, valueCodec);
    var pipeline = new Pipeline();
    pipeline
        .readFrom("in")
        .keyBy(_ -> 0, KeyType.INT)
        .process("count", (_, context) -> context.getState(counts).clear(), Codecs.LONG);
    return deployPipeline(pipeline);
  }

  private List<Change> deployPipeline(Pipeline pipeline) {
    Layout previous = layout;
    layout =
        Topology.createSuccessor(pipeline.getStages(), true, previous, ShardCounts.of(4)).layout();
    return LayoutComparison.listChanges(previous, layout);
  }
}
