package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.BuiltIn;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import java.util.Set;

/** Which containers hold all elements of another. The name of a subclass tells nothing. */
final class ContainerChanges {
  private static final Set<String> SEQUENCES =
      Set.of(
          "array",
          "Collection",
          "SequencedCollection",
          "List",
          "ArrayList",
          "LinkedList",
          "CopyOnWriteArrayList",
          "Stack",
          "Vector",
          "Queue",
          "Deque",
          "ArrayDeque",
          "PriorityQueue");

  private static final Set<String> SORTED_CONTAINERS =
      Set.of(
          "SortedSet",
          "NavigableSet",
          "TreeSet",
          "SortedMap",
          "NavigableMap",
          "TreeMap",
          "PriorityQueue");

  /** Their natural order is consistent with equals. */
  private static final Set<String> ORDERED_TYPES =
      Set.of(
          "BigInteger",
          "UUID",
          "Duration",
          "Instant",
          "LocalDate",
          "LocalTime",
          "LocalDateTime",
          "OffsetTime",
          "OffsetDateTime",
          "ZonedDateTime",
          "Year",
          "YearMonth",
          "MonthDay");

  private ContainerChanges() {}

  /** Returns whether {@code expected} may drop or reject elements of a {@code writtenName}. */
  static boolean mayLoseElements(String writtenName, ObjectOf expected, ResolvedSchema root) {
    String name = expected.containerName();
    return !name.equals(writtenName)
        && ((mayBeSet(expected) && !writtenName.endsWith("Set"))
            || (SORTED_CONTAINERS.contains(name)
                && !SORTED_CONTAINERS.contains(writtenName)
                && !hasTotalOrder(expected.content().listChildren().getFirst(), root)));
  }

  static boolean mayBeSet(ObjectOf container) {
    return container.content() instanceof ListOf && !SEQUENCES.contains(container.containerName());
  }

  private static boolean hasTotalOrder(Schema element, ResolvedSchema root) {
    return switch (root.resolvePart(element)) {
      case NullableOf(Schema value) -> hasTotalOrder(value, root);
      case Scalar scalar -> scalar != Scalar.BYTES;
      case BuiltIn type -> ORDERED_TYPES.contains(Schemas.describeType(type));
      case UnionOf union -> // An enum's constants have no fields.
          union.listChildren().stream()
              .allMatch(
                  variant ->
                      root.resolvePart(variant) instanceof RecordOf(_, var fields)
                          && fields.isEmpty());
      default -> false;
    };
  }
}
