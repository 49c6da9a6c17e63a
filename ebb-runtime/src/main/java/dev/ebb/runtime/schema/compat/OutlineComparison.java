package dev.ebb.runtime.schema.compat;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.UnionOf;
import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.api.compat.DocumentOutline.Part;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.Change.Severity;
import dev.ebb.runtime.schema.ClassCatalog;
import dev.ebb.runtime.schema.Schemas;
import dev.ebb.runtime.schema.VariantMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Compares the {@link DocumentOutline}s within two schemas, which no layout has. */
public final class OutlineComparison {
  /** Each of these types reads the numbers of those before it. */
  private static final List<String> NUMBER_TYPES =
      List.of("byte", "short", "int", "long", "BigInteger", "float", "double", "BigDecimal");

  /** What the compared values are, which decides what may change. */
  public enum Role {
    KEY,
    /** Another class may replace that of a state if it only adds or only removes fields. */
    STATE,
    /** Another class needs the same fields, as it may be the output of an added stage. */
    RECORD,
    /** A record in a dead letter of an earlier release, which stored no outlines. */
    LEGACY_RECORD
  }

  private final Role role;
  private final boolean isKey;
  private final List<String> replacements = new ArrayList<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<ClassCatalog.Succession> successions = new ArrayList<>();

  private OutlineComparison(Role role) {
    this.role = role;
    isKey = role == Role.KEY;
  }

  public static boolean hasOutline(Schema schema) {
    return Schemas.listParts(schema).anyMatch(part -> part instanceof Document(DocumentOutline _));
  }

  public static OutlineComparison compare(Schema before, Schema after, Role role) {
    var comparison = new OutlineComparison(role);
    comparison.compareSchemas(before, after);
    return comparison;
  }

  /** Returns the changes that lose data, and for a key also those that give it other bytes. */
  public List<Change> getChanges() {
    return List.copyOf(changes);
  }

  /** Describes the changes after which a value is decoded without an error, but wrongly. */
  public List<String> getReplacements() {
    return replacements.stream().sorted().toList();
  }

  /** Returns each pair of different classes that two corresponding documents have. */
  public List<ClassCatalog.Succession> getSuccessions() {
    return List.copyOf(successions);
  }

  private void compareSchemas(Schema before, Schema after) {
    switch (before) {
      case Document(DocumentOutline from) when after instanceof Document(DocumentOutline to) ->
          compareOutlines(from, to);
      case Document from when after instanceof Document to -> compareFormats(from, to);
      case RecordOf from when after instanceof RecordOf to -> {
        for (Schema.Member field : from.fields()) {
          Schemas.findField(to, field.name())
              .ifPresent(next -> compareSchemas(field.schema(), next));
        }
      }
      case UnionOf from when after instanceof UnionOf to -> {
        int[] tags = VariantMatcher.matchVariants(from, to);
        for (int tag = 0; tag < tags.length; tag++) {
          if (tags[tag] >= 0) {
            compareSchemas(
                from.variants().get(tag).schema(), to.variants().get(tags[tag]).schema());
          }
        }
      }
      case NullableOf(Schema from) when after instanceof NullableOf(Schema to) ->
          compareSchemas(from, to);
      case ListOf(Schema from) when after instanceof ListOf(Schema to) -> compareSchemas(from, to);
      case MapOf from when after instanceof MapOf to -> {
        compareSchemas(from.key(), to.key());
        compareSchemas(from.value(), to.value());
      }
      default -> {}
    }
  }

  private void compareOutlines(DocumentOutline before, DocumentOutline after) {
    if (!before.getClassName().equals(after.getClassName())) {
      successions.add(new ClassCatalog.Succession(before.getClassName(), after.getClassName()));
    }
    Node earlier = Node.ofRoot(before);
    Node later = Node.ofRoot(after);
    if (!isKey
        && !getSimpleName(before).equals(getSimpleName(after))
        && earlier.part.type().equals(later.part.type())
        && !canReplaceClass(earlier, later)) {
      addTypeChange(getSimpleName(before), getSimpleName(after));
    } else {
      compareParts(earlier, later);
    }
  }

  /** Without this rule, any class would read any other's values, with defaults in all fields. */
  private boolean canReplaceClass(Node before, Node after) {
    List<Node> earlier = before.listChildren();
    List<Node> later = after.listChildren();
    if (earlier.stream().anyMatch(Node::isVariant)) {
      // Variants are matched by their own names.
      return later.stream().anyMatch(Node::isVariant)
          || earlier.stream().anyMatch(variant -> canReplaceClass(variant, after));
    }
    if (later.stream().anyMatch(Node::isVariant)) {
      return later.stream().anyMatch(variant -> canReplaceClass(before, variant));
    }
    boolean removesField =
        earlier.stream().anyMatch(field -> later.stream().noneMatch(field::isSameField));
    boolean addsField =
        later.stream().anyMatch(field -> earlier.stream().noneMatch(field::isSameField));
    return role == Role.STATE ? !removesField || !addsField : !removesField && !addsField;
  }

  /** Compares two documents of which at most one has an outline. */
  private void compareFormats(Document before, Document after) {
    Optional<String> earlier = describeFormat(before);
    Optional<String> later = describeFormat(after);
    if (role == Role.LEGACY_RECORD && after.fieldTypes() instanceof DocumentOutline outline) {
      compareFieldNames(before, outline);
    } else if (earlier.isPresent() && later.isPresent() && !earlier.equals(later)) {
      addTypeChange(earlier.get(), later.get());
    } else if (after.fieldTypes() instanceof DocumentOutline) {
      addReplacement(Severity.LOSSY, "the format changes to JSON, which may misread its values");
    }
  }

  /** Only the top-level Java names of {@code before} are known, and not its class. */
  private void compareFieldNames(Document before, DocumentOutline after) {
    var removed = new TreeSet<>(before.fieldTypes().keySet());
    removed.removeAll(after.keySet());
    Node.ofRoot(after).listChildren().stream()
        .flatMap(field -> Stream.concat(Stream.of(field.getName()), field.part.aliases().stream()))
        .forEach(removed::remove);
    var added = new TreeSet<>(after.keySet());
    added.removeAll(before.fieldTypes().keySet());
    if (!removed.isEmpty() && !added.isEmpty()) {
      addReplacement(Severity.LOSSY, "the fields %s are replaced by %s".formatted(removed, added));
    } else if (before.fieldTypes().isEmpty() && !added.isEmpty()) {
      // No fields were stored for a map, a class with subtypes or another format.
      addReplacement(Severity.LOSSY, "the type changes to " + getSimpleName(after));
    }
  }

  /** Returns nothing for a custom format, which must read its earlier forms itself. */
  @SuppressWarnings("ReferenceEquality") // The schemas of all formats without fields are equal.
  private static Optional<String> describeFormat(Document document) {
    if (document == Format.TEXT.getSchema()) {
      return Optional.of("Format.TEXT");
    }
    if (document == Format.BYTES.getSchema()) {
      return Optional.of("Format.BYTES");
    }
    return document.fieldTypes() instanceof DocumentOutline || !document.fieldTypes().isEmpty()
        ? Optional.of("JSON")
        : Optional.empty();
  }

  private static String getSimpleName(DocumentOutline outline) {
    return Schemas.removeQualifier(outline.getClassName());
  }

  private void addTypeChange(String writtenType, String expectedType) {
    addReplacement(
        Severity.INCOMPATIBLE, "the type changes from " + writtenType + " to " + expectedType);
  }

  private void addReplacement(Severity severity, String description) {
    changes.add(new Change(severity, description));
    replacements.add(description);
  }

  private void compareParts(Node before, Node after) {
    String type = before.part.type();
    if (!type.equals(after.part.type())) {
      if (isKey ? !isWiderInteger(type, after.part.type()) : !canRead(type, after.part.type())) {
        String description =
            before.describePath() + " changes from " + type + " to " + after.part.type();
        addChange(description);
        if (after.hasFields()) {
          replacements.add(description); // A class reads any JSON object, such as a map.
        }
      }
      return;
    }
    List<Node> earlier = before.listChildren();
    List<Node> later = after.listChildren();
    if (isKey && !listFieldNames(earlier).equals(listFieldNames(later))) {
      addChange(
          "the fields of %s change from %s to %s"
              .formatted(before.describePath(), listFieldNames(earlier), listFieldNames(later)));
      return;
    }
    for (Node child : earlier) {
      findReader(child, later)
          .ifPresentOrElse(
              reader -> compareParts(child, reader), () -> checkRemoval(child, earlier, later));
    }
    // An outline names no nested class, so only its fields show that it was replaced.
    if (!before.part.path().isEmpty()
        && !before.isVariant()
        && before.hasFields()
        && after.hasFields()
        && earlier.stream().allMatch(field -> findReader(field, later).isEmpty())) {
      replacements.add(before.describePath() + " keeps none of its fields");
    }
  }

  private void checkRemoval(Node removed, List<Node> earlier, List<Node> later) {
    if (removed.isVariant()) {
      String description = removed.describePath() + " is removed";
      changes.add(new Change(Severity.LOSSY, description));
      if (!listFieldNames(later).isEmpty()) {
        replacements.add(description); // A class without subtypes ignores the type ID.
      }
      return;
    }
    for (Node added : later) {
      if ((!added.isVariant()
              || added.part.type().equals(removed.part.type())
              || removed.readsFrom(added))
          && earlier.stream().noneMatch(added::readsFrom)) {
        addReplacement(
            Severity.LOSSY,
            "%s is replaced by %s, which loses its values"
                .formatted(removed.describePath(), added.getName()));
      }
    }
  }

  private void addChange(String description) {
    changes.add(new Change(isKey ? Severity.INCOMPATIBLE : Severity.LOSSY, description));
  }

  private static Optional<Node> findReader(Node written, List<Node> candidates) {
    return candidates.stream().filter(candidate -> candidate.readsFrom(written)).findFirst();
  }

  private static List<String> listFieldNames(List<Node> nodes) {
    return nodes.stream().filter(node -> !node.isVariant()).map(Node::getName).toList();
  }

  private static boolean canRead(String writtenType, String expectedType) {
    String containers = getContainers(expectedType);
    String leaf = expectedType.substring(containers.length());
    return leaf.equals(DocumentOutline.ANY)
        ? writtenType.startsWith(containers)
        : isWiderNumber(writtenType, expectedType)
            || (leaf.equals("String") && writtenType.equals(containers + "enum"));
  }

  private static boolean isWiderInteger(String writtenType, String expectedType) {
    return isWiderNumber(writtenType, expectedType)
        && getNumberRank(expectedType) < NUMBER_TYPES.indexOf("float");
  }

  private static boolean isWiderNumber(String writtenType, String expectedType) {
    return getContainers(writtenType).equals(getContainers(expectedType))
        && getNumberRank(writtenType) >= 0
        && getNumberRank(writtenType) < getNumberRank(expectedType);
  }

  private static int getNumberRank(String type) {
    return NUMBER_TYPES.indexOf(type.substring(getContainers(type).length()));
  }

  private static String getContainers(String type) {
    return type.replaceFirst("^((?:\\w+ of )*).*", "$1");
  }

  private record Node(Part part, DocumentOutline outline) {
    static Node ofRoot(DocumentOutline outline) {
      return new Node(outline.getParts().getFirst(), outline);
    }

    String getName() {
      return part.path().getLast();
    }

    boolean isVariant() {
      return part.type().equals(DocumentOutline.VARIANT);
    }

    boolean readsFrom(Node written) {
      return getName().equals(written.getName()) || part.aliases().contains(written.getName());
    }

    /** Also uses the aliases of {@code other}, so that a rename can be rolled back. */
    boolean isSameField(Node other) {
      return readsFrom(other) || other.readsFrom(this);
    }

    boolean hasFields() {
      return listChildren().stream().anyMatch(child -> !child.isVariant());
    }

    List<Node> listChildren() {
      List<String> path = part.path();
      return outline.getParts().stream()
          .filter(other -> other.path().size() == path.size() + 1)
          .filter(other -> other.path().subList(0, path.size()).equals(path))
          .map(other -> new Node(other, outline))
          .toList();
    }

    String describePath() {
      return part.path().isEmpty()
          ? "the value"
          : (isVariant() ? "variant " : "field ") + String.join(".", part.path());
    }
  }
}
