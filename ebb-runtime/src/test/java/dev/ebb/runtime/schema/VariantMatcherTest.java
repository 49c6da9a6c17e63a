package dev.ebb.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

final class VariantMatcherTest {
  private interface First {
    sealed interface Event permits Order.Created, Payment.Created {}

    interface Order {
      record Created(String orderId) implements Event {}
    }

    interface Payment {
      record Created(long amount) implements Event {}
    }
  }

  private interface Reordered {
    sealed interface Event permits Refund.Created, Payment.Created, Order.Created {}

    interface Refund {
      record Created(long amount) implements Event {}
    }

    interface Order {
      record Created(String orderId) implements Event {}
    }

    interface Payment {
      record Created(long amount, int count) implements Event {}
    }
  }

  private interface Reduced {
    sealed interface Event permits Payment.Created {}

    interface Payment {
      record Created(long amount) implements Event {}
    }
  }

  private static final Codec<First.Event> FIRST = Codecs.ofSealed(First.Event.class);
  private static final Codec<Reordered.Event> REORDERED = Codecs.ofSealed(Reordered.Event.class);
  private static final Codec<Reduced.Event> REDUCED = Codecs.ofSealed(Reduced.Event.class);
  private static final First.Event ORDER = new First.Order.Created("a");
  private static final First.Event PAYMENT = new First.Payment.Created(7);

  @Test
  void keepsSubtypesWithEqualSimpleNamesInUnchangedSchema() {
    assertThat(new SchemaConversion(FIRST.getSchema(), FIRST.getSchema()).getChanges()).isEmpty();
    assertThat(convertValue(PAYMENT, FIRST, FIRST)).isEqualTo(PAYMENT);
  }

  @Test
  void matchesMovedSubtypesByEnclosingClass() {
    assertThat(convertValue(ORDER, FIRST, REORDERED)).isEqualTo(new Reordered.Order.Created("a"));
    assertThat(convertValue(PAYMENT, FIRST, REORDERED))
        .isEqualTo(new Reordered.Payment.Created(7, 0));
    assertThat(convertValue(new Reduced.Payment.Created(7), REDUCED, REORDERED))
        .isEqualTo(new Reordered.Payment.Created(7, 0));
  }

  @Test
  void reportsRemovalOfSubtypeWhoseSimpleNameRemains() {
    assertThat(new SchemaConversion(FIRST.getSchema(), REDUCED.getSchema()).getChanges())
        .containsExactly(new Change(Change.Severity.LOSSY, "variant Event.Created is removed"));
    assertThat(convertValue(PAYMENT, FIRST, REDUCED)).isEqualTo(new Reduced.Payment.Created(7));
    assertThatThrownBy(() -> convertValue(ORDER, FIRST, REDUCED)).hasMessageContaining("removed");
  }

  @Test
  void distinguishesVariantsWithTheSameSimpleName() {
    Function<Decoder, First.Event> reader = SchemaConversion.createReader(FIRST.getSchema(), FIRST);
    Bytes encoded = Bytes.wrap(FIRST.toByteArray(PAYMENT));

    assertThat(reader.apply(new Decoder(encoded))).isEqualTo(PAYMENT);
  }

  private static <W, E> E convertValue(W value, Codec<W> written, Codec<E> expected) {
    return SchemaConversion.createReader(written.getSchema(), expected)
        .apply(new Decoder(Bytes.wrap(written.toByteArray(value))));
  }
}
