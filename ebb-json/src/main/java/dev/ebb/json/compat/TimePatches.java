package dev.ebb.json.compat;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.json.jackson.ContainerOrder;
import dev.ebb.json.jackson.ElementOrder;
import dev.ebb.json.jackson.SerializedFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds and corrects the times in which a parsed value differs from the original. A patch is the
 * text of a time, or a map from the names of a value's parts to their patches. That of a set is a
 * list with a pair for each original element: the {@linkplain ElementMatcher description} of a
 * parsed element, and its patch or null.
 */
final class TimePatches {
  /** The patch of a surplus element, in a nested set that is matched with a smaller one. */
  private static final Boolean REMOVAL = false;

  private static final String OCCURRENCE_PATH = "#";

  private final Set<Object> ancestors = Collections.newSetFromMap(new IdentityHashMap<>());

  private final SerializedFields fields;

  TimePatches(SerializedFields fields) {
    this.fields = fields;
  }

  /**
   * Returns null if {@code parsed} has altered no time that a patch reaches.
   *
   * @param writtenTimes the patterned times of both values
   */
  @Nullable Object createPatch(Object original, Object parsed, Set<Object> writtenTimes) {
    return compareValues(original, parsed, writtenTimes);
  }

  /**
   * Returns a patched value. It ignores a part that a deploy has removed or retyped.
   *
   * @param parser returns a new unpatched value at each call
   */
  Object applyPatch(Supplier<?> parser, Object patch) {
    return patchValue(parser.get(), patch, parser);
  }

  private @Nullable Object compareValues(
      @Nullable Object original, @Nullable Object parsed, Set<Object> writtenTimes) {
    if (original == null || parsed == null) {
      return null;
    }
    if (PresentationRules.isTimeType(parsed.getClass())) {
      return original.getClass() == parsed.getClass()
              && writtenTimes.contains(original)
              && !original.equals(parsed)
          ? PresentationRules.formatTime(original)
          : null;
    }
    if (!ancestors.add(original)) {
      return null;
    }
    ancestors.add(parsed);
    Object patch =
        original instanceof Collection<?> originals
                && parsed instanceof Collection<?> elements
                && (original instanceof Set
                    || parsed instanceof Set
                    || !ElementOrder.hasEncounterOrder(elements))
            ? compareElements(listElements(originals), listElements(elements), writtenTimes)
            : compareParts(original, parsed, writtenTimes);
    ancestors.remove(original);
    ancestors.remove(parsed);
    return patch;
  }

  private @Nullable Object compareParts(Object original, Object parsed, Set<Object> writtenTimes) {
    var patches = new TreeMap<String, Object>();
    Map<String, @Nullable Object> originalParts = ValueParts.listParts(original);
    ValueParts.listParts(parsed)
        .forEach(
            (name, part) -> {
              Object patch = compareValues(originalParts.get(name), part, writtenTimes);
              if (patch != null) {
                patches.put(name, patch);
              }
            });
    return patches.isEmpty() ? null : patches;
  }

  /** Any parsed element that differs only in its times can be patched to an original one. */
  private @Nullable Object compareElements(
      List<?> originals, List<?> parsed, Set<Object> writtenTimes) {
    List<Map<String, String>> descriptions = describeElements(parsed, Set.of());
    // A field that is not stored may refer to a graph with exponentially many paths.
    Predicate<String> pathFilter = ElementMatcher.createPathFilter(descriptions);
    if (originals.size() == parsed.size()
        && new HashSet<>(describeElements(originals, Set.of(), pathFilter))
            .equals(new HashSet<>(descriptions))) {
      return null;
    }
    int[] matches =
        ElementMatcher.matchOriginals(
            describeElements(originals, writtenTimes, pathFilter),
            describeElements(parsed, writtenTimes));
    if (matches == null) {
      return null;
    }
    List<Map<String, String>> identifiers = identifyElements(parsed);
    var pairs = new ArrayList<List<@Nullable Object>>();
    for (int index = 0; index < matches.length; index++) {
      Object patch = compareValues(originals.get(index), parsed.get(matches[index]), writtenTimes);
      pairs.add(Arrays.asList(identifiers.get(matches[index]), patch));
    }
    var unmatched = new BitSet();
    unmatched.set(0, parsed.size());
    Arrays.stream(matches).forEach(unmatched::clear);
    List<Map<String, String>> withoutTimes =
        parsed.stream().map(element -> describeSerializedFields(element, writtenTimes)).toList();
    var matched = new HashSet<>(Arrays.stream(matches).mapToObj(withoutTimes::get).toList());
    for (int index : unmatched.stream().toArray()) {
      // Only an element that differs from a matched one in nothing but its times is a surplus.
      if (!matched.contains(withoutTimes.get(index))
          || withoutTimes
              .get(index)
              .equals(describeSerializedFields(parsed.get(index), Set.of()))) {
        return null;
      }
      pairs.add(Arrays.asList(identifiers.get(index), REMOVAL));
    }
    boolean isUnchanged =
        pairs.size() == parsed.size() && pairs.stream().allMatch(pair -> pair.getLast() == null);
    return isUnchanged ? null : pairs;
  }

  /** {@code parser} returns an unpatched copy of {@code value}, which may be modified. */
  private Object patchValue(Object value, Object patch, Supplier<?> parser) {
    ancestors.add(value);
    Object patched =
        switch (patch) {
          case String time -> PresentationRules.tryParseTime(value.getClass(), time).orElse(value);
          case Map<?, ?> patches when !(value instanceof Set) -> patchParts(value, patches, parser);
          case List<?> pairs when value instanceof Collection<?> elements ->
              patchElements(elements, pairs, () -> listElements((Collection<?>) parser.get()));
          default -> value;
        };
    ancestors.remove(value);
    return patched;
  }

  private Object patchParts(Object value, Map<?, ?> patches, Supplier<?> parser) {
    try {
      DerivedFields derived = DerivedFields.findFields(value, parser, patches.keySet(), fields);
      var staleHash = HashCaches.resetCaches(value, fields);
      if (staleHash != null && (derived == null || !derived.fields().contains(staleHash))) {
        return value;
      }
      Object patched = replacePatchedParts(value, patches, parser);
      if (derived == null || derived.fields().isEmpty()) {
        return patched;
      }
      Object source =
          DerivedFields.hasMutableProperty(value, derived.properties())
              ? replacePatchedParts(parser.get(), patches, parser)
              : value;
      if (!derived.tryRecomputeFields(value, source) && staleHash != null) {
        throw new DecodingException("cannot recompute the hash code in " + staleHash);
      }
      return patched;
    } catch (ReflectiveOperationException e) {
      throw new DecodingException(
          "cannot restore the times of " + value.getClass().getName() + ": " + e);
    }
  }

  private Object replacePatchedParts(Object value, Map<?, ?> patches, Supplier<?> parser)
      throws ReflectiveOperationException {
    var changes = new LinkedHashMap<String, Object>();
    ValueParts.listParts(value)
        .forEach(
            (name, part) -> {
              Object patch = patches.get(name);
              if (part != null && patch != null) {
                Supplier<?> partParser =
                    () -> Objects.requireNonNull(ValueParts.listParts(parser.get()).get(name));
                changes.put(name, patchValue(part, patch, partParser));
              }
            });
    return changes.isEmpty() ? value : ValueParts.replaceParts(value, changes);
  }

  private Object patchElements(Collection<?> collection, List<?> pairs, Supplier<List<?>> parser) {
    var descriptions = new ArrayList<Map<?, ?>>();
    var patches = new ArrayList<@Nullable Object>();
    for (Object entry : pairs) {
      if (!(entry instanceof List<?> pair
          && pair.size() == 2
          && pair.getFirst() instanceof Map<?, ?> description)) {
        throw new DecodingException("malformed patch of a set's element: " + entry);
      }
      descriptions.add(description);
      patches.add(pair.getLast());
    }
    List<?> elements = listElements(collection);
    int[] matches = ElementMatcher.matchStored(descriptions, identifyElements(elements));
    if (matches == null) {
      return collection;
    }
    // The set has merged elements that differed only in their times. Each needs its own instance.
    var copies = new ArrayList<List<?>>(List.of(elements));
    var useCounts = new int[elements.size()];
    var patched = new ArrayList<@Nullable Object>();
    for (int index = 0; index < matches.length; index++) {
      Object patch = patches.get(index);
      if (REMOVAL.equals(patch)) {
        continue;
      }
      int match = matches[index];
      int copyIndex = ValueParts.isImmutable(elements.get(match)) ? 0 : useCounts[match]++;
      if (copyIndex == copies.size()) {
        copies.add(parser.get());
      }
      Object element = copies.get(copyIndex).get(match);
      patched.add(
          element == null || patch == null
              ? element
              : patchValue(element, patch, () -> parser.get().get(match)));
    }
    return ValueParts.refillCollection(collection, patched);
  }

  /**
   * Returns the descriptions that a patch stores. They omit the fields that JSON ignores, which may
   * differ in a replay. Equal ones are numbered, since a getter may still show such a field.
   */
  private List<Map<String, String>> identifyElements(List<?> elements) {
    var occurrenceCounts = new HashMap<Map<String, String>, Integer>();
    var identifiers = new ArrayList<Map<String, String>>();
    for (Object element : elements) {
      Map<String, String> description = describeSerializedFields(element, Set.of());
      int occurrenceCount = occurrenceCounts.merge(description, 1, Integer::sum);
      var identifier = new TreeMap<>(description);
      if (occurrenceCount > 1) {
        identifier.put(OCCURRENCE_PATH, Integer.toString(occurrenceCount));
      }
      identifiers.add(identifier);
    }
    return identifiers;
  }

  private Map<String, String> describeSerializedFields(
      @Nullable Object element, Set<Object> omittedTimes) {
    return ElementMatcher.describeElement(element, omittedTimes, ancestors, fields::get, _ -> true);
  }

  private List<Map<String, String>> describeElements(List<?> elements, Set<Object> omittedTimes) {
    return describeElements(elements, omittedTimes, _ -> true);
  }

  private List<Map<String, String>> describeElements(
      List<?> elements, Set<Object> omittedTimes, Predicate<String> pathFilter) {
    return elements.stream()
        .map(
            element ->
                ElementMatcher.describeElement(
                    element, omittedTimes, ancestors, ElementOrder::listFields, pathFilter))
        .toList();
  }

  /** The order is the stored one, so that a patch has the same bytes in every process. */
  private static List<?> listElements(Collection<?> elements) {
    return new ArrayList<>(
        elements instanceof Set<?> set ? ContainerOrder.orderSet(set) : elements);
  }
}
