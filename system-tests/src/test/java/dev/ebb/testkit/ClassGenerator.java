package dev.ebb.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Generates the source of records and plain classes with random field types and Jackson
 * annotations. Each class has a method {@code create(Random)} that returns a random instance.
 */
final class ClassGenerator {
  /**
   * A type, and an expression for a random value of it.
   *
   * @param needsJsonFormat whether it has a generic record or a JSON node
   */
  record GeneratedType(
      String name, String expression, boolean isSupported, boolean needsJsonFormat) {}

  /** Starts the keys of the maps whose order must be kept. */
  static final String ORDERED_KEY_PREFIX = "ordered";

  private static final String TIME =
      "Instant.ofEpochSecond(random.nextInt(), random.nextInt(1_000_000_000))";
  private static final String TEXT = "\"t\" + random.nextInt(99)";
  private static final String ORDERED_KEY = "\"" + ORDERED_KEY_PREFIX + "\" + random.nextInt(200)";
  private static final String DAY = "DayOfWeek.of(random.nextInt(1, 8))";

  /** Each entry has a type, then an expression. */
  private static final List<List<String>> PRIMITIVES =
      List.of(
          List.of("int", "random.nextInt()"),
          List.of("long", "random.nextLong()"),
          List.of("short", "(short) random.nextInt()"),
          List.of("char", "(char) random.nextInt('a', 'z')"),
          List.of("double", "random.nextGaussian()"),
          List.of("boolean", "random.nextBoolean()"));

  private static final List<List<String>> LEAVES =
      List.of(
          List.of("String", TEXT),
          List.of("Long", "Long.valueOf(random.nextLong())"),
          List.of("DayOfWeek", DAY),
          List.of("Instant", TIME),
          List.of("LocalDateTime", "LocalDateTime.ofInstant(" + TIME + ", ZoneOffset.UTC)"),
          List.of("ZonedDateTime", TIME + ".atZone(ZoneId.of(\"Europe/Paris\"))"),
          List.of("Date", "java.sql.Timestamp.from(" + TIME + ")"),
          List.of("BigDecimal", "BigDecimal.valueOf(random.nextInt(9) * 100, random.nextInt(4))"),
          List.of("Number", "Float.valueOf(random.nextFloat())"),
          List.of("Bytes", "createSlice(random)"),
          List.of("BitSet", "BitSet.valueOf(random.longs(2).toArray())"),
          List.of("String", "\"x\".repeat(drawCount(random) * random.nextInt(1, 3))"),
          List.of("List<Integer>", "random.ints(drawCount(random)).boxed().toList()"),
          List.of("Character.UnicodeScript", "Character.UnicodeScript.values()[drawCount(random)]"),
          List.of("SharedCells", "SharedCells.create(random)"),
          List.of("UUID", "new UUID(random.nextLong(), 1)"),
          List.of("double[]", "random.doubles(2).toArray()"),
          List.of("EnumSet<DayOfWeek>", "EnumSet.of(" + DAY + ")"),
          List.of(
              "SortedSet<String>",
              "fill(new TreeSet<String>(Comparator.reverseOrder()), random, () -> " + TEXT + ")"),
          List.of(
              "JsonNode",
              "JsonNodeFactory.instance.objectNode().put(\"z\","
                  + " random.nextLong(9)).putNull(\"a\")"));

  /** The placeholders stand for the element's type and expression. */
  private static final List<List<String>> CONTAINERS =
      List.of(
          List.of("List<#T>", "fill(new ArrayList<#T>(), random, () -> #E)"),
          List.of("Deque<#T>", "fill(new ArrayDeque<#T>(), random, () -> #E)"),
          List.of("Set<#T>", "fill(new HashSet<#T>(), random, () -> #E)"),
          List.of("Set<#T>", "Set.copyOf(fill(new ArrayList<#T>(), random, () -> #E))"),
          List.of("Collection<#T>", "fill(new LinkedHashSet<#T>(), random, () -> #E)"),
          List.of(
              "Map<DayOfWeek, #T>",
              "fill(new HashMap<DayOfWeek, #T>(), random, () -> " + DAY + ", () -> #E)"),
          List.of(
              "Map<String, #T>",
              "Map.copyOf(fill(new HashMap<String, #T>(), random, () -> " + TEXT + ", () -> #E))"),
          List.of(
              "Map<String, #T>",
              "fill(new LinkedHashMap<String, #T>(), random, () -> " + ORDERED_KEY + ", () -> #E)"),
          List.of(
              "Map<String, #T>",
              "fill(new TreeMap<String, #T>(), random, () -> " + ORDERED_KEY + ", () -> #E)"),
          List.of("Optional<#T>", "Optional.<#T>of(#E).filter(_ -> random.nextBoolean())"),
          List.of("Box<#T>", "new Box<#T>(#E)"),
          List.of("Object", "#E"));

  private static final List<String> ANNOTATIONS =
      List.of(
          "",
          "",
          "",
          "@JsonIgnore",
          "@JsonProperty(\"renamed_#F\")",
          "@JsonAlias(\"earlier_#F\")",
          "@JsonProperty(access = JsonProperty.Access.WRITE_ONLY)",
          "@JsonProperty(access = JsonProperty.Access.READ_ONLY)",
          "@JsonInclude(JsonInclude.Include.NON_EMPTY)",
          "@JsonFormat(pattern = \"yyyy-MM-dd\", timezone = \"UTC\")",
          "@JsonUnwrapped(prefix = \"#F_\")");

  private static final String HEADER =
      """
      import com.fasterxml.jackson.annotation.*;
      import dev.ebb.api.codec.Bytes;
      import java.math.*;
      import java.time.*;
      import java.util.*;
      import java.util.function.*;
      import org.jspecify.annotations.Nullable;
      import tools.jackson.databind.JsonNode;
      import tools.jackson.databind.node.JsonNodeFactory;

      public final class Generated {
        public record Box<T>(T value) {}

        public static final class Cell {
          int number;
          public String toString() { return "cell" + number; }
        }

        /** Its text shows which of its cells are one object. */
        public record SharedCells(List<Cell> cells, @JsonIgnore Map<Cell, Cell> targets) {
          static SharedCells create(Random random) {
            var result = new SharedCells(new ArrayList<>(), new HashMap<>());
            for (int count = drawCount(random); count > 0; count--) {
              var cell = new Cell();
              cell.number = count;
              result.cells.add(cell);
              result.targets.put(cell, result.cells.get(random.nextInt(result.cells.size())));
            }
            return result;
          }

          public String toString() { return cells + "" + cells.stream().map(targets::get).map(cells::indexOf).toList(); }
        }

        /** Returns a count near one at which an encoding gets wider, or takes another path. */
        static int drawCount(Random random) {
          return new int[] {1, 8, 48, 64, 128}[random.nextInt(5)] + random.nextInt(-1, 2);
        }

        static Bytes createSlice(Random random) {
          var array = new byte[200];
          random.nextBytes(array);
          return new Bytes(array, random.nextInt(9), drawCount(random));
        }

        static <E, C extends Collection<E>> C fill(C elements, Random random, Supplier<E> source) {
          for (int count = random.nextInt(4); count > 0; count--) elements.add(source.get());
          return elements;
        }

        static <K, V> Map<K, V> fill(Map<K, V> map, Random random, Supplier<K> keys, Supplier<V> values) {
          for (int count = random.nextInt(4); count > 0; count--) map.put(keys.get(), values.get());
          return map;
        }
      """;

  private final Random random;
  private final StringBuilder source = new StringBuilder(HEADER);
  private final List<GeneratedType> classes = new ArrayList<>();

  ClassGenerator(long seed, int classCount) {
    random = new Random(seed);
    while (classes.size() < classCount) {
      addClass("Type" + classes.size());
    }
  }

  List<GeneratedType> getClasses() {
    return classes;
  }

  /** Returns the class {@code Generated}, which contains all others. */
  String getSource() {
    return source + "}";
  }

  private void addClass(String name) {
    List<GeneratedType> types =
        Stream.generate(
                () -> random.nextInt(4) == 0 ? drawLeaf(PRIMITIVES) : makeNullable(drawType(2)))
            .limit(random.nextInt(1, 5))
            .toList();
    boolean isRecord = random.nextBoolean();
    var declarations = new ArrayList<String>();
    var assignments = new StringBuilder();
    for (GeneratedType type : types) {
      String field = "field" + declarations.size();
      String modifiers = isRecord ? "" : drawElement(List.of("public", "public final", "private"));
      String declared = type.name.replaceFirst("^([\\w.]+\\.|double(?=\\[))?", "$0 @Nullable ");
      declarations.add(
          String.join(
              " ", drawElement(ANNOTATIONS).replace("#F", field), modifiers, declared, field));
      assignments.append(field + " = " + type.expression + ";\n");
    }
    if (isRecord) {
      source.append(
          "public record %s(%s) {\npublic static %1$s create(Random random) { return new %1$s(%s); }}\n"
              .formatted(
                  name,
                  String.join(", ", declarations),
                  String.join(", ", types.stream().map(GeneratedType::expression).toList())));
    } else {
      addPlainClass(name, String.join(";\n", declarations), assignments.toString());
    }
    classes.add(
        new GeneratedType(
            name,
            name + ".create(random)",
            types.stream().allMatch(GeneratedType::isSupported),
            types.stream().anyMatch(GeneratedType::needsJsonFormat)));
  }

  private void addPlainClass(String name, String fields, String assignments) {
    String subtypes =
        "@JsonTypeInfo(use = JsonTypeInfo.Id.NAME) @JsonSubTypes(@JsonSubTypes.Type(Sub%s.class))"
            .formatted(name);
    source.append(
        """
        %2$s public static class %1$s {
          %3$s;
          %1$s(Random random) { %4$s }
          public static %1$s create(Random random) { return random.nextBoolean() ? new %1$s(random) : new Sub%1$s(random); }
        }
        public static final class Sub%1$s extends %1$s {
          private final int field0;
          Sub%1$s(Random random) { super(random); field0 = random.nextInt(); }
        }
        """
            .formatted(name, random.nextBoolean() ? subtypes : "", fields, assignments));
  }

  private GeneratedType drawType(int maxDepth) {
    int choice = random.nextInt(50);
    if (choice == 0) {
      return new GeneratedType(
          "Runnable",
          "(Runnable) () -> {}",
          /* isSupported= */ false,
          /* needsJsonFormat= */ false);
    }
    if (choice < 12 && !classes.isEmpty()) {
      return drawElement(classes);
    }
    if (choice < 28 || maxDepth == 0) {
      return drawLeaf(LEAVES);
    }
    GeneratedType element = drawType(maxDepth - 1);
    // No deploy can refuse what is declared as Object.
    List<String> container =
        drawElement(CONTAINERS.subList(0, CONTAINERS.size() - (element.isSupported ? 0 : 1)));
    return new GeneratedType(
        container.getFirst().replace("#T", element.name),
        container.getLast().replace("#T", element.name).replace("#E", element.expression),
        element.isSupported,
        element.needsJsonFormat || container.getFirst().startsWith("Box"));
  }

  private static GeneratedType makeNullable(GeneratedType type) {
    return new GeneratedType(
        type.name,
        "random.nextInt(6) == 0 ? null : " + type.expression,
        type.isSupported,
        type.needsJsonFormat);
  }

  private GeneratedType drawLeaf(List<List<String>> leaves) {
    List<String> leaf = drawElement(leaves);
    return new GeneratedType(
        leaf.getFirst(),
        leaf.getLast(),
        /* isSupported= */ true,
        /* needsJsonFormat= */ leaf.getFirst().equals("JsonNode"));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
