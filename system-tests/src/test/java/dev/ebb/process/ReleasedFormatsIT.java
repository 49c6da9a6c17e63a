package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.DeclaredType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the types of messages and versioned objects with the lists of earlier releases. Those of
 * levels 3 to 5 have only the types that a migration leaves. A renamed type needs its new name in
 * the lists.
 */
class ReleasedFormatsIT {
  private static final Pattern SINCE =
      Pattern.compile("@dev\\.ebb\\.api\\.compat\\.Since\\(V(\\d+)\\)");
  private static final String APPENDABLE = "one of ";

  private final Map<String, String> formatsByType = new TreeMap<>();

  /** Prints the formats of the jar {@code arguments[0]}, at the level {@code arguments[1]}. */
  static void main(String[] arguments) throws Exception {
    Path jar = Path.of(arguments[0]);
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      new ReleasedFormatsIT()
          .describeFormats(jar, Integer.parseInt(arguments[1]), NextRelease.listRoots(files))
          .forEach((type, format) -> System.out.println(type + ": " + format));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void keepsTheReleasedFormatsOfALevel(int level) throws Exception {
    List<String[]> released =
        Files.readAllLines(EbbProcesses.STORED_DATA.resolve("level-" + level + ".txt")).stream()
            .map(line -> line.split(": ", 2))
            .toList();

    Map<String, String> actual =
        describeFormats(
            Path.of(System.getProperty("ebb.home"), "ebb-cli/target/ebb.jar"),
            level,
            released.stream().map(parts -> parts[0]).toList());

    assertThat(released).isNotEmpty();
    var softly = new SoftAssertions();
    for (String[] parts : released) {
      var format = softly.assertThat(actual.get(parts[0])).as(parts[0]);
      if (parts[1].startsWith(APPENDABLE)) {
        format.startsWith(parts[1]);
      } else {
        format.isEqualTo(parts[1]);
      }
    }
    softly.assertAll();
  }

  private Map<String, String> describeFormats(Path jar, int level, List<String> roots)
      throws Exception {
    try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null)) {
      for (String root : roots) {
        addType(loader.loadClass(root), level);
      }
    }
    return formatsByType;
  }

  /** Returns the name of {@code type}, and describes the project's types that it reaches. */
  private String addType(Type type, int level) {
    if (type instanceof ParameterizedType generic) {
      return addType(generic.getRawType(), level)
          + Arrays.stream(generic.getActualTypeArguments())
              .map(each -> addType(each, level))
              .collect(Collectors.joining(",", "<", ">"));
    }
    String name = type.getTypeName().replaceAll(".*\\.", "");
    if (type instanceof Class<?> raw
        && raw.getName().startsWith("dev.ebb.")
        && (raw.isRecord() || raw.isEnum() || raw.isSealed())
        && formatsByType.putIfAbsent(raw.getName(), "") == null) {
      formatsByType.put(raw.getName(), describeType(raw, level));
    }
    return name;
  }

  private String describeType(Class<?> type, int level) {
    if (type.isRecord()) {
      return Arrays.stream(type.getRecordComponents())
          .filter(component -> getFirstLevel(component) <= level)
          // It takes no bytes.
          .filter(component -> !component.getType().getName().equals(DeclaredType.class.getName()))
          .map(
              component ->
                  addType(component.getGenericType(), level)
                      + (component.getAnnotatedType().toString().contains("Nullable") ? "?" : ""))
          .collect(Collectors.joining(" ", "(", ")"));
    }
    Stream<String> variants =
        type.isEnum()
            ? Arrays.stream(type.getEnumConstants()).map(each -> ((Enum<?>) each).name())
            : Arrays.stream(type.getPermittedSubclasses()).map(each -> addType(each, level));
    return variants.collect(Collectors.joining(" ", APPENDABLE, ""));
  }

  /** The annotation's class is that of the jar's class loader. */
  private static int getFirstLevel(RecordComponent component) {
    Matcher since = SINCE.matcher(Arrays.toString(component.getAnnotations()));
    return since.find() ? Integer.parseInt(since.group(1)) : 0;
  }
}
