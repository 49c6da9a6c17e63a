package dev.ebb.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.compat.CodecRules;
import java.text.MessageFormat;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  static final class Maximum {
    transient long lost;

    void addValue(long value) {
      if (value > lost) {
        lost = value;
      }
    }
  }

  static final class Seen {
    final transient Set<String> lost = new HashSet<>();

    boolean isNew(String id) {
      return lost.add(id);
    }
  }

  static final class Histogram {
    final transient long[] lost = new long[4];

    long countBucket(int bucket) {
      return ++lost[bucket];
    }
  }

  static final class Groups {
    final transient Map<String, List<Long>> lost = new HashMap<>();

    void addValue(String name, long value) {
      lost.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
    }
  }

  static final class Tally {
    final transient Map<String, Integer> lost = new HashMap<>();

    void countName(String name) {
      lost.put(name, lost.getOrDefault(name, 0) + 1);
    }
  }

  static final class Sequence {
    final transient AtomicLong lost = new AtomicLong();

    long getNext() {
      return lost.incrementAndGet();
    }
  }

  static final class Previous {
    transient Long lost;

    long computeDelta(long value) {
      long delta = lost == null ? 0 : value - lost;
      lost = value;
      return delta;
    }
  }

  static final class Doubled {
    int count;
    transient int lost;

    void increment() {
      lost = 2 * ++count;
    }

    int getTwice() {
      return lost;
    }
  }

  static final class UpdatedOutside {
    transient double lost;
  }

  static void addAmount(UpdatedOutside total, double amount) {
    total.lost += amount;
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
    final transient List<Long> lost = Collections.unmodifiableList(values);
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
    transient Long sum;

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

  static final class LazyIndex extends Values {
    final transient Set<Long> index = new HashSet<>();
    transient boolean isIndexed;

    boolean tryAdd(long value) {
      if (!isIndexed) {
        values.forEach(index::add);
        isIndexed = true;
      }
      return index.add(value) && values.add(value);
    }
  }

  static final class LazyHash extends Values {
    transient int hash;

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
    final transient Map<String, String> first = new HashMap<>();
    final transient Map<String, String> second = new HashMap<>();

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

  static final class Buffers extends Values {
    final transient StringBuilder text = new StringBuilder();
    final transient byte[] bytes = new byte[8];
    transient MessageFormat format;

    String formatValues(String pattern) {
      if (format == null) {
        format = new MessageFormat(pattern);
      }
      bytes[0] = (byte) pattern.length();
      text.setLength(0);
      return text.append(format.format(values.toArray())).append(bytes[0]).toString();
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

  static final class LazyTexts {
    String text = "1";
    transient Integer parsed;
    transient String stripped;
    transient String repeated;
    transient String upper;

    int getParsed() {
      String source = text;
      if (parsed == null) {
        parsed = Integer.parseInt(source);
      }
      return parsed;
    }

    String getStripped() {
      return stripped = Objects.requireNonNullElseGet(stripped, () -> text.strip());
    }

    String getRepeated() {
      return Optional.ofNullable(repeated).orElseGet(() -> repeated = text.repeat(2));
    }

    String getUpper(Locale locale) {
      if (upper == null) {
        upper = text.toUpperCase(locale);
      }
      return upper;
    }
  }

  static final class LastResult {
    String text = "a";
    transient int lastCount;
    transient String result;

    String repeatText(int count) {
      if (result == null || count != lastCount) {
        result = text.repeat(count);
        lastCount = count;
      }
      return result;
    }
  }

  static final class Scratch extends Values {
    final transient List<Long> sorted = new ArrayList<>();
    final transient long[] sums = new long[2];

    long computeSum() {
      sorted.addAll(values);
      Collections.sort(sorted);
      sums[0] = sorted.getFirst();
      sums[1] = sums[0] + sorted.getLast();
      sorted.clear();
      return sums[1];
    }
  }

  static final class ChangeTracker extends Values {
    transient int modCount;

    void addValue(long value) {
      values.add(value);
      modCount++;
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
        Maximum.class,
        Seen.class,
        Histogram.class,
        Groups.class,
        Tally.class,
        Sequence.class,
        Previous.class,
        Doubled.class,
        UpdatedOutside.class,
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
        LazyIndex.class,
        LazyHash.class,
        Memo.class,
        Buffers.class,
        Copies.class,
        Block.class,
        Bucket.class,
        LazyTexts.class,
        LastResult.class,
        Scratch.class,
        ChangeTracker.class,
        Recipients.class,
        Successor.class
      })
  void acceptsCachesBuffersAndCopies(Class<?> type) {
    assertThatNoException().isThrownBy(() -> RefusedFields.checkCodec(Codecs.ofFields(type)));
  }

  @Test
  @ExpectedToFail(
      value = "A map that is looked up before it is filled counts as a cache",
      withExceptions = AssertionError.class)
  void refusesStateThatHasTheCodeOfACache() {
    assertThatThrownBy(() -> RefusedFields.checkCodec(Codecs.ofFields(FirstTimes.class)))
        .hasMessageStartingWith("cannot store FirstTimes.lost: it ");
  }

  @Test
  void refusesUntypedValueUnlessTheFourthReleaseHasDeployedTheVersion() {
    Codec<Object> codec = Codecs.ofFields(Object.class);
    byte[] stored = CodecRules.FOURTH_RELEASE.call(() -> codec.toByteArray(new Counter()));

    assertThat(codec.fromByteArray(stored)).isInstanceOf(Counter.class);
    assertThatThrownBy(() -> codec.toByteArray(new Counter())).hasMessageContaining("Counter.lost");
  }
}
