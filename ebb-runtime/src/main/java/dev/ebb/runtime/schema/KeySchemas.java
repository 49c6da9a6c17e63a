package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Aliased;
import dev.ebb.api.codec.Schema.Annotated;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.UnionOf;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Compares the keys of maps and blobs. They are found by their bytes and never converted, so only
 * the end of a list of variants may change.
 */
public final class KeySchemas {
  private KeySchemas() {}

  /** Returns the changes by which a key gets other bytes, or its bytes another meaning. */
  public static List<Change> listEncodingChanges(Schema stored, Schema next) {
    return new SchemaConversion(dropTrailingVariants(stored, next), next).getChanges();
  }

  /** Returns the removals of variants, after which some stored keys cannot be read. */
  public static List<Change> listLosses(Schema stored, Schema next) {
    return new SchemaConversion(stored, next)
        .getChanges().stream()
            .filter(change -> change.severity() == Change.Severity.LOSSY)
            .toList();
  }

  /** Cuts each union of {@code stored} to the variant count that it has in {@code next}. */
  private static Schema dropTrailingVariants(Schema stored, Schema next) {
    if (next instanceof Annotated annotated) {
      return dropTrailingVariants(stored, annotated.value());
    }
    return switch (stored) {
      case Aliased(Schema value, List<String> aliases) ->
          new Aliased(dropTrailingVariants(value, next), aliases);
      case Annotated annotated -> dropTrailingVariants(annotated.value(), next);
      case ObjectOf from when next instanceof ObjectOf to ->
          new ObjectOf(from.containerName(), dropTrailingVariants(from.content(), to.content()));
      case UnionOf from when next instanceof UnionOf to ->
          new UnionOf(from.typeName(), dropTrailingMembers(from.variants(), to.variants()));
      case RecordOf from
          when next instanceof RecordOf to && from.fields().size() == to.fields().size() ->
          new RecordOf(from.typeName(), dropTrailingMembers(from.fields(), to.fields()));
      case NullableOf(Schema from) when next instanceof NullableOf(Schema to) ->
          new NullableOf(dropTrailingVariants(from, to));
      case ListOf(Schema from) when next instanceof ListOf(Schema to) ->
          new ListOf(dropTrailingVariants(from, to));
      case MapOf from when next instanceof MapOf to ->
          new MapOf(
              dropTrailingVariants(from.key(), to.key()),
              dropTrailingVariants(from.value(), to.value()));
      default -> stored;
    };
  }

  private static List<Member> dropTrailingMembers(List<Member> stored, List<Member> next) {
    return IntStream.range(0, Math.min(stored.size(), next.size()))
        .mapToObj(
            index ->
                new Member(
                    stored.get(index).name(),
                    dropTrailingVariants(stored.get(index).schema(), next.get(index).schema())))
        .toList();
  }
}
