package dev.ebb.runtime.schema;

import dev.ebb.api.codec.DeclaredType;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.BuiltIn;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.Dynamic;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.Opaque;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Reference;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import dev.ebb.runtime.schema.Change.Severity;
import dev.ebb.runtime.schema.compat.DocumentReset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Walks two schemas together. It collects their differences, and builds a {@link Converter}. */
final class SchemaComparator {
  /** A field of the record or document {@code owner}. */
  record Field(Schema owner, String name) {}

  /** Names a part in messages. Only within a field may a number or a nullability change. */
  private record Location(String description, boolean isField) {}

  final ResolvedSchema writtenRoot;
  final ResolvedSchema expectedRoot;
  final List<Change> changes = new ArrayList<>();

  /** See {@link SchemaConversion#getValueChanges}. */
  final List<Change> valueChanges = new ArrayList<>();

  final Set<Field> removedFields = new HashSet<>();
  final Set<String> recordRenames = new TreeSet<>();
  final Set<String> documentRenames = new TreeSet<>();
  final List<String> classReplacements = new ArrayList<>();
  final DocumentReset documentReset = new DocumentReset();

  /** The written fields that count as absent. */
  private final Set<Field> discardedFields;

  /** The schemas of the versions after the one that wrote the value, oldest first. */
  private final List<Schema> laterRoots;

  private int removedFieldCount;

  /** By the pair of schemas. A recursive type finds its own converter here. */
  private final Map<List<Schema>, AtomicReference<Converter>> namedConverters = new HashMap<>();

  SchemaComparator(
      Schema written, Schema expected, Set<Field> discardedFields, List<Schema> laterRoots) {
    this.discardedFields = discardedFields;
    this.laterRoots = laterRoots;
    writtenRoot = new ResolvedSchema(written);
    expectedRoot = new ResolvedSchema(expected);
  }

  Converter compareRoots() {
    Schema written = writtenRoot.getSchema();
    Converter converter =
        compareSchemas(
            written, expectedRoot.getSchema(), new Location("the type", /* isField= */ false));
    if (!changes.isEmpty()
        && findIncompatibility().isEmpty()
        && written.streamParts().anyMatch(Opaque.class::isInstance)) {
      return addFailure(
          Severity.INCOMPATIBLE,
          Schemas.describeType(written)
              + " has changed, and contains a custom codec that does not override getSchema");
    }
    return converter;
  }

  Optional<Change> findIncompatibility() {
    return changes.stream()
        .filter(change -> change.severity() == Severity.INCOMPATIBLE)
        .findFirst();
  }

  private Converter compareSchemas(Schema writtenUse, Schema expectedUse, Location location) {
    Schema written = writtenRoot.resolvePart(writtenUse);
    Schema expected = expectedRoot.resolvePart(expectedUse);
    if (Stream.of(writtenUse, expectedUse)
        .map(Schemas::removeAnnotations)
        .noneMatch(Reference.class::isInstance)) {
      return compareDefinitions(written, expected, location);
    }
    var created = new AtomicReference<Converter>();
    AtomicReference<Converter> target =
        namedConverters.computeIfAbsent(List.of(written, expected), _ -> created);
    if (target.equals(created)) {
      created.set(compareDefinitions(written, expected, location));
    }
    return (datum, results) -> Objects.requireNonNull(target.get()).convert(datum, results);
  }

  private Converter compareDefinitions(Schema written, Schema expected, Location location) {
    if (Branches.isAnonymousUnion(written) || Branches.isAnonymousUnion(expected)) {
      var source = new Branches(written, writtenRoot);
      var target = new Branches(expected, expectedRoot);
      // Without any match, a renamed record can still become a variant by its fields.
      if (Arrays.stream(source.matchTypes(target)).anyMatch(tag -> tag >= 0)) {
        return compareBranches(source, target, location);
      }
    }
    return switch (written) {
      case Scalar _, BuiltIn _, Opaque _ when written.equals(expected) -> Converter.ofIdentity();
      case Dynamic from when expected instanceof Dynamic to -> {
        checkDeclaration(from.declaredType(), to, location);
        yield Converter.ofIdentity();
      }
      case RecordOf from when expected instanceof RecordOf to && canReadRecord(from, to) ->
          compareRecords(from, to, location);
      case UnionOf from when expected instanceof UnionOf to -> compareUnions(from, to);
      case NullableOf(Schema from)
          when expected instanceof NullableOf(Schema to)
              && location.isField
              && becomesOptional(from, to) ->
          addNullability(written, to, location);
      case NullableOf(Schema from) when expected instanceof NullableOf(Schema to) ->
          Converter.ofElements(compareSchemas(from, to, location));
      case ListOf(Schema from) when expected instanceof ListOf(Schema to) ->
          Converter.ofElements(compareSchemas(from, to, location));
      case MapOf from when expected instanceof MapOf to -> compareMaps(from, to, location);
      case ObjectOf from when expected instanceof ObjectOf to -> compareObjects(from, to, location);
      case Document from when expected instanceof Document to -> compareDocuments(from, to);
      default -> {
        Converter adapter = adaptType(written, expected, location);
        yield adapter != null
            ? adapter
            : addTypeChange(Severity.INCOMPATIBLE, written, expected, location);
      }
    };
  }

  /** Returns null unless {@code expected} is another type that can hold the written values. */
  private @Nullable Converter adaptType(Schema written, Schema expected, Location location) {
    if (isCustomFormatOf(written, expected) || isCustomFormatOf(expected, written)) {
      return Converter.ofIdentity();
    }
    Converter adapter = location.isField ? adaptField(written, expected, location) : null;
    if (adapter != null) {
      return adapter;
    }
    if (expected instanceof UnionOf union) {
      int tag = findVariant(union, written, variant -> canReadClass(written, variant));
      if (tag < 0) {
        return null;
      }
      addTypeChange(Severity.COMPATIBLE, written, expected, location);
      Schema variant = union.variants().get(tag).schema();
      if (!hasSameName(written, variant)) {
        valueChanges.add(
            new Change(
                Severity.LOSSY,
                "%s, whose subtype %s would read its values"
                    .formatted(
                        describeTypeChange(written, expected, location),
                        Schemas.describeType(variant))));
      }
      return Converter.toVariant(tag, compareSchemas(written, variant, location));
    }
    if (written instanceof UnionOf union) {
      int tag = findVariant(union, expected, variant -> canReadClass(variant, expected));
      if (tag < 0) {
        return null;
      }
      return Converter.fromOnlyVariant(
          tag,
          compareSchemas(union.variants().get(tag).schema(), expected, location),
          addTypeChange(Severity.LOSSY, written, expected, location));
    }
    if (expected instanceof ObjectOf object && object.content().getClass() == written.getClass()) {
      addTypeChange(Severity.COMPATIBLE, written, expected, location);
      checkElements(written, object, location);
      return Converter.toInstance(compareSchemas(written, object.content(), location));
    }
    if (written instanceof ObjectOf(_, Schema content)
        && content.getClass() == expected.getClass()) {
      addTypeChange(Severity.COMPATIBLE, written, expected, location);
      return Converter.fromInstance(
          Schemas.describeType(expected), compareSchemas(content, expected, location));
    }
    return null;
  }

  private @Nullable Converter adaptField(Schema written, Schema expected, Location location) {
    if (expected instanceof NullableOf(Schema value)) {
      return addNullability(written, value, location);
    }
    if (written instanceof NullableOf(Schema value)) {
      return Converter.fromNullable(
          compareSchemas(value, expected, location),
          addFailure(Severity.LOSSY, location.description + " is no longer nullable"));
    }
    List<Schema> untyped = new Dynamic().getVariants().listChildren();
    if (expected instanceof Dynamic dynamic && untyped.contains(written)) {
      checkDeclaration(DeclaredType.ofBuiltIn(written), dynamic, location);
      addTypeChange(Severity.COMPATIBLE, written, expected, location);
      return Converter.toVariant(untyped.indexOf(written), Converter.ofIdentity());
    }
    if (written instanceof Dynamic && untyped.contains(expected)) {
      return Converter.fromOnlyVariant(
          untyped.indexOf(expected),
          Converter.ofIdentity(),
          addTypeChange(Severity.LOSSY, written, expected, location));
    }
    NumberType from = NumberType.findType(written);
    NumberType to = NumberType.findType(expected);
    if (from != null && to != null) {
      Severity severity = to.includesType(from) ? Severity.COMPATIBLE : Severity.LOSSY;
      return to.createConverter(addTypeChange(severity, written, expected, location));
    }
    return null;
  }

  private Converter addNullability(Schema written, Schema expectedValue, Location location) {
    addChange(Severity.COMPATIBLE, location.description + " becomes nullable");
    return Converter.ofRecord(List.of(compareSchemas(written, expectedValue, location)));
  }

  /** An {@code Optional} has the schema of its nullable content, and may itself be null. */
  private boolean becomesOptional(Schema writtenValue, Schema expectedValue) {
    return !(writtenRoot.resolvePart(writtenValue) instanceof NullableOf)
        && expectedRoot.resolvePart(expectedValue) instanceof NullableOf;
  }

  /** A {@code Format.of} must read its earlier forms itself. */
  private static boolean isCustomFormatOf(Schema format, Schema other) {
    return format.equals(new Document(Map.of()))
        && (other == Scalar.STRING || other == Scalar.BYTES);
  }

  /**
   * Of several variants that meet {@code condition}, it takes the one with the name of {@code
   * type}.
   */
  private static int findVariant(UnionOf union, Schema type, Predicate<Schema> condition) {
    int[] tags =
        IntStream.range(0, union.variants().size())
            .filter(tag -> condition.test(union.variants().get(tag).schema()))
            .toArray();
    if (tags.length > 1) {
      tags =
          Arrays.stream(tags)
              .filter(tag -> hasSameName(type, union.variants().get(tag).schema()))
              .toArray();
    }
    return tags.length == 1 ? tags[0] : -1;
  }

  private static boolean hasSameName(Schema first, Schema second) {
    return Schemas.describeType(first).equals(Schemas.describeType(second));
  }

  private boolean canReadClass(Schema written, Schema expected) {
    return writtenRoot.resolveContent(written) instanceof RecordOf from
        && expectedRoot.resolveContent(expected) instanceof RecordOf to
        && isSameRecord(from, to);
  }

  /** Without this rule, any record would convert to any other, with all its fields replaced. */
  private boolean canReadRecord(RecordOf written, RecordOf expected) {
    int smallerCount = Math.min(written.fields().size(), expected.fields().size());
    return isSameRecord(written, expected)
        || (smallerCount > 0 && countMatches(written, expected) == smallerCount);
  }

  private boolean isSameRecord(RecordOf written, RecordOf expected) {
    return hasSameName(written, expected)
        || countMatches(written, expected)
            == Math.max(written.fields().size(), expected.fields().size());
  }

  private long countMatches(RecordOf written, RecordOf expected) {
    return Arrays.stream(matchFields(written, expected)).filter(index -> index >= 0).count();
  }

  /** The aliases of the versions in between still count, so that a class may drop them. */
  private int[] matchFields(RecordOf written, RecordOf expected) {
    return MemberMatcher.matchFields(
        written.fields(),
        expected.fields(),
        laterRoots.stream()
            .flatMap(root -> Schemas.findRecord(root, expected, written).stream())
            .map(RecordOf::fields)
            .toList());
  }

  private Converter compareRecords(RecordOf written, RecordOf expected, Location location) {
    if (!location.isField && !isSameRecord(written, expected)) {
      classReplacements.add(describeTypeChange(written, expected, location));
    }
    String prefix = "field " + Schemas.describeType(expected) + ".";
    int[] indexes = matchFields(written, expected);
    checkOrder(indexes, expected);
    var addedFields = new ArrayList<>(expected.fields());
    Arrays.stream(indexes)
        .filter(index -> index >= 0)
        .forEach(index -> addedFields.remove(expected.fields().get(index)));
    var fields = new Converter[expected.fields().size()];
    for (int from = 0; from < indexes.length; from++) {
      Member field = written.fields().get(from);
      int to = indexes[from];
      if (to < 0) {
        addedFields.forEach(
            added -> recordRenames.add(prefix + field.name() + " is replaced by " + added.name()));
      }
      if (to < 0 || discardedFields.contains(new Field(written, field.name()))) {
        addChange(Severity.COMPATIBLE, prefix + field.name() + " is removed");
        removedFields.add(new Field(written, field.name()));
        removedFieldCount++;
      } else {
        var fieldLocation = new Location(prefix + field.name(), /* isField= */ true);
        fields[to] =
            Converter.ofPart(
                from,
                compareSchemas(field.schema(), expected.fields().get(to).schema(), fieldLocation));
      }
    }
    for (int index = 0; index < fields.length; index++) {
      if (fields[index] == null) {
        fields[index] = addField(written, expected, expected.fields().get(index), prefix);
      }
    }
    return Converter.ofRecord(List.of(fields));
  }

  private Converter addField(RecordOf written, RecordOf expected, Member field, String prefix) {
    Optional<Datum> defaultValue =
        findOriginalDefault(written, expected, field).or(() -> Schemas.findDefault(field.schema()));
    if (defaultValue.isEmpty()) {
      return addFailure(
          Severity.LOSSY,
          prefix + field.name() + " is added, and has no default unless it is @Nullable");
    }
    addChange(Severity.COMPATIBLE, prefix + field.name() + " is added");
    return (_, _) -> defaultValue.get().copyTree();
  }

  /**
   * Returns the default that {@code field} had in the version that added it, unless that variant is
   * gone. The first variant of a later version may be another.
   */
  private Optional<Datum> findOriginalDefault(RecordOf written, RecordOf expected, Member field) {
    Schema original = null;
    int index = laterRoots.size();
    for (; index > 0; index--) {
      Optional<Schema> earlier =
          Schemas.findRecord(laterRoots.get(index - 1), expected, written)
              .flatMap(record -> Schemas.findField(record, field.name()));
      if (earlier.isEmpty()) {
        break;
      }
      original = earlier.get();
    }
    if (original == null) {
      return Optional.empty();
    }
    Converter converter =
        new SchemaComparator(
                laterRoots.get(index),
                expectedRoot.getSchema(),
                Set.of(),
                laterRoots.subList(index + 1, laterRoots.size()))
            .compareSchemas(
                original, field.schema(), new Location(field.name(), /* isField= */ true));
    try {
      return Schemas.findDefault(original).map(value -> converter.convert(value, new HashMap<>()));
    } catch (DecodingException _) {
      return Optional.empty();
    }
  }

  private Converter compareUnions(UnionOf written, UnionOf expected) {
    int[] tags =
        MemberMatcher.addAliasMatches(
            VariantMatcher.matchVariants(written, expected),
            written.variants(),
            expected.variants(),
            List.of());
    checkOrder(tags, expected);
    var variants = new ArrayList<Converter>();
    for (Member variant : written.variants()) {
      int tag = tags[variants.size()];
      var location =
          new Location(
              "variant " + Schemas.describeType(written) + "." + variant.name(),
              /* isField= */ false);
      variants.add(
          tag < 0
              ? addFailure(Severity.LOSSY, location.description + " is removed")
              : Converter.toVariant(
                  tag,
                  compareSchemas(
                      variant.schema(), expected.variants().get(tag).schema(), location)));
    }
    if (IntStream.range(0, tags.length).anyMatch(tag -> tags[tag] > tag)) {
      addReordering(expected);
    }
    return Converter.fromVariant(variants);
  }

  private Converter compareBranches(Branches written, Branches expected, Location location) {
    int[] tags = written.matchTypes(expected);
    if (Branches.isAnonymousUnion(written.schema()) != Branches.isAnonymousUnion(expected.schema())
        || IntStream.range(0, tags.length).anyMatch(tag -> tags[tag] != tag)) {
      addTypeChange(Severity.COMPATIBLE, written.schema(), expected.schema(), location);
    }
    var converters = new ArrayList<Converter>();
    for (Schema type : written.listTypes()) {
      int tag = tags[converters.size()];
      converters.add(
          tag < 0
              ? addFailure(
                  Severity.LOSSY,
                  location.description + " can no longer be " + Schemas.describeBranch(type))
              : expected.wrapConverter(
                  tag, compareSchemas(type, expected.listTypes().get(tag), location)));
    }
    return written.selectConverter(converters);
  }

  private Converter compareMaps(MapOf written, MapOf expected, Location location) {
    int previousChangeCount = changes.size();
    Converter key = compareSchemas(written.key(), expected.key(), location);
    // Distinct keys could become equal, but not through a loss, which makes their values
    // unreadable.
    return changes.stream()
            .skip(previousChangeCount)
            .anyMatch(change -> change.severity() != Severity.LOSSY)
        ? addFailure(
            Severity.INCOMPATIBLE, location.description + " has a map whose key type changes")
        : Converter.ofMap(key, compareSchemas(written.value(), expected.value(), location));
  }

  private Converter compareObjects(ObjectOf written, ObjectOf expected, Location location) {
    if (!written.containerName().equals(expected.containerName())) {
      boolean dropsDuplicates =
          expected.containerName().endsWith("Set") && !written.containerName().endsWith("Set");
      addTypeChange(
          dropsDuplicates ? Severity.LOSSY : Severity.COMPATIBLE, written, expected, location);
    }
    checkElements(written, expected, location);
    var addedFields = new BitSet();
    if (written.content() instanceof RecordOf from && expected.content() instanceof RecordOf to) {
      addedFields.set(0, to.fields().size());
      int[] indexes = matchFields(from, to);
      for (int index = 0; index < indexes.length; index++) {
        if (indexes[index] >= 0
            && !discardedFields.contains(new Field(from, from.fields().get(index).name()))) {
          addedFields.clear(indexes[index]);
        }
      }
    }
    int previousRemovalCount = removedFieldCount;
    Converter content = compareSchemas(written.content(), expected.content(), location);
    if (removedFieldCount > previousRemovalCount && ContainerChanges.mayBeSet(expected)) {
      valueChanges.add(
          new Change(
              Severity.LOSSY,
              location.description
                  + " has a set whose elements lose a field, and so may become equal"));
    }
    return Converter.ofInstance(Schemas.describeType(expected), content, addedFields);
  }

  private void checkElements(Schema written, ObjectOf expected, Location location) {
    String writtenName = written instanceof ObjectOf object ? object.containerName() : "";
    if (ContainerChanges.mayLoseElements(writtenName, expected, expectedRoot)) {
      valueChanges.add(new Change(Severity.LOSSY, describeTypeChange(written, expected, location)));
    }
  }

  /** No value of a final class fits, while that of another type may have a subclass that does. */
  private void checkDeclaration(DeclaredType written, Dynamic expected, Location location) {
    expected
        .declaredType()
        .findMismatch(written)
        .ifPresent(
            part ->
                valueChanges.add(
                    new Change(
                        part.isFinal() ? Severity.INCOMPATIBLE : Severity.LOSSY,
                        "%s changes from %s to %s"
                            .formatted(location.description, written, expected.declaredType()))));
  }

  private Converter compareDocuments(Document written, Document expected) {
    for (var field : new TreeMap<>(written.fieldTypes()).entrySet()) {
      String name = field.getKey();
      String type = expected.fieldTypes().get(name);
      if (type == null) {
        expected
            .fieldTypes()
            .forEach(
                (added, addedType) -> {
                  // A format that names no fields may have any.
                  removedFields.add(new Field(written, name));
                  if (!written.fieldTypes().containsKey(added)
                      && addedType.equals(field.getValue())) {
                    documentRenames.add("field " + name + " is replaced by " + added);
                  }
                });
      } else if (!type.equals(field.getValue())) {
        return addFailure(
            Severity.INCOMPATIBLE,
            "field %s changes from %s to %s".formatted(name, field.getValue(), type));
      } else if (discardedFields.contains(new Field(written, name))) {
        documentReset.addField(expected, name);
      }
    }
    return Converter.ofIdentity();
  }

  private void checkOrder(int[] indexes, Schema owner) {
    int[] retained = Arrays.stream(indexes).filter(index -> index >= 0).toArray();
    if (!Arrays.equals(retained, Arrays.stream(retained).sorted().toArray())) {
      addReordering(owner);
    }
  }

  private void addReordering(Schema owner) {
    addChange(Severity.COMPATIBLE, Schemas.describeType(owner) + " is reordered");
  }

  /** Returns the converter for the values that do not fit {@code expected}. */
  private Converter addTypeChange(
      Severity severity, Schema written, Schema expected, Location location) {
    return addFailure(severity, describeTypeChange(written, expected, location));
  }

  private static String describeTypeChange(Schema written, Schema expected, Location location) {
    return "%s changes from %s to %s"
        .formatted(
            location.description, Schemas.describeType(written), Schemas.describeType(expected));
  }

  private Converter addFailure(Severity severity, String description) {
    addChange(severity, description);
    return Converter.ofFailure(description);
  }

  private void addChange(Severity severity, String description) {
    changes.add(new Change(severity, description));
  }
}
