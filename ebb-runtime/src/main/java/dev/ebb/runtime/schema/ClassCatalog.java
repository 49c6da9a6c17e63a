package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The classes that the jars of a pipeline have had, and the fields that each has lost. It covers
 * what the schemas of declared states do not: the classes within a JSON value, and the states whose
 * descriptors a call creates.
 *
 * @param shapes the latest shape of each class, also if the latest jar lacks it
 * @param absentClasses those that the latest jar lacks
 * @param removalVersions by class and field, the last version that removed the field from that
 *     class, or from one that it has replaced
 * @param ambiguousFields describes each field that the latest version restores for only some of its
 *     class's earlier values
 */
public record ClassCatalog(
    Map<String, Shape> shapes,
    List<String> absentClasses,
    Map<String, Map<String, Integer>> removalVersions,
    List<String> ambiguousFields) {
  public static final ClassCatalog EMPTY =
      new ClassCatalog(Map.of(), List.of(), Map.of(), List.of());
  public static final Codec<ClassCatalog> CODEC = Codecs.ofRecord(ClassCatalog.class);

  /**
   * The structure of a class.
   *
   * @param classesByUse the class that each use names, such as the type argument of a field. If a
   *     use names another class in the next version, that class reads the earlier one's values.
   */
  public record Shape(List<String> fieldNames, Map<String, String> classesByUse) {
    private static final Shape ABSENT = new Shape(List.of(), Map.of());
  }

  /** A class that reads the values of another. */
  public record Succession(String earlierClass, String laterClass) {}

  /** Returns this catalog after {@code version}, whose jar has {@code newShapes}. */
  public ClassCatalog addVersion(int version, Map<String, Shape> newShapes) {
    return addVersion(version, newShapes, List.of());
  }

  /** Also takes the {@code successions} that no jar shows, as when a parameter selects a class. */
  public ClassCatalog addVersion(
      int version, Map<String, Shape> newShapes, List<Succession> successions) {
    var next =
        new ClassCatalog(
            new TreeMap<>(shapes),
            new ArrayList<>(),
            new TreeMap<>(removalVersions),
            new ArrayList<>());
    Map<String, Set<String>> predecessorsByClass = findPredecessors(newShapes, successions);
    predecessorsByClass.values().forEach(next.shapes.keySet()::removeAll);
    next.removalVersions.keySet().retainAll(next.shapes.keySet());
    next.removalVersions.keySet().removeAll(newShapes.keySet());
    next.shapes.keySet().stream()
        .filter(name -> !newShapes.containsKey(name))
        .forEach(next.absentClasses::add);
    next.shapes.putAll(newShapes);
    predecessorsByClass.forEach(
        (className, predecessors) -> addRemovals(next, className, predecessors, version));
    return next;
  }

  /** Returns the part of {@link #removalVersions} for the fields that exist again. */
  public Map<String, Map<String, Integer>> findRestoredFields() {
    return filterRemovals(/* isRestored= */ true);
  }

  /** Returns this catalog as if the fields that exist again had never been removed. */
  public ClassCatalog withoutRestoredFields() {
    return new ClassCatalog(
        shapes, absentClasses, filterRemovals(/* isRestored= */ false), List.of());
  }

  private Map<String, Map<String, Integer>> filterRemovals(boolean isRestored) {
    var filtered = new TreeMap<String, Map<String, Integer>>();
    removalVersions.forEach(
        (className, versions) -> {
          var retained = new TreeMap<>(versions);
          List<String> fieldNames = getShape(className).fieldNames;
          retained.keySet().removeIf(name -> fieldNames.contains(name) != isRestored);
          if (!retained.isEmpty()) {
            filtered.put(className, retained);
          }
        });
    return filtered;
  }

  /** Returns the classes whose values each of {@code newShapes} reads. */
  private Map<String, Set<String>> findPredecessors(
      Map<String, Shape> newShapes, List<Succession> successions) {
    Set<String> absent = Set.copyOf(absentClasses);
    var newFieldLists = new HashSet<List<String>>();
    newShapes.forEach(
        (className, shape) -> {
          if (absent.contains(className)
              || !shape.fieldNames.equals(getShape(className).fieldNames)) {
            newFieldLists.add(shape.fieldNames);
          }
        });
    var pending = new ArrayDeque<>(successions);
    newShapes.forEach(
        (className, shape) -> {
          // A version may rename a class, which keeps its values, and reuse the name for another.
          List<String> earlierFields = getShape(className).fieldNames;
          boolean isNameReused =
              !earlierFields.equals(shape.fieldNames) && newFieldLists.contains(earlierFields);
          if (shapes.containsKey(className) && !isNameReused) {
            pending.add(new Succession(className, className));
          }
        });
    var predecessorsByClass = new TreeMap<String, Set<String>>();
    while (pending.poll() instanceof Succession(String earlierClass, String laterClass)) {
      Shape later = newShapes.get(laterClass);
      if (later != null
          && predecessorsByClass
              .computeIfAbsent(laterClass, _ -> new TreeSet<>())
              .add(earlierClass)) {
        Map<String, String> earlierUses = getShape(earlierClass).classesByUse;
        later.classesByUse.forEach(
            (use, usedClass) -> {
              String replacedClass = earlierUses.get(use);
              if (replacedClass != null) {
                pending.add(new Succession(replacedClass, usedClass));
              }
            });
      }
    }
    return predecessorsByClass;
  }

  private void addRemovals(
      ClassCatalog next, String className, Set<String> predecessors, int version) {
    var versions = new TreeMap<String, Integer>();
    var earlierFields = new TreeSet<String>();
    for (String predecessor : predecessors) {
      getRemovals(predecessor).forEach((name, removal) -> versions.merge(name, removal, Math::max));
      earlierFields.addAll(getShape(predecessor).fieldNames);
    }
    for (String name : earlierFields) {
      if (!next.getShape(className).fieldNames.contains(name)) {
        versions.put(name, version);
      } else if (predecessors.stream()
          .filter(predecessor -> getShape(predecessor).fieldNames.contains(name))
          .anyMatch(owner -> !Objects.equals(getRemovals(owner).get(name), versions.get(name)))) {
        next.ambiguousFields.add(
            ("class %s reads the values of %s, and field '%s' was removed from only some of them,"
                    + " but would be reset in all; give each a class of its own")
                .formatted(className, predecessors, name));
      }
    }
    if (!versions.isEmpty()) {
      next.removalVersions.put(className, versions);
    }
  }

  private Map<String, Integer> getRemovals(String className) {
    return removalVersions.getOrDefault(className, Map.of());
  }

  private Shape getShape(String className) {
    return shapes.getOrDefault(className, Shape.ABSENT);
  }
}
