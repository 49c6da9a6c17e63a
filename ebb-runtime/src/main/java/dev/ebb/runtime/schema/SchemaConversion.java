package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.StaleFields;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.runtime.schema.SchemaComparator.Field;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The differences between the schema that wrote a value and the one that reads it, and the
 * conversion of such values. Fields and variants are matched by name.
 */
public final class SchemaConversion {
  private final SchemaComparator comparator;

  public SchemaConversion(Schema written, Schema expected) {
    this(written, expected, List.of());
  }

  private SchemaConversion(Schema written, Schema expected, List<Schema> laterSchemas) {
    comparator = new SchemaComparator(written, expected, Set.of(), laterSchemas);
    comparator.compareRoots();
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
    // The codec's schema depends on the form, which the caller binds only while it reads.
    Supplier<Function<Decoder, T>> reader =
        LegacyForm.cachePerForm(
            () -> compileReader(written, laterSchemas, projections, staleFields, codec));
    return input -> reader.get().apply(input);
  }

  private static <T> Function<Decoder, T> compileReader(
      Schema written,
      List<Schema> laterSchemas,
      List<Schema> projections,
      StaleFields staleFields,
      Codec<T> codec) {
    var discardedFields = new HashSet<Field>();
    projections.forEach(
        projection -> discardedFields.addAll(findRemovedFields(written, projection, laterSchemas)));
    for (Schema part : written.streamParts().toList()) {
      if (part instanceof RecordOf(String typeName, List<Member> fields)) {
        String className = Schemas.removeTypeArguments(typeName);
        for (Member field : fields) {
          if (MemberMatcher.listNames(field).stream()
              .anyMatch(name -> staleFields.containsField(className, name))) {
            discardedFields.add(new Field(part, field.name()));
          }
        }
      }
    }
    var comparator =
        new SchemaComparator(written, codec.getSchema(), discardedFields, laterSchemas);
    Converter converter = comparator.compareRoots();
    if (comparator.changes.isEmpty()) {
      return input -> comparator.documentReset.resetFields(codec.decode(input));
    }
    return input -> {
      Datum converted =
          converter.convert(DatumReader.readDatum(comparator.writtenRoot, input), new HashMap<>());
      return comparator.documentReset.resetFields(
          codec.decode(new Decoder(DatumWriter.encodeDatum(comparator.expectedRoot, converted))));
    };
  }

  /**
   * Returns the length of the value at the start of {@code bytes}, if {@code schema} describes it.
   */
  public static OptionalInt measureValue(Schema schema, Bytes bytes) {
    var input = new Decoder(bytes);
    try {
      DatumReader.readDatum(new ResolvedSchema(schema), input);
      return OptionalInt.of(bytes.length() - input.getRemaining());
    } catch (RuntimeException _) {
      return OptionalInt.empty();
    }
  }

  /** Returns whether {@code next} has a field that {@code history} had, and no longer has. */
  public static boolean restoresField(SchemaHistory history, Schema next) {
    List<Schema> schemas = history.listSchemasAfter(0);
    return schemas.stream()
        .anyMatch(
            earlier ->
                !findRemovedFields(earlier, next, schemas)
                    .containsAll(findRemovedFields(earlier, history.getLatest(), schemas)));
  }

  private static Set<Field> findRemovedFields(
      Schema written, Schema expected, List<Schema> laterSchemas) {
    return new SchemaConversion(written, expected, laterSchemas).comparator.removedFields;
  }

  /** Returns no change if both schemas have the same encoding. */
  public List<Change> getChanges() {
    return List.copyOf(comparator.changes);
  }

  /**
   * Returns the changes after which the bytes are converted, but the decoded value drops, misreads
   * or cannot hold a part. They depend on declarations that are not stored, so only a deploy may
   * use them.
   */
  public List<Change> getValueChanges() {
    return List.copyOf(comparator.valueChanges);
  }

  /** Describes each field that is removed from a record that also gains one, as in a rename. */
  public List<String> getProbableRenames() {
    return Stream.concat(comparator.recordRenames.stream(), comparator.documentRenames.stream())
        .sorted()
        .toList();
  }

  /** Like {@link #getProbableRenames}, without the fields of documents, which may have aliases. */
  public List<String> getProbableRecordRenames() {
    return List.copyOf(comparator.recordRenames);
  }

  /**
   * Describes a change of the whole value's class to one with more or fewer fields. A state allows
   * that, but a stream's new class may be the output of another stage.
   */
  public Optional<String> findClassReplacement() {
    return comparator.classReplacements.stream().findFirst();
  }

  public Optional<Change> findIncompatibility() {
    return comparator.findIncompatibility();
  }
}
