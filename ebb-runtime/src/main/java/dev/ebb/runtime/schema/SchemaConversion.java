package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.Opaque;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Reference;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import dev.ebb.api.codec.StaleFields;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.runtime.schema.Change.Severity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The differences between the schema that wrote a value and the one that reads it, and the
 * conversion of such values. Fields and variants are matched by name.
 */
public final class SchemaConversion {
  /** A field of the record or document {@code owner}. */
  private record Field(Schema owner, String name) {}

  private final Schema writtenRoot;
  private final Schema expectedRoot;

  /** The written fields that count as absent. */
  private final Set<Field> discardedFields;

  /** The schemas of the versions after the one that wrote the value, oldest first. */
  private final List<Schema> laterRoots;

  private final Set<Field> removedFields = new HashSet<>();
  private final DocumentReset documentReset = new DocumentReset();
  private final List<Change> changes = new ArrayList<>();
  private final List<String> recordRenames = new ArrayList<>();
  private final List<String> documentRenames = new ArrayList<>();

  /** By the pair of schemas. A recursive type finds its own transcoder here. */
  private final Map<List<Schema>, AtomicReference<Transcoder>> recursiveTranscoders =
      new HashMap<>();

  private final Transcoder transcoder;

  public SchemaConversion(Schema written, Schema expected) {
    this(written, written, expected, expected, Set.of(), List.of());
    if (!changes.isEmpty()
        && findIncompatibility().isEmpty()
        && Schemas.listParts(written).anyMatch(Opaque.class::isInstance)) {
      changes.add(
          new Change(
              Severity.INCOMPATIBLE,
              Schemas.describeType(written)
                  + " has changed, and contains a custom codec that does not override getSchema"));
    }
  }

  private SchemaConversion(
      Schema writtenRoot,
      Schema written,
      Schema expectedRoot,
      Schema expected,
      Set<Field> discardedFields,
      List<Schema> laterRoots) {
    this.laterRoots = laterRoots;
    this.discardedFields = discardedFields;
    this.writtenRoot = writtenRoot;
    this.expectedRoot = expectedRoot;
    transcoder = compareSchemas(written, expected, "the type");
  }

  /**
   * Returns a function that decodes, with {@code codec}, a value that has the schema {@code
   * written}.
   */
  public static <T> Function<Decoder, T> createReader(Schema written, Codec<T> codec) {
    return createReader(written, List.of(), List.of(), StaleFields.NONE, codec);
  }

  /**
   * Like {@link #createReader(Schema, Codec)}, but keeps only the fields of all {@code
   * projections}, and discards the {@code staleFields} of records. An added field has the default
   * of the one among {@code laterSchemas} that added it.
   */
  static <T> Function<Decoder, T> createReader(
      Schema written,
      List<Schema> laterSchemas,
      List<Schema> projections,
      StaleFields staleFields,
      Codec<T> codec) {
    var readers = new EnumMap<Revision, Function<Decoder, T>>(Revision.class);
    Function<Revision, Function<Decoder, T>> readerFactory =
        revision ->
            createReaderForCurrentRevision(
                written,
                ReplayRules.DIRECT_CONVERSION.isActiveIn(revision) ? List.of() : laterSchemas,
                projections,
                staleFields,
                codec);
    return input -> readers.computeIfAbsent(Revision.getCurrent(), readerFactory).apply(input);
  }

  private static <T> Function<Decoder, T> createReaderForCurrentRevision(
      Schema written,
      List<Schema> laterSchemas,
      List<Schema> projections,
      StaleFields staleFields,
      Codec<T> codec) {
    var discardedFields = new HashSet<Field>();
    projections.forEach(
        projection -> discardedFields.addAll(findRemovedFields(written, projection)));
    for (Schema part : Schemas.listParts(written).toList()) {
      if (part instanceof RecordOf(String typeName, List<Member> fields)) {
        listNames(fields).stream()
            .filter(name -> staleFields.containsField(typeName, name))
            .forEach(name -> discardedFields.add(new Field(part, name)));
      }
    }
    Schema expected = codec.getSchema();
    var conversion =
        new SchemaConversion(written, written, expected, expected, discardedFields, laterSchemas);
    if (conversion.changes.isEmpty()) {
      return input -> conversion.documentReset.resetFields(codec.decode(input));
    }
    return input ->
        conversion.documentReset.resetFields(
            codec.decode(new Decoder(conversion.convertValue(input))));
  }

  /**
   * Returns the length of the value at the start of {@code bytes}, if {@code schema} describes it.
   */
  public static OptionalInt measureValue(Schema schema, Bytes bytes) {
    var input = new Decoder(bytes);
    try {
      new SchemaConversion(schema, schema).transcoder.transcode(input, new Encoder());
      return OptionalInt.of(bytes.length() - input.getRemaining());
    } catch (DecodingException | IndexOutOfBoundsException _) {
      return OptionalInt.empty();
    }
  }

  /** Returns whether {@code next} has a field that {@code history} had, and no longer has. */
  public static boolean restoresField(SchemaHistory history, Schema next) {
    return history.revisions().stream()
        .map(SchemaHistory.Revision::schema)
        .anyMatch(
            earlier ->
                !findRemovedFields(earlier, next)
                    .containsAll(findRemovedFields(earlier, history.getLatest())));
  }

  private static Set<Field> findRemovedFields(Schema written, Schema expected) {
    return new SchemaConversion(written, expected).removedFields;
  }

  /** Returns no change if both schemas have the same encoding. */
  public List<Change> getChanges() {
    return List.copyOf(changes);
  }

  /** Describes each pair of a removed and an added field that have the same type. */
  public List<String> getProbableRenames() {
    return Stream.concat(recordRenames.stream(), documentRenames.stream()).sorted().toList();
  }

  /** Like {@link #getProbableRenames}, without the fields of documents, which may have aliases. */
  public List<String> getProbableRecordRenames() {
    return recordRenames.stream().sorted().toList();
  }

  public Optional<Change> findIncompatibility() {
    return changes.stream()
        .filter(change -> change.severity() == Severity.INCOMPATIBLE)
        .findFirst();
  }

  private Transcoder compareSchemas(Schema written, Schema expected, String location) {
    if (written instanceof Reference || expected instanceof Reference) {
      return compareRecursiveTypes(
          Schemas.resolveReference(written, writtenRoot),
          Schemas.resolveReference(expected, expectedRoot),
          location);
    }
    return switch (written) {
      case Scalar scalar when scalar.equals(expected) -> Transcoder.ofScalar(scalar);
      case RecordOf from when expected instanceof RecordOf to && isSameRecord(from, to) ->
          compareRecords(from, to);
      case UnionOf from when expected instanceof UnionOf to -> compareUnions(from, to);
      case NullableOf(Schema from) when expected instanceof NullableOf(Schema to) ->
          Transcoder.ofNullable(compareSchemas(from, to, location));
      case ListOf(Schema from) when expected instanceof ListOf(Schema to) ->
          Transcoder.ofList(compareSchemas(from, to, location));
      case MapOf from when expected instanceof MapOf to -> compareMaps(from, to, location);
      case Document from when expected instanceof Document to -> compareDocuments(from, to);
      case Opaque _ when expected instanceof Opaque ->
          Transcoder.ofFailure("it contains a custom codec");
      default ->
          addTypeChange(location, Schemas.describeType(written), Schemas.describeType(expected));
    };
  }

  private Transcoder compareRecursiveTypes(Schema written, Schema expected, String location) {
    var created = new AtomicReference<Transcoder>();
    AtomicReference<Transcoder> target =
        recursiveTranscoders.computeIfAbsent(List.of(written, expected), _ -> created);
    if (target.equals(created)) {
      created.set(compareSchemas(written, expected, location));
    }
    return (input, output) -> Objects.requireNonNull(target.get()).transcode(input, output);
  }

  /** Without this rule, any record would convert to any other, with all its fields replaced. */
  private static boolean isSameRecord(RecordOf written, RecordOf expected) {
    return Schemas.describeType(written).equals(Schemas.describeType(expected))
        || listNames(written.fields()).equals(listNames(expected.fields()));
  }

  private Transcoder compareRecords(RecordOf written, RecordOf expected) {
    String prefix = "field " + Schemas.describeType(expected) + ".";
    int[] indexes = matchNames(written.fields(), expected.fields());
    checkOrder(indexes, expected);
    Arrays.setAll(
        indexes,
        index -> isDiscarded(written, written.fields().get(index).name()) ? -1 : indexes[index]);
    addProbableRenames(
        recordRenames, prefix, describeFieldTypes(written), describeFieldTypes(expected));
    var fields = new ArrayList<Transcoder>();
    for (Member field : written.fields()) {
      int index = indexes[fields.size()];
      if (index >= 0) {
        fields.add(
            compareSchemas(
                field.schema(), expected.fields().get(index).schema(), prefix + field.name()));
      } else {
        changes.add(new Change(Severity.COMPATIBLE, prefix + field.name() + " is removed"));
        removedFields.add(new Field(written, field.name()));
        fields.add(
            new SchemaConversion(
                    writtenRoot, field.schema(), writtenRoot, field.schema(), Set.of(), List.of())
                .transcoder);
      }
    }
    var defaults = new ArrayList<Bytes>();
    Transcoder failure = null;
    for (Member field : expected.fields()) {
      if (listNames(written.fields()).contains(field.name())
          && !isDiscarded(written, field.name())) {
        defaults.add(Bytes.EMPTY);
        continue;
      }
      Optional<Bytes> defaultValue =
          encodeOriginalDefault(written, expected, field)
              .or(() -> Schemas.encodeDefault(field.schema()));
      defaults.add(defaultValue.orElse(Bytes.EMPTY));
      if (defaultValue.isPresent()) {
        changes.add(new Change(Severity.COMPATIBLE, prefix + field.name() + " is added"));
      } else {
        failure =
            addFailure(
                Severity.LOSSY,
                prefix + field.name() + " is added, and has no default unless it is @Nullable");
      }
    }
    return failure != null ? failure : Transcoder.ofRecord(fields, indexes, defaults);
  }

  /**
   * Returns the default that {@code field} had in the version that added it, unless that variant is
   * gone. The first variant of a later version may be another.
   */
  private Optional<Bytes> encodeOriginalDefault(RecordOf written, RecordOf expected, Member field) {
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
    var conversion =
        new SchemaConversion(
            laterRoots.get(index),
            original,
            expectedRoot,
            field.schema(),
            Set.of(),
            laterRoots.subList(index + 1, laterRoots.size()));
    try {
      return Schemas.encodeDefault(original)
          .map(value -> conversion.convertValue(new Decoder(value)));
    } catch (DecodingException _) {
      return Optional.empty();
    }
  }

  private Bytes convertValue(Decoder input) {
    var converted = new Encoder();
    transcoder.transcode(input, converted);
    return converted.asBytes();
  }

  private boolean isDiscarded(Schema owner, String fieldName) {
    return discardedFields.contains(new Field(owner, fieldName));
  }

  private Transcoder compareUnions(UnionOf written, UnionOf expected) {
    int[] tags =
        ReplayRules.VARIANTS_BY_SIMPLE_NAME.isActive()
            ? matchNames(written.variants(), expected.variants())
            : VariantMatcher.matchVariants(written, expected);
    checkOrder(tags, expected);
    var variants = new ArrayList<Transcoder>();
    for (Member variant : written.variants()) {
      int tag = tags[variants.size()];
      String location = "variant " + Schemas.describeType(written) + "." + variant.name();
      variants.add(
          tag < 0
              ? addFailure(Severity.LOSSY, location + " is removed")
              : compareSchemas(variant.schema(), expected.variants().get(tag).schema(), location));
    }
    if (IntStream.range(0, tags.length).anyMatch(tag -> tags[tag] > tag)) {
      addReordering(expected);
    }
    return Transcoder.ofUnion(variants, tags);
  }

  private Transcoder compareMaps(MapOf written, MapOf expected, String location) {
    int previousChangeCount = changes.size();
    Transcoder key = compareSchemas(written.key(), expected.key(), location);
    // Distinct keys could become equal, but not through a loss, which makes their values
    // unreadable.
    boolean allowsLoss = !ReplayRules.FIXED_KEY_SCHEMAS.isActive();
    return changes.stream()
            .skip(previousChangeCount)
            .anyMatch(change -> !allowsLoss || change.severity() != Severity.LOSSY)
        ? addFailure(Severity.INCOMPATIBLE, location + " has a map whose key type changes")
        : Transcoder.ofMap(key, compareSchemas(written.value(), expected.value(), location));
  }

  private Transcoder compareDocuments(Document written, Document expected) {
    addProbableRenames(documentRenames, "field ", written.fieldTypes(), expected.fieldTypes());
    for (var field : new TreeMap<>(written.fieldTypes()).entrySet()) {
      String type = expected.fieldTypes().get(field.getKey());
      if (type == null) {
        // A format that names no fields may have any.
        if (!expected.fieldTypes().isEmpty()) {
          removedFields.add(new Field(written, field.getKey()));
        }
      } else if (!type.equals(field.getValue())) {
        return addTypeChange("field " + field.getKey(), field.getValue(), type);
      } else if (isDiscarded(written, field.getKey())) {
        documentReset.addField(expected, field.getKey());
      }
    }
    return Transcoder.ofScalar(Scalar.BYTES);
  }

  private static void addProbableRenames(
      List<String> renames,
      String prefix,
      Map<String, String> writtenTypes,
      Map<String, String> expectedTypes) {
    for (var written : writtenTypes.entrySet()) {
      for (var expected : expectedTypes.entrySet()) {
        if (!expectedTypes.containsKey(written.getKey())
            && !writtenTypes.containsKey(expected.getKey())
            && written.getValue().equals(expected.getValue())) {
          renames.add(prefix + written.getKey() + " is replaced by " + expected.getKey());
        }
      }
    }
  }

  private static Map<String, String> describeFieldTypes(RecordOf record) {
    return record.fields().stream()
        .collect(Collectors.toMap(Member::name, field -> Schemas.describeType(field.schema())));
  }

  /** Returns the index in {@code expected} of each of {@code written}, or -1. */
  private static int[] matchNames(List<Member> written, List<Member> expected) {
    return listNames(written).stream().mapToInt(listNames(expected)::indexOf).toArray();
  }

  private void checkOrder(int[] indexes, Schema owner) {
    int[] retained = Arrays.stream(indexes).filter(index -> index >= 0).toArray();
    if (!Arrays.equals(retained, Arrays.stream(retained).sorted().toArray())) {
      addReordering(owner);
    }
  }

  private void addReordering(Schema owner) {
    changes.add(new Change(Severity.COMPATIBLE, Schemas.describeType(owner) + " is reordered"));
  }

  private Transcoder addTypeChange(String location, String writtenType, String expectedType) {
    return addFailure(
        Severity.INCOMPATIBLE, location + " changes from " + writtenType + " to " + expectedType);
  }

  private Transcoder addFailure(Severity severity, String description) {
    changes.add(new Change(severity, description));
    return Transcoder.ofFailure(description);
  }

  private static List<String> listNames(List<Member> members) {
    return members.stream().map(Member::name).toList();
  }
}
