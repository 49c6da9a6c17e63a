package dev.ebb.json.compat;

import dev.ebb.json.jackson.ElementOrder;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.ClassUtil;

/**
 * Identifies the elements of a set by content, since a changed time or a deploy changes their
 * order. The description of an element maps the path of each of its scalars to that scalar's text.
 */
final class ElementMatcher {
  private ElementMatcher() {}

  /**
   * Describes the paths of {@code element} that {@code pathFilter} accepts, without {@code
   * omittedTimes} and references to {@code ancestors}.
   */
  static Map<String, String> describeElement(
      @Nullable Object element,
      Set<Object> omittedTimes,
      Set<Object> ancestors,
      Function<Class<?>, List<Field>> fieldSelector,
      Predicate<String> pathFilter) {
    var scalars = new HashMap<String, Set<String>>();
    collectScalars(element, "", omittedTimes, ancestors, fieldSelector, pathFilter, scalars);
    var description = new TreeMap<String, String>();
    scalars.forEach((path, texts) -> description.put(path, String.join("\0", texts)));
    return description;
  }

  /** Returns a filter that accepts the prefixes of the paths in {@code descriptions}. */
  static Predicate<String> createPathFilter(List<Map<String, String>> descriptions) {
    var paths = new TreeSet<String>();
    descriptions.forEach(description -> paths.addAll(description.keySet()));
    return prefix -> {
      String path = paths.ceiling(prefix);
      return path != null && path.startsWith(prefix);
    };
  }

  /**
   * Like {@link #matchElements}, for the elements of a set and of its parsed copy. It ignores a
   * path whose values the copy does not keep, such as that of a field with {@code @JsonIgnore}.
   */
  static int @Nullable [] matchOriginals(
      List<? extends Map<?, ?>> originals, List<? extends Map<?, ?>> parsed) {
    Map<Object, Set<Object>> keptValues = groupValuesByPath(originals);
    keptValues.entrySet().retainAll(groupValuesByPath(parsed).entrySet());
    return matchElements(originals, parsed, keptValues.keySet());
  }

  /**
   * Like {@link #matchElements}, for the descriptions in a patch. It ignores a path that a deploy
   * has added or removed, and returns null if the other paths do not identify the elements.
   */
  static int @Nullable [] matchStored(
      List<? extends Map<?, ?>> stored, List<? extends Map<?, ?>> parsed) {
    Set<Object> commonPaths = groupValuesByPath(stored).keySet();
    commonPaths.retainAll(groupValuesByPath(parsed).keySet());
    long distinctCount =
        parsed.stream().map(element -> selectPaths(element, commonPaths)).distinct().count();
    int[] matches = matchElements(stored, parsed, commonPaths);
    return matches != null
            && distinctCount == new HashSet<>(parsed).size()
            && Arrays.stream(matches).distinct().count() == parsed.size()
        ? matches
        : null;
  }

  /**
   * Returns an index in {@code candidates} for each of {@code expected}, or null if one has no
   * match. An index repeats only if too few candidates match, as when a set has merged elements.
   */
  private static int @Nullable [] matchElements(
      List<? extends Map<?, ?>> expected,
      List<? extends Map<?, ?>> candidates,
      Set<Object> commonPaths) {
    var groups = new HashMap<Map<?, ?>, Deque<Integer>>();
    for (int index = 0; index < candidates.size(); index++) {
      groups
          .computeIfAbsent(selectPaths(candidates.get(index), commonPaths), _ -> new ArrayDeque<>())
          .add(index);
    }
    var matches = new int[expected.size()];
    for (int index = 0; index < matches.length; index++) {
      Deque<Integer> group = groups.get(selectPaths(expected.get(index), commonPaths));
      if (group == null) {
        return null;
      }
      matches[index] = group.remove();
      group.add(matches[index]);
    }
    return matches;
  }

  private static void collectScalars(
      @Nullable Object value,
      String path,
      Set<Object> omittedTimes,
      Set<Object> ancestors,
      Function<Class<?>, List<Field>> fieldSelector,
      Predicate<String> pathFilter,
      Map<String, Set<String>> scalars) {
    // The name of a hidden class, such as a lambda's, differs between processes.
    if (value == null
        || value.getClass().isHidden()
        || !pathFilter.test(path)
        || !ancestors.add(value)) {
      return;
    }
    Map<String, @Nullable Object> parts =
        value instanceof Enum
            ? Map.of()
            : ValueParts.listParts(value, fieldSelector.apply(value.getClass()));
    // A class name is in the path, so that it is ignored once a deploy has renamed the class.
    boolean isPipelineObject =
        !(ClassUtil.isJDKClass(value.getClass())
            || value instanceof Enum
            || value instanceof Collection
            || value instanceof Map);
    if (isPipelineObject) {
      scalars.put(path + '@' + value.getClass().getSimpleName(), new TreeSet<>());
    } else if (parts.isEmpty()) {
      scalars.computeIfAbsent(path, _ -> new TreeSet<>()).add(formatScalar(value, omittedTimes));
    }
    parts.forEach(
        (name, part) -> {
          String partPath = path + '/' + (value instanceof Set ? "*" : name);
          collectScalars(
              part, partPath, omittedTimes, ancestors, fieldSelector, pathFilter, scalars);
        });
    ancestors.remove(value);
  }

  private static String formatScalar(Object value, Set<Object> omittedTimes) {
    if (PresentationRules.isTimeType(value.getClass())) {
      return omittedTimes.contains(value) ? "" : PresentationRules.formatTime(value);
    }
    if (value instanceof Date) {
      return PresentationRules.formatTime(value); // Its toString depends on the default time zone.
    }
    if (value.getClass().isArray()) {
      return Arrays.deepToString(new Object[] {value});
    }
    if (value instanceof Enum<?> constant) {
      return constant.name();
    }
    // The text of any other object with an identity hash code may show that code.
    return value instanceof Number
            || value instanceof CharSequence
            || !ElementOrder.hasIdentityHash(value)
        ? value.toString()
        : "";
  }

  private static Map<Object, Set<Object>> groupValuesByPath(
      List<? extends Map<?, ?>> descriptions) {
    var values = new HashMap<Object, Set<Object>>();
    for (Map<?, ?> description : descriptions) {
      description.forEach(
          (path, text) -> values.computeIfAbsent(path, _ -> new HashSet<>()).add(text));
    }
    return values;
  }

  private static Map<?, ?> selectPaths(Map<?, ?> description, Set<Object> paths) {
    var selected = new HashMap<Object, Object>(description);
    selected.keySet().retainAll(paths);
    return selected;
  }
}
