package dev.ebb.worker.schema;

import dev.ebb.api.codec.DocumentOutline;
import dev.ebb.api.codec.DocumentOutline.Part;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.UnionOf;
import dev.ebb.worker.schema.Change.Severity;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Compares the {@link DocumentOutline}s within two schemas, which no stored schema has. */
public final class OutlineComparison {
  /** Each of these types reads the numbers of those before it. */
  private static final List<String> NUMBER_TYPES =
      List.of("byte", "short", "int", "long", "BigInteger", "float", "double", "BigDecimal");

  private final boolean isKey;
  private final List<Change> changes = new ArrayList<>();
  private final List<ClassCatalog.Succession> successions = new ArrayList<>();

  private OutlineComparison(boolean isKey) {
    this.isKey = isKey;
  }

  public static boolean hasOutline(Schema schema) {
    return Schemas.listParts(schema).anyMatch(part -> part instanceof Document(DocumentOutline _));
  }

  public static OutlineComparison compare(Schema before, Schema after, boolean isKey) {
    var comparison = new OutlineComparison(isKey);
    comparison.compareSchemas(before, after);
    return comparison;
  }

  /** Returns the changes that lose data, and for a key also those that give it other bytes. */
  public List<Change> getChanges() {
    return List.copyOf(changes);
  }

  /** Returns each pair of different classes that two corresponding documents have. */
  public List<ClassCatalog.Succession> getSuccessions() {
    return List.copyOf(successions);
  }

  private void compareSchemas(Schema before, Schema after) {
    switch (before) {
      case Document(DocumentOutline from) when after instanceof Document(DocumentOutline to) -> {
        if (!from.getClassName().equals(to.getClassName())) {
          successions.add(new ClassCatalog.Succession(from.getClassName(), to.getClassName()));
        }
        compareParts(
            new Node(from.getParts().getFirst(), from), new Node(to.getParts().getFirst(), to));
      }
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

  private void compareParts(Node before, Node after) {
    String type = before.part.type();
    if (!type.equals(after.part.type())) {
      if (isKey ? !isWiderInteger(type, after.part.type()) : !canRead(type, after.part.type())) {
        addChange(before.describePath() + " changes from " + type + " to " + after.part.type());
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
  }

  private void checkRemoval(Node removed, List<Node> earlier, List<Node> later) {
    if (removed.isVariant()) {
      changes.add(new Change(Severity.LOSSY, removed.describePath() + " is removed"));
      return;
    }
    for (Node added : later) {
      if (added.part.type().equals(removed.part.type())
          && earlier.stream().noneMatch(added::readsFrom)) {
        addChange(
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
    String getName() {
      return part.path().getLast();
    }

    boolean isVariant() {
      return part.type().equals(DocumentOutline.VARIANT);
    }

    boolean readsFrom(Node written) {
      return getName().equals(written.getName()) || part.aliases().contains(written.getName());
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
