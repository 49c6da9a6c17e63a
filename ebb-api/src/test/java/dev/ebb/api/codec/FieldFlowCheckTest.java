package dev.ebb.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.compat.CodecRules;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fields that a new version may not have are named {@code lost}. */
@SuppressWarnings({"UnusedVariable", "UnusedMethod", "NullAway"})
class FieldFlowCheckTest {
  static class Values {
    final List<Long> values = new ArrayList<>();
  }

  static final class Counter extends Values {
    transient int lost;

    int addValue(long value) {
      values.add(value);
      return ++lost;
    }
  }

  static final class ViewOfLocal {
    final List<Long> values;
    final List<Long> lost;

    ViewOfLocal() {
      var list = new ArrayList<Long>();
      lost = Collections.unmodifiableList(list);
      values = list;
    }
  }

  static final class ViewThroughHelper extends Values {
    final Collection<Long> lost = wrapList(values);

    private static Collection<Long> wrapList(List<Long> list) {
      return Collections.unmodifiableList(list.reversed());
    }
  }

  static final class TransientView extends Values {
    @Discardable final transient List<Long> lost = Collections.unmodifiableList(values);
  }

  static final class AliasOfOtherType extends Values {
    final Collection<Long> lost = values;
  }

  static final class WideHash {
    final DayOfWeek day;
    final long lost;

    WideHash(DayOfWeek day) {
      this.day = day;
      lost = day.hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof WideHash && other.hashCode() == hashCode();
    }

    @Override
    public int hashCode() {
      return (int) lost;
    }
  }

  record HashedRecord(DayOfWeek day, int lost) {
    HashedRecord(DayOfWeek day) {
      this(day, Objects.hash(day));
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof HashedRecord record && record.day == day;
    }

    @Override
    public int hashCode() {
      return lost;
    }
  }

  static final class LazySum extends Values {
    @Discardable transient Long sum;

    void addValue(long value) {
      values.add(value);
      if (sum != null) {
        sum += value;
      }
    }

    long getSum() {
      if (sum == null) {
        sum = values.stream().mapToLong(each -> each).sum();
      }
      return sum;
    }
  }

  static final class LazyHash extends Values {
    @Discardable transient int hash;

    @Override
    public boolean equals(Object other) {
      return other instanceof LazyHash && other.hashCode() == hashCode();
    }

    @Override
    public int hashCode() {
      int result = hash;
      if (result == 0) {
        hash = result = 31 * result + values.hashCode();
      }
      return result;
    }
  }

  static final class Memo {
    @Discardable final transient Map<String, String> first = new HashMap<>();
    @Discardable final transient Map<String, String> second = new HashMap<>();

    String convertText(String text) {
      String result = first.get(text);
      if (result == null) {
        result = second.computeIfAbsent(text, String::strip);
      }
      first.put(text, result);
      return result;
    }
  }

  /** It has the code of {@link Memo}, but its result depends on the earlier calls. */
  static final class FirstTimes {
    final transient Map<String, Long> lost = new HashMap<>();

    long recordFirstTime(String id, long timeMs) {
      if (!lost.containsKey(id)) {
        lost.put(id, timeMs);
      }
      return lost.get(id);
    }
  }

  static final class Copies {
    final List<Long> values;
    final List<Long> sameValues;
    final List<Long> initialValues;
    final long id;

    Copies(List<Long> list, String name) {
      values = new ArrayList<>(list);
      sameValues = values;
      initialValues = Collections.unmodifiableList(new ArrayList<>(values));
      id = name.hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Copies && other.hashCode() == hashCode();
    }

    @Override
    public int hashCode() {
      return Long.hashCode(id);
    }
  }

  record Block(long hash, long parentHash) {
    Block(Block parent, long hash) {
      this(hash, parent.hash());
    }
  }

  record Bucket(String user, int bucket) {
    Bucket(String user) {
      this(user, Math.floorMod(Objects.hash(user), 100));
    }
  }

  record Recipients(List<String> to, List<String> replyTo) {
    Recipients {
      to = Collections.unmodifiableList(to);
      replyTo = Collections.unmodifiableList(replyTo == null ? to : replyTo);
    }
  }

  static final class Successor extends Values {
    final List<Long> previousValues;

    Successor(Successor previous) {
      previousValues = Collections.unmodifiableList(previous.values);
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Counter.class,
        FirstTimes.class,
        ViewOfLocal.class,
        ViewThroughHelper.class,
        TransientView.class,
        AliasOfOtherType.class,
        WideHash.class,
        HashedRecord.class
      })
  void refusesFieldThatWouldBeWrong(Class<?> type) {
    Codec<?> codec = Codecs.ofList(Codecs.ofFields(type));

    assertThat(codec.getSchema()).as("a stored version still has its codec").isNotNull();
    assertThatThrownBy(() -> RefusedFields.checkCodec(codec))
        .hasMessageStartingWith("cannot store " + type.getSimpleName() + ".lost: it ");
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        LazySum.class,
        LazyHash.class,
        Memo.class,
        Copies.class,
        Block.class,
        Bucket.class,
        Recipients.class,
        Successor.class
      })
  void acceptsCachesBuffersAndCopies(Class<?> type) {
    assertThatNoException().isThrownBy(() -> RefusedFields.checkCodec(Codecs.ofFields(type)));
  }

  @ParameterizedTest
  @CsvSource({
    "FOURTH_RELEASE, false, false",
    "FIFTH_RELEASE_WITH_SORTED_MAPS, false, true",
    "FIFTH_RELEASE, false, true",
    "SORTED_RECORD_MAPS, true, true",
    "LATEST, true, true"
  })
  void refusesUntypedValueUnlessTheVersionsReleaseHasAcceptedIt(
      CodecRules rules, boolean refusesTransientField, boolean refusesView) {
    assertThat(isRefused(rules, new FirstTimes())).isEqualTo(refusesTransientField);
    assertThat(isRefused(rules, new ViewOfLocal())).isEqualTo(refusesView);
  }

  private static boolean isRefused(CodecRules rules, Object value) {
    Codec<Object> codec = Codecs.ofFields(Object.class);
    try {
      byte[] stored = rules.call(() -> codec.toByteArray(value));
      assertThat(codec.fromByteArray(stored)).hasSameClassAs(value);
      return false;
    } catch (UnsupportedTypeException refusal) {
      assertThat(refusal).hasMessageContaining(value.getClass().getSimpleName() + ".lost");
      return true;
    }
  }
}
