package dev.ebb.runtime.packing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import java.io.IOException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/** Compiles random records and sealed interfaces, and generates their values. */
public final class RandomTypes {
  /** A type for a custom codec. */
  public record Hash(long value) {}

  private static final List<String> PRIMITIVES =
      List.of("boolean", "byte", "char", "short", "int", "long", "float", "double");
  private static final List<String> LEAF_CLASSES =
      List.of(
          "Integer",
          "Long",
          "Double",
          "String",
          "Bytes",
          "Hash",
          "TimeUnit",
          "Instant",
          "BigDecimal",
          "List<Long>");

  private final Random random;

  RandomTypes(Random random) {
    this.random = random;
  }

  /** Returns {@code count} types, each of which may contain earlier ones. */
  List<Class<?>> compileTypes(int count, Path directory) throws IOException {
    var source =
        new StringBuilder(
            """
            import dev.ebb.api.codec.Bytes;
            import dev.ebb.runtime.packing.RandomTypes.Hash;
            import java.math.BigDecimal;
            import java.time.Instant;
            import java.util.List;
            import java.util.concurrent.TimeUnit;
            import org.jspecify.annotations.Nullable;
            public interface Types {
            """);
    for (int index = 0; index < count; index++) {
      if (random.nextInt(4) > 0) {
        source.append("record T%d(%s) {}\n".formatted(index, declareComponents(index)));
        continue;
      }
      source.append("sealed interface T%d {}\n".formatted(index));
      for (int variant = random.nextInt(4); variant >= 0; variant--) {
        source.append(
            "record T%dV%d(%s) implements T%1$d {}\n"
                .formatted(index, variant, declareComponents(index)));
      }
    }
    Path file = Files.writeString(directory.resolve("Types.java"), source.append('}'));
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", "" + file))
        .isZero();
    var loader =
        new URLClassLoader(new URL[] {directory.toUri().toURL()}, getClass().getClassLoader());
    return IntStream.range(0, count)
        .<Class<?>>mapToObj(index -> Class.forName(loader.getUnnamedModule(), "Types$T" + index))
        .toList();
  }

  /** Returns a source of values, each of whose fields has a distribution of its own. */
  Supplier<Object> createGenerator(Class<?> type) {
    if (type.isSealed() && type.isInterface()) {
      List<Supplier<Object>> variants =
          Arrays.stream(type.getPermittedSubclasses()).map(this::createGenerator).toList();
      LongSupplier selector = createNumbers();
      return () -> variants.get(Math.floorMod(selector.getAsLong(), variants.size())).get();
    }
    if (type.isRecord() && type != Bytes.class) {
      var components = new ArrayList<Supplier<@Nullable Object>>();
      for (RecordComponent component : type.getRecordComponents()) {
        components.add(createComponentGenerator(component.getAnnotatedType()));
      }
      return () -> construct(type, components.stream().map(Supplier::get).toArray());
    }
    LongSupplier numbers = createNumbers();
    int style = random.nextInt(5);
    return () -> convertNumber(numbers.getAsLong(), type, style);
  }

  private String declareComponents(int earlierTypeCount) {
    return IntStream.range(0, random.nextInt(8))
        .mapToObj(index -> selectComponentType(earlierTypeCount) + " field" + index)
        .collect(Collectors.joining(", "));
  }

  private String selectComponentType(int earlierTypeCount) {
    if (random.nextBoolean()) {
      return PRIMITIVES.get(random.nextInt(PRIMITIVES.size()));
    }
    return (random.nextInt(3) == 0 ? "@Nullable " : "")
        + (earlierTypeCount > 0 && random.nextInt(3) == 0
            ? "T" + random.nextInt(earlierTypeCount)
            : LEAF_CLASSES.get(random.nextInt(LEAF_CLASSES.size())));
  }

  private Supplier<@Nullable Object> createComponentGenerator(AnnotatedType use) {
    Supplier<Object> values =
        createGenerator(
            use instanceof AnnotatedParameterizedType ? List.class : (Class<?>) use.getType());
    double nullShare = use.isAnnotationPresent(Nullable.class) ? random.nextInt(-1, 6) / 4.01 : 0;
    return () -> random.nextDouble() < nullShare ? null : values.get();
  }

  /** Returns constants, ranges, sequences, a few hashes or many, with or without outliers. */
  private LongSupplier createNumbers() {
    long[] previous = {random.nextLong() >> random.nextInt(Long.SIZE)};
    long[] dictionary = random.longs(1 + random.nextInt(20)).toArray();
    int shift = random.nextInt(Long.SIZE);
    int style = random.nextInt(5);
    int outlierPercent = random.nextBoolean() ? 0 : random.nextInt(10);
    long[] outliers = {Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, random.nextLong()};
    return () -> {
      if (random.nextInt(100) < outlierPercent) {
        return outliers[random.nextInt(outliers.length)];
      }
      return switch (style) {
        case 0 -> previous[0];
        case 1 -> previous[0] + (random.nextLong() >> shift);
        case 2 -> previous[0] += random.nextInt(100);
        case 3 -> dictionary[random.nextInt(dictionary.length)];
        default -> random.nextLong() >>> shift << (shift % 7);
      };
    };
  }

  private static Object convertNumber(long number, Class<?> type, int style) {
    return switch (type.getSimpleName()) {
      case "boolean" -> Boolean.valueOf(number % 2 == 0);
      case "byte" -> Byte.valueOf((byte) number);
      case "char" -> Character.valueOf((char) number);
      case "short" -> Short.valueOf((short) number);
      case "int", "Integer" -> Integer.valueOf((int) number);
      case "long", "Long" -> Long.valueOf(number);
      case "float" -> Float.valueOf(Float.intBitsToFloat((int) number));
      case "double", "Double" ->
          Double.valueOf(style == 0 ? Double.longBitsToDouble(number) : (int) number / 1e3);
      case "String" -> formatText(number, style);
      case "Bytes" ->
          Bytes.wrap(BigDecimal.valueOf(number).pow(style).toBigInteger().toByteArray());
      case "TimeUnit" -> TimeUnit.values()[Math.floorMod(number, TimeUnit.values().length)];
      case "Instant" -> Instant.ofEpochMilli(number);
      case "BigDecimal" -> BigDecimal.valueOf(number, style);
      case "List" -> Stream.generate(() -> number).limit(Math.floorMod(number, 4)).toList();
      default -> throw new IllegalArgumentException("unknown type " + type);
    };
  }

  private static String formatText(long number, int style) {
    return switch (style) {
      case 0 -> "user-" + number;
      case 1 -> "é😀".repeat(Math.floorMod(number, 40));
      case 2 -> String.valueOf((char) number);
      case 3 -> "%05d".formatted(Math.floorMod(number, 1000));
      default -> Long.toHexString(number);
    };
  }

  private static Object construct(Class<?> type, Object[] components) {
    try {
      return type.getDeclaredConstructors()[0].newInstance(components);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create " + type, e);
    }
  }
}
