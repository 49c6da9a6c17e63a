package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the encoded values in which one part is null, empty, a sample or the adjacent time. */
public final class ValueMutations {
  /** A prefix of these encodes null, zero, or an empty string or container. */
  private static final Bytes ZEROS = Bytes.wrap(new byte[1024]);

  /** Ends the recursion in a value that contains itself. */
  private static final int MAX_DEPTH = 24;

  private final ResolvedSchema root;
  private final IdentityHashMap<Schema, List<Datum>> replacementsBySchema = new IdentityHashMap<>();

  public ValueMutations(Schema schema) {
    root = new ResolvedSchema(schema);
  }

  /** Returns nothing if {@code encoded} has bytes of unknown structure. */
  public Stream<Bytes> streamMutations(Bytes encoded) {
    return tryCreateDatum(() -> DatumReader.readDatum(root, new Decoder(encoded)))
        .flatMap(datum -> mutateValue(root.getSchema(), datum, 0))
        .map(mutation -> DatumWriter.encodeDatum(root, mutation))
        .distinct();
  }

  private Stream<Datum> mutateValue(Schema declared, Datum datum, int depth) {
    if (depth > MAX_DEPTH) {
      return Stream.empty();
    }
    Schema schema = root.resolvePart(declared);
    Stream<Datum> nested =
        switch (schema) {
          case Schema.RecordOf(_, List<Schema.Member> fields) ->
              mutateParts(datum, index -> fields.get(index).schema(), depth);
          case Schema.NullableOf(Schema value) -> mutateParts(datum, _ -> value, depth);
          case Schema.ListOf(Schema element) -> mutateParts(datum, _ -> element, depth);
          case Schema.UnionOf(_, List<Schema.Member> variants)
              when datum instanceof Datum.Variant(int tag, Datum value) ->
              mutateValue(variants.get(tag).schema(), value, depth + 1)
                  .map(mutation -> new Datum.Variant(tag, mutation));
          case Schema.Dynamic dynamic -> mutateValue(dynamic.getVariants(), datum, depth + 1);
          case Schema.ObjectOf object when datum instanceof Datum.Instance instance ->
              mutateValue(instance.getContentSchema(object), instance.content, depth + 1)
                  .map(mutation -> new Datum.Instance(instance.kind, mutation));
          default -> datum instanceof Datum.Leaf(Object value) ? mutateLeaf(value) : Stream.empty();
        };
    return Stream.concat(
        replacementsBySchema.computeIfAbsent(schema, this::createReplacements).stream(), nested);
  }

  private Stream<Datum> mutateParts(Datum datum, IntFunction<Schema> partSchemas, int depth) {
    List<Datum> parts = datum.getParts();
    return IntStream.range(0, parts.size())
        .boxed()
        .flatMap(
            index ->
                mutateValue(partSchemas.apply(index), parts.get(index), depth + 1)
                    .map(
                        mutation -> {
                          var mutatedParts = new ArrayList<>(parts);
                          mutatedParts.set(index, mutation);
                          return new Datum.Sequence(mutatedParts);
                        }));
  }

  private static Stream<Datum> mutateLeaf(Object value) {
    return switch (value) {
      case Boolean flag -> Stream.of(new Datum.Leaf(!flag));
      case Date date when value.getClass() == Date.class ->
          Stream.of(new Datum.Leaf(Date.from(date.toInstant().plusMillis(1))));
      case Temporal time ->
          Stream.of(ChronoUnit.NANOS, ChronoUnit.DAYS)
              .filter(time::isSupported)
              .flatMap(unit -> tryCreateDatum(() -> new Datum.Leaf(time.plus(1, unit))));
      default -> Stream.empty();
    };
  }

  private List<Datum> createReplacements(Schema schema) {
    var part = new ResolvedSchema(schema);
    Stream<Datum> replacements =
        Stream.<Supplier<Bytes>>of(
                () -> ZEROS, () -> SampleEncoder.encodeSample(schema, 0).orElseThrow())
            .flatMap(
                encoded ->
                    tryCreateDatum(() -> DatumReader.readDatum(part, new Decoder(encoded.get()))));
    return schema instanceof Schema.NullableOf(Schema value)
        ? Stream.concat(
                replacements,
                createReplacements(root.resolvePart(value)).stream().map(Datum.Sequence::of))
            .toList()
        : replacements.toList();
  }

  /** A custom codec's bytes, a recursive type and the end of a type's range have no result. */
  private static Stream<Datum> tryCreateDatum(Supplier<Datum> factory) {
    try {
      return Stream.of(factory.get());
    } catch (RuntimeException _) {
      return Stream.empty();
    }
  }
}
