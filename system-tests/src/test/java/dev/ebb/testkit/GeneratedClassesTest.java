package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.InvalidPipelineException;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.RowLayout;
import dev.ebb.api.codec.UnorderedMap;
import dev.ebb.api.codec.UnorderedSet;
import dev.ebb.json.Json;
import dev.ebb.runtime.keyed.KeyCodecs;
import dev.ebb.runtime.schema.SchemaConversion;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/** Checks the codecs of generated classes. The system property {@code ebb.seed} selects others. */
class GeneratedClassesTest {
  private static final long SEED = Long.getLong("ebb.seed", 1);
  private static final int VALUE_COUNT = 8;
  private static final ClassGenerator GENERATOR = new ClassGenerator(SEED, /* classCount= */ 120);

  /** {@code format} may store its values with a record's codec. */
  private record Subject(Class<?> type, Format<Object> format) {
    Object createValue(int seed) {
      try {
        return type.getMethod("create", Random.class)
            .invoke(null, Random.from(new SplittableRandom(seed)));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot create a value of " + type, e);
      }
    }

    byte[] encodeKey(Object key) {
      return KeyCodecs.toCanonical(format).toByteArray(key);
    }
  }

  @TempDir static Path classDirectory;
  private static URLClassLoader loader;

  @BeforeAll
  static void compileClasses() throws IOException {
    Path source =
        Files.writeString(classDirectory.resolve("Generated.java"), GENERATOR.getSource());
    assertThat(
            javax.tools.ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", source.toString()))
        .isZero();
    loader = new URLClassLoader(new URL[] {classDirectory.toUri().toURL()});
  }

  @AfterAll
  static void closeLoader() throws IOException {
    loader.close();
  }

  /** Runs in the second JVM. */
  static void main() {
    listEncodings(ClassLoader.getSystemClassLoader()).forEach(System.out::println);
  }

  @Test
  void keepsEveryFieldInBothLayouts() {
    for (Subject subject : loadSubjects(loader, /* isSupported= */ true)) {
      Codec<Object> rowCodec = RowLayout.findRowCodec(subject.format).orElse(subject.format);
      for (int seed = 0; seed < VALUE_COUNT; seed++) {
        Object value = subject.createValue(seed);
        byte[] bytes = subject.format.toByteArray(value);
        Object copy = subject.format.fromByteArray(bytes);

        assertThat(describeValue(copy)).isEqualTo(describeValue(value));
        assertThat(subject.encodeKey(copy)).isEqualTo(subject.encodeKey(value));
        assertThat(subject.format.toByteArray(rowCodec.fromByteArray(rowCodec.toByteArray(copy))))
            .isEqualTo(bytes);
        assertThat(SchemaConversion.measureValue(subject.format.getSchema(), Bytes.wrap(bytes)))
            .hasValue(bytes.length);
      }
    }
  }

  @Test
  void givesEqualBytesAndIterationOrderInAnotherJvm() throws Exception {
    String classPath = System.getProperty("java.class.path") + File.pathSeparator + classDirectory;
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Debb.seed=" + SEED,
                "-cp",
                classPath,
                getClass().getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    List<String> lines = process.inputReader(StandardCharsets.UTF_8).lines().toList();

    assertThat(process.waitFor()).isZero();
    assertThat(lines).containsExactlyElementsOf(listEncodings(loader));
  }

  @Test
  void givesEqualOutputsWithAndWithoutChaining() {
    for (Subject subject : loadSubjects(loader, /* isSupported= */ true)) {
      assertThat(runPipeline(subject, /* isChained= */ false))
          .hasSize(VALUE_COUNT)
          .isEqualTo(runPipeline(subject, /* isChained= */ true));
    }
  }

  @Test
  void refusesEachUnsupportedClassByFieldPath() {
    for (Subject subject : loadSubjects(loader, /* isSupported= */ false)) {
      assertThatThrownBy(() -> runPipeline(subject, /* isChained= */ true))
          .isInstanceOf(InvalidPipelineException.class)
          .hasMessageContainingAll(subject.type.getSimpleName() + ".field", "Runnable");
    }
  }

  private static List<String> runPipeline(Subject subject, boolean isChained) {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline -> {
              var values =
                  pipeline
                      .readFrom("seeds")
                      .map(
                          "create",
                          seed ->
                              subject.createValue(Integer.parseInt(Format.TEXT.readValue(seed))),
                          subject.format);
              (isChained ? values : values.startNewChain())
                  .sinkTo(
                      "texts",
                      value ->
                          Format.TEXT.toMessage(describeValue(value) + formatJson(subject, value)));
            })) {
      IntStream.range(0, VALUE_COUNT)
          .forEach(seed -> driver.sendText("seeds", Integer.toString(seed)));
      return driver.takeTexts("texts");
    }
  }

  private static String formatJson(Subject subject, Object value) {
    try {
      return Format.TEXT.readValue(subject.format.toMessage(value));
    } catch (RuntimeException e) {
      return e.getClass().getName(); // Jackson rejects some combinations of annotations.
    }
  }

  private static List<String> listEncodings(ClassLoader classLoader) {
    var lines = new ArrayList<String>();
    for (Subject subject : loadSubjects(classLoader, /* isSupported= */ true)) {
      lines.add(subject.format.getSchema().toString());
      for (int seed = 0; seed < VALUE_COUNT; seed++) {
        byte[] bytes = subject.format.toByteArray(subject.createValue(seed));
        lines.add(HexFormat.of().formatHex(bytes));
        lines.add(HexFormat.of().formatHex(subject.encodeKey(subject.createValue(seed))));
        lines.add(describeValue(subject.format.fromByteArray(bytes), /* showsEveryOrder= */ true));
      }
    }
    return lines;
  }

  @SuppressWarnings("unchecked") // Each format gets only values of its class.
  private static List<Subject> loadSubjects(ClassLoader classLoader, boolean isSupported) {
    var subjects = new ArrayList<Subject>();
    for (ClassGenerator.GeneratedType generated : GENERATOR.getClasses()) {
      if (generated.isSupported() == isSupported) {
        Class<?> type =
            Class.forName(classLoader.getUnnamedModule(), "Generated$" + generated.name());
        Format<Object> format = Json.createFormat((Class<Object>) type);
        subjects.add(new Subject(type, format));
        if (isSupported && type.isRecord() && !generated.needsJsonFormat()) {
          Codec<?> codec = Codecs.ofRecord(type.asSubclass(Record.class));
          subjects.add(new Subject(type, format.withCodec((Codec<Object>) codec)));
        }
      }
    }
    return subjects;
  }

  private static String describeValue(Object value) {
    return describeValue(value, /* showsEveryOrder= */ false);
  }

  /** Shows every field and class by reflection, independently of the codec. */
  private static String describeValue(@Nullable Object value, boolean showsEveryOrder) {
    if (value == null) {
      return "null";
    }
    boolean isUnordered =
        (value instanceof Set && !(value instanceof java.util.SequencedSet))
            || (value instanceof Map<?, ?> map && !hasOrderedKeys(map))
            || value instanceof UnorderedSet
            || value instanceof UnorderedMap;
    Collection<?> parts =
        switch (value) {
          case Collection<?> elements -> elements;
          case Map<?, ?> map ->
              map.entrySet().stream()
                  .map(entry -> List.of(entry.getKey(), entry.getValue()))
                  .toList();
          case Optional<?> optional -> optional.stream().toList();
          case Bytes bytes -> List.of(HexFormat.of().formatHex(bytes.toByteArray()));
          case Record shared when shared.getClass().getSimpleName().equals("SharedCells") -> null;
          case double[] numbers -> Arrays.stream(numbers).boxed().toList();
          default -> value.getClass().getPackageName().isEmpty() ? listFieldValues(value) : null;
        };
    if (parts == null) {
      return value.getClass().getSimpleName() + ":" + value;
    }
    Stream<String> texts = parts.stream().map(part -> describeValue(part, showsEveryOrder));
    return (isUnordered && !showsEveryOrder ? texts.sorted() : texts).toList().toString();
  }

  /** A record's codec decodes all maps as one class. */
  private static boolean hasOrderedKeys(Map<?, ?> map) {
    return map.keySet().stream()
        .anyMatch(key -> key.toString().startsWith(ClassGenerator.ORDERED_KEY_PREFIX));
  }

  private static List<Object> listFieldValues(Object value) {
    var values = new ArrayList<Object>(List.of(value.getClass().getSimpleName()));
    for (Field field :
        ReflectionSupport.findFields(
            value.getClass(), _ -> true, HierarchyTraversalMode.TOP_DOWN)) {
      values.add(
          ReflectionSupport.tryToReadFieldValue(field, value)
              .getOrThrow(IllegalStateException::new));
    }
    return values;
  }
}
