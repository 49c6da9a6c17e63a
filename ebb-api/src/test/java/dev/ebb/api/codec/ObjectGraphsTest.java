package dev.ebb.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.compat.CodecRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Shared objects and cycles come back as they were, or are refused. */
@SuppressWarnings("JdkObsolete") // Pipelines choose these types.
class ObjectGraphsTest {
  /** Fields are decoded by name, so {@code zone} is set after all parts. */
  static final class Node implements Comparable<Node> {
    final List<Node> children = new ArrayList<>();
    final Map<Node, Node> links = new LinkedHashMap<>();
    final int number;
    final Set<Node> open = new LinkedHashSet<>();
    final @Nullable Node parent;
    final Set<Node> sorted = new TreeSet<>();
    final int zone;

    Node(int number, @Nullable Node parent, int zone) {
      this.number = number;
      this.parent = parent;
      this.zone = zone;
    }

    @Override
    public int compareTo(Node other) {
      return Integer.compare(hashCode(), other.hashCode());
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Node node && node.hashCode() == hashCode();
    }

    @Override
    public int hashCode() {
      return 1000 * (parent == null ? 0 : parent.zone) + number;
    }
  }

  static final class Order {
    final List<Line> lines = new ArrayList<>();
    final Set<Line> openLines = new LinkedHashSet<>();
  }

  record Sku(String code, List<Integer> sizes) {}

  static final class Line {
    final Order order;
    final int number;
    final Sku sku = new Sku("shirt", List.of(40));

    Line(Order order, int number) {
      this.order = order;
      this.number = number;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Line line && line.number == number && line.sku.equals(sku);
    }

    @Override
    public int hashCode() {
      return number + sku.hashCode();
    }
  }

  record Pair(Object first, Object second) {}

  private static final Codec<Node> NODE = Codecs.ofFields(Node.class);
  private static final Codec<Pair> PAIR = Codecs.ofFields(Pair.class);

  @Test
  void keepsOrRefusesGeneratedGraphs() {
    int refusedCount = 0;
    for (int seed = 0; seed < 2000; seed++) {
      Node root = createGraph(new Random(seed));
      try {
        assertSameGraph(root, NODE.fromByteArray(NODE.toByteArray(root)), new IdentityHashMap<>());
      } catch (UnsupportedTypeException e) {
        assertThat(e).hasMessageContaining("cycle");
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(200, 1800);
  }

  @Test
  void repairsCycleThatTheFourthReleaseHasStored() {
    var root = new Node(0, null, 7);
    var child = new Node(1, root, 8);
    root.children.add(child);
    root.open.add(child);
    root.links.put(child, root);
    byte[] stored = CodecRules.FOURTH_RELEASE.call(() -> NODE.toByteArray(root));

    assertSameGraph(root, NODE.fromByteArray(stored), new IdentityHashMap<>());
    assertThatThrownBy(() -> NODE.toByteArray(root)).hasMessageContaining("part of a cycle");
  }

  @Test
  void keepsIndexOfChildrenThatCompareOnlyTheirOwnFields() {
    Codec<Order> codec = Codecs.ofFields(Order.class);
    var order = new Order();
    order.lines.add(new Line(order, 1));
    order.openLines.addAll(order.lines);

    Order copy = codec.fromByteArray(codec.toByteArray(order));

    assertThat(copy.openLines.contains(copy.lines.getFirst())).isTrue();
    assertThat(copy.lines.getFirst().order).isSameAs(copy);
  }

  @Test
  void sharesSynchronizedAndConcurrentContainers() {
    for (Object container :
        List.of(
            new Vector<>(),
            new Hashtable<>(),
            new ConcurrentLinkedQueue<>(),
            new ConcurrentSkipListMap<>(),
            ConcurrentHashMap.newKeySet(),
            Collections.synchronizedList(new ArrayList<>()))) {
      var pair = new Pair(container, container);
      Pair copy = PAIR.fromByteArray(PAIR.toByteArray(pair));
      Pair earlier =
          CodecRules.FOURTH_RELEASE.call(() -> PAIR.fromByteArray(PAIR.toByteArray(pair)));

      assertThat(copy.first).isSameAs(copy.second);
      assertThat(earlier.first).isNotSameAs(earlier.second);
    }
  }

  @Test
  void refusesAtomicValueThatWouldBecomeTwo() {
    record Cells(int count, AtomicReference<String> first, AtomicReference<String> second) {}
    var cell = new AtomicReference<>("a");
    var counter = new AtomicLong();
    Codec<Cells> fields = Codecs.ofFields(Cells.class);

    for (Codec<Cells> codec :
        List.of(
            fields, RowLayout.findRowCodec(fields).orElseThrow(), Codecs.ofRecord(Cells.class))) {
      assertThatThrownBy(() -> codec.toByteArray(new Cells(1, cell, cell)))
          .hasMessageContaining("Cells.second: the value holds this AtomicReference twice");
      var distinct = new Cells(1, cell, new AtomicReference<>("b"));
      assertThat(codec.fromByteArray(codec.toByteArray(distinct))).hasToString(distinct.toString());
    }
    assertThatThrownBy(() -> PAIR.toByteArray(new Pair(counter, counter)))
        .hasMessageContaining("AtomicLong twice");
  }

  /** A reference counts objects backwards, so the larger graphs need two bytes for one. */
  private static Node createGraph(Random random) {
    var nodes = new ArrayList<Node>();
    int nodeCount = random.nextInt(1, random.nextBoolean() ? 5 : 40);
    while (nodes.size() < nodeCount) {
      Node owner = nodes.isEmpty() ? null : drawNode(nodes, random);
      nodes.add(new Node(nodes.size(), random.nextBoolean() ? owner : null, random.nextInt(1, 9)));
      if (owner != null) {
        owner.children.add(nodes.getLast());
      }
    }
    for (int edgeCount = random.nextInt(4); edgeCount > 0; edgeCount--) {
      Node source = drawNode(nodes, random);
      Node target = drawNode(nodes, random);
      switch (random.nextInt(4)) {
        case 0 -> source.children.add(target);
        case 1 -> source.links.put(target, drawNode(nodes, random));
        case 2 -> source.open.add(target);
        default -> source.sorted.add(target);
      }
    }
    return nodes.getFirst();
  }

  private static Node drawNode(List<Node> nodes, Random random) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private static void assertSameGraph(
      Node expected, Node actual, IdentityHashMap<Node, Node> copies) {
    Node earlier = copies.putIfAbsent(expected, actual);
    if (earlier != null) {
      assertThat(actual).isSameAs(earlier);
      return;
    }
    assertThat(List.of(actual.number, actual.zone)).containsExactly(expected.number, expected.zone);
    for (Set<Node> keys : List.of(actual.open, actual.sorted, actual.links.keySet())) {
      assertThat(List.copyOf(keys)).allMatch(keys::contains, "is found in its container");
    }
    List<Node> expectedParts = listParts(expected);
    List<Node> actualParts = listParts(actual);
    assertThat(actualParts).hasSameSizeAs(expectedParts);
    for (int index = 0; index < expectedParts.size(); index++) {
      assertSameGraph(expectedParts.get(index), actualParts.get(index), copies);
    }
  }

  private static List<Node> listParts(Node node) {
    var parts = new ArrayList<>(node.children);
    List.of(node.links.keySet(), node.links.values(), node.open, node.sorted)
        .forEach(parts::addAll);
    if (node.parent != null) {
      parts.add(node.parent);
    }
    return parts;
  }
}
