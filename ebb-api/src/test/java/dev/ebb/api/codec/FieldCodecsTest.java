package dev.ebb.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"JdkObsolete", "UnusedVariable", "JavaUtilDate"}) // Codecs read the fields.
class FieldCodecsTest {
  enum Color {
    RED,
    GREEN,
    BLUE
  }

  static class Base<T> {
    private final T inherited;

    Base(T inherited) {
      this.inherited = inherited;
    }

    T getInherited() {
      return inherited;
    }
  }

  static final class Mean extends Base<Instant> {
    private long sum;

    Mean(Instant start, long sum) {
      super(start);
      this.sum = sum;
    }
  }

  static final class Node {
    @Nullable Node parent;
    final List<Node> children = new ArrayList<>();
    final Map<String, Node> childrenByName = new HashMap<>();
    final Set<Node> peers = new HashSet<>();
  }

  record Containers(Collection<Object> elements, Map<Object, Object> entries) {}

  record Chain(@Nullable Chain next) {}

  record Box<T>(T value) {}

  private static final Codec<Containers> CONTAINERS = Codecs.ofFields(Containers.class);

  @Test
  void keepsPrivateInheritedAndGenericFieldsWithoutConstructor() {
    Mean copy = copyValue(Codecs.ofFields(Mean.class), new Mean(Instant.ofEpochSecond(-5, 7), 30));

    assertThat(copy.sum).isEqualTo(30);
    assertThat(copy.getInherited()).isEqualTo(Instant.ofEpochSecond(-5, 7));
  }

  @Test
  void initializesTransientFieldsByDefaultConstructor() {
    var cached = new Cached();
    cached.cache.add("a");

    assertThat(copyValue(Codecs.ofFields(Cached.class), cached).cache).isEmpty();
  }

  @Test
  void rejectsTransientFieldThatOnlyAConstructorComputes() {
    assertThatThrownBy(() -> RefusedFields.checkCodec(Codecs.ofFields(Doubled.class)))
        .hasMessageContaining("Doubled.twice: it is transient");
  }

  @Test
  void rejectsViewOfAnotherField() {
    assertThatThrownBy(Codecs.ofFields(Viewed.class)::getSchema)
        .hasMessageContaining("Viewed.view: it is a view");
  }

  static final class Viewed {
    final List<String> items = new ArrayList<>();
    final List<String> view = Collections.unmodifiableList(items);
  }

  @Test
  void keepsDeclaredSubclassOfContainer() {
    Codec<LastTwo> codec = Codecs.ofFields(LastTwo.class);
    LastTwo original = ValueCopier.createFactory(new LastTwo(), codec).get();
    original.put("c", Color.RED);
    original.put("b", Color.BLUE);

    LastTwo copy = copyValue(codec, original);
    copy.put("a", Color.GREEN);

    assertThat(copy).hasToString("{b=BLUE, a=GREEN}");
  }

  static final class LastTwo extends LinkedHashMap<String, Color> {
    @Override
    protected boolean removeEldestEntry(Map.Entry<String, Color> eldest) {
      return size() > 2;
    }
  }

  @Test
  void rejectsTransientFieldThatASetterFillsThroughAHelper() {
    assertThatThrownBy(() -> RefusedFields.checkCodec(Codecs.ofFields(Indexed.class)))
        .hasMessageContaining("Indexed.index: it is transient");
  }

  static final class Indexed {
    final transient Set<String> index = new HashSet<>();
    List<String> items = List.of();

    void setItems(List<String> newItems) {
      items = newItems;
      fillIndex();
    }

    private void fillIndex() {
      index.addAll(items);
    }
  }

  @Test
  void rejectsComparatorThatAConstructorChooses() {
    record Request(Map<String, String> headers) {
      Request {
        var sorted = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
        sorted.putAll(headers);
        headers = sorted;
      }
    }

    assertThatThrownBy(Codecs.ofFields(Request.class)::getSchema)
        .hasMessageContaining("Request.headers: its comparator");
  }

  @Test
  void keepsDeclaredContainersWithinUntypedValue() {
    record Tally(EnumMap<Color, EnumSet<Color>> pairs, List<Box<Stack<Long>>> stacks) {}
    var tally =
        new Tally(
            new EnumMap<>(Map.of(Color.RED, EnumSet.of(Color.BLUE))),
            List.of(new Box<>(new Stack<>())));

    var copy = (Tally) copyValue(Codecs.ofFields(Object.class), tally);

    assertThat(copy).isEqualTo(tally);
    assertThat(copy.pairs.get(Color.RED)).isInstanceOf(EnumSet.class);
    assertThat(copy.stacks.getFirst().value).isInstanceOf(Stack.class);
  }

  @Test
  void rejectsClassWhoseConstantsHaveIdentity() {
    assertThatThrownBy(Codecs.ofFields(Tier.class)::getSchema)
        .hasMessageContaining("make it an enum");
  }

  static final class Tier {
    static final Tier GOLD = new Tier();

    static Tier fromName(String name) {
      return Objects.requireNonNull(Map.of("gold", GOLD).get(name));
    }

    @Override
    public String toString() {
      return "gold";
    }
  }

  @Test
  void rejectsStoredHashCode() {
    assertThatThrownBy(Codecs.ofFields(Hashed.class)::getSchema)
        .hasMessageContaining("Hashed.hash: it caches a hash code");
  }

  static final class Doubled {
    final transient int twice;

    Doubled(int value) {
      twice = 2 * value;
    }
  }

  static final class Hashed {
    final int count;
    final int hash;

    Hashed(Color color, int count) {
      this.count = count;
      hash = Objects.hash(color, count);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Hashed that && that.count == count && that.hash == hash;
    }

    @Override
    public int hashCode() {
      return hash + count;
    }
  }

  static final class Cached {
    transient List<String> cache = new ArrayList<>();
  }

  @Test
  void keepsClassOfUndeclaredSubclass() {
    record Holder(Base<Instant> base, Date date, Object[] array) {}
    var holder =
        new Holder(
            new Mean(Instant.EPOCH, 4),
            Timestamp.from(Instant.ofEpochSecond(1, 1)),
            new String[] {"a"});

    assertThat(copyValue(Codecs.ofFields(Holder.class), holder))
        .usingRecursiveComparison()
        .withStrictTypeChecking()
        .isEqualTo(holder);
  }

  @Test
  void keepsEveryBuiltInTypeThatIsDeclaredAsObject() {
    Codec<Object> codec = Codecs.ofFields(Object.class);
    for (BuiltInType type : BuiltInType.ALL) {
      Object value = type.sampleFactory().apply(77);

      assertThat(copyValue(codec, value)).hasSameClassAs(value);
      assertThat(codec.toByteArray(copyValue(codec, value)))
          .isEqualTo(codec.toByteArray(value))
          .isNotEqualTo(codec.toByteArray(type.sampleFactory().apply(78)));
    }
    assertThat(copyValue(codec, ZoneId.of("Europe/Paris"))).isEqualTo(ZoneId.of("Europe/Paris"));
  }

  @Test
  void keepsSharedObjectsAndCycles() {
    var root = new Node();
    var child = new Node();
    child.parent = root;
    root.children.add(child);
    root.childrenByName.put("child", child);

    Node copy = copyValue(Codecs.ofFields(Node.class), root);

    assertThat(copy.childrenByName.get("child")).isSameAs(copy.children.getFirst());
    assertThat(copy.children.getFirst().parent).isSameAs(copy);
  }

  @Test
  void keepsEachOfManySharedObjects() {
    var root = new Node();
    for (int index = 0; index < 20; index++) {
      root.children.add(new Node());
    }
    root.children.addAll(List.copyOf(root.children));

    List<Node> copies = copyValue(Codecs.ofFields(Node.class), root).children;

    assertThat(copies.subList(0, 20)).doesNotHaveDuplicates().isEqualTo(copies.subList(20, 40));
  }

  @Test
  void separatesFieldsThatShareAnImmutableContainer() {
    record Sides(List<String> buys, List<String> sells) {}
    Sides copy = copyValue(Codecs.ofFields(Sides.class), new Sides(List.of(), List.of()));

    copy.buys.add("a");

    assertThat(copy.sells).isEmpty();
  }

  @Test
  void rejectsCycleThroughSet() {
    var node = new Node();
    node.peers.add(node);

    assertThatThrownBy(() -> Codecs.ofFields(Node.class).toByteArray(node))
        .hasMessageContainingAll("Node.peers", "cycle");
  }

  @Test
  void orderedContainersKeepTheirOrderAfterChanges() {
    List<Collection<Object>> collections =
        List.of(
            new ArrayList<>(),
            new LinkedList<>(),
            new ArrayDeque<>(),
            new LinkedHashSet<>(),
            new TreeSet<>(),
            new TreeSet<>(Collections.reverseOrder()),
            new PriorityQueue<>(Collections.reverseOrder()));
    List<Map<Object, Object>> maps =
        List.of(
            new LinkedHashMap<>(),
            new LinkedHashMap<>(4, 1, true),
            new TreeMap<>(Collections.reverseOrder()));
    for (int index = 0; index < collections.size(); index++) {
      var original = new Containers(collections.get(index), maps.get(index % maps.size()));
      addKeys(original, 5, 1, 9);
      Containers copy = copyValue(CONTAINERS, original);

      addKeys(original, 5, 3);
      addKeys(copy, 5, 3);

      assertThat(copy).hasToString(original.toString());
    }
  }

  @Test
  void sortsUnorderedContainersAgainAfterChanges() {
    Containers copy =
        copyValue(
            CONTAINERS,
            new Containers(new HashSet<>(Set.of(Color.BLUE, Color.GREEN)), Map.of(Color.BLUE, 0)));
    addKeys(copy, Color.RED);

    copy = copyValue(CONTAINERS, copy);

    assertThat(copy.elements).containsExactly(Color.RED, Color.GREEN, Color.BLUE);
    assertThat(copy.entries.keySet()).containsExactly(Color.RED, Color.BLUE);
  }

  @Test
  void sortsSetOfQueuesSinceTheyHaveIdentityHashCodes() {
    var queues = new HashSet<Object>();
    IntStream.range(0, 8).forEach(index -> queues.add(new ArrayDeque<>(List.of(index))));

    assertThat(copyValue(CONTAINERS, new Containers(queues, Map.of())).elements)
        .hasToString("[[0], [1], [2], [3], [4], [5], [6], [7]]");
  }

  @Test
  void givesEqualKeysEqualBytes() {
    List<Object> shared = new ArrayList<>(List.of(1));
    var ordered =
        new Containers(new LinkedHashSet<>(List.of(shared, "b", 2L)), new LinkedHashMap<>());
    ordered.entries.put("y", shared);
    ordered.entries.put("x", shared);
    var unordered =
        new Containers(
            Set.of(2L, "b", List.of(1)), Map.of("x", List.of(1), "y", new LinkedList<>(shared)));

    assertThat(encodeKey(ordered)).isEqualTo(encodeKey(unordered));
    assertThat(encodeKey(new Containers(List.of(1), Map.of())))
        .isNotEqualTo(encodeKey(new Containers(Set.of(1), Map.of())));
  }

  @Test
  void rejectsUnsupportedTypeByItsPath() {
    record Rule(Predicate<String> condition) {}
    record Policy(Map<String, List<Box<Rule>>> rules) {}
    Codec<Policy> codec = Codecs.ofFields(Policy.class);

    assertThatThrownBy(codec::getSchema)
        .isInstanceOf(UnsupportedTypeException.class)
        .hasMessageContaining(
            "Policy.rules[value][].value.condition: java.util.function.Predicate");
  }

  @Test
  void rejectsContainerWhoseBehaviorItCannotRestore() {
    Map<Object, Object> cache =
        new LinkedHashMap<>() {
          @Override
          protected boolean removeEldestEntry(Map.Entry<Object, Object> eldest) {
            return size() > 2;
          }
        };
    for (var map :
        List.of(
            cache,
            Collections.synchronizedMap(new TreeMap<>(Comparator.comparing(Object::toString))),
            new IdentityHashMap<>(),
            new TreeMap<>(Comparator.comparing(Object::toString)))) {
      assertThatThrownBy(() -> CONTAINERS.toByteArray(new Containers(List.of(), map)))
          .isInstanceOf(UnsupportedTypeException.class)
          .hasMessageContaining("Containers.entries");
    }
    assertThatThrownBy(
            () ->
                CONTAINERS.toByteArray(
                    new Containers(Collections.newSetFromMap(new LinkedHashMap<>()), Map.of())))
        .isInstanceOf(UnsupportedTypeException.class);
  }

  @Test
  void limitsDepth() {
    Codec<Chain> codec = Codecs.ofFields(Chain.class);
    var chain = new Chain(null);
    for (int depth = 0; depth < ObjectTable.MAX_DEPTH; depth++) {
      chain = new Chain(chain);
    }
    var tooDeep = new Chain(chain);

    assertThat(codec.toByteArray(copyValue(codec, chain))).isEqualTo(codec.toByteArray(chain));
    assertThatThrownBy(() -> codec.toByteArray(tooDeep)).hasMessageContaining("deeper than 500");
  }

  @Test
  void encodesNestedSetsWithoutRepeatingEachLevel() {
    record Leaf() {}
    record Level(Set<Level> children, @Nullable Leaf leaf) {}
    var writeCount = new AtomicInteger();
    Codec<Leaf> leafCodec =
        new FunctionCodec<>((_, _) -> writeCount.incrementAndGet(), _ -> new Leaf());
    var level = new Level(Set.of(), new Leaf());
    for (int depth = 0; depth < 20; depth++) {
      level = new Level(Set.of(level, new Level(Set.of(), null)), null);
    }

    Codecs.ofFields(Level.class, ClassHints.NONE, Map.of(Leaf.class, leafCodec)).toByteArray(level);

    assertThat(writeCount).hasValueLessThanOrEqualTo(21);
  }

  @Test
  void recordCodecSupportsTheSameTypes() {
    record Order(UUID id, BigDecimal price, Set<Color> colors, Optional<LocalDate> due) {}
    var order =
        new Order(new UUID(1, 2), new BigDecimal("1.50"), EnumSet.of(Color.RED), Optional.empty());

    assertThat(copyValue(Codecs.ofRecord(Order.class), order)).isEqualTo(order);
  }

  private static void addKeys(Containers containers, Object... keys) {
    for (Object key : keys) {
      containers.elements.add(key);
      containers.entries.put(key, 0);
    }
  }

  private static Bytes encodeKey(Containers key) {
    var encoder = new Encoder();
    KeyEncoding.encodeKey(CONTAINERS, key, encoder);
    return encoder.asBytes();
  }

  private static <T> T copyValue(Codec<T> codec, T value) {
    return codec.fromByteArray(codec.toByteArray(value));
  }
}
