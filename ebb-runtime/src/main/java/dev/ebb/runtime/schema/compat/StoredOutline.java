package dev.ebb.runtime.schema.compat;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.UnionOf;
import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.api.compat.DocumentOutline.Part;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A {@link DocumentOutline} in a {@link RedriveHeader}, since the encoding of a schema omits it.
 *
 * @param parts empty if the document has no outline
 */
public record StoredOutline(String className, List<Part> parts) {
  /** A larger outline keeps only its top level, which bounds the size of a header. */
  private static final int MAX_PART_COUNT = 1000;

  /** The order of subtypes differs between processes, but a block's outputs must not. */
  private static final Comparator<Part> PART_ORDER =
      Comparator.<Part>comparingInt(part -> part.path().size())
          .thenComparing(part -> String.join("\0", part.path()));

  /** Returns one element for each document in {@code schema}. */
  public static List<StoredOutline> listOutlines(Schema schema) {
    var outlines = new ArrayList<StoredOutline>();
    mapDocuments(
        schema,
        document -> {
          outlines.add(extractOutline(document));
          return document;
        });
    return outlines;
  }

  /** Returns whether a header keeps only the top level of an outline in {@code schema}. */
  public static boolean isTruncated(Schema schema) {
    return schema
        .streamParts()
        .anyMatch(
            part ->
                part instanceof Document(DocumentOutline outline)
                    && outline.getParts().size() > MAX_PART_COUNT);
  }

  /** The inverse of {@link #listOutlines}. */
  public static Schema attachOutlines(Schema schema, List<StoredOutline> outlines) {
    Iterator<StoredOutline> remaining = outlines.iterator();
    return mapDocuments(
        schema, document -> remaining.hasNext() ? remaining.next().attachTo(document) : document);
  }

  private static StoredOutline extractOutline(Document document) {
    if (!(document.fieldTypes() instanceof DocumentOutline outline)) {
      return new StoredOutline("", List.of());
    }
    List<Part> parts = outline.getParts();
    return new StoredOutline(
        outline.getClassName(),
        parts.stream()
            .filter(part -> parts.size() <= MAX_PART_COUNT || part.path().size() <= 1)
            .sorted(PART_ORDER)
            .toList());
  }

  private Document attachTo(Document document) {
    return parts.isEmpty()
        ? document
        : new Document(new DocumentOutline(className, document.fieldTypes(), parts));
  }

  private static Schema mapDocuments(Schema schema, UnaryOperator<Document> mapper) {
    return switch (schema) {
      case Document document -> mapper.apply(document);
      case RecordOf(String name, List<Member> fields) ->
          new RecordOf(name, mapMembers(fields, mapper));
      case UnionOf(String name, List<Member> variants) ->
          new UnionOf(name, mapMembers(variants, mapper));
      case NullableOf(Schema value) -> new NullableOf(mapDocuments(value, mapper));
      case ListOf(Schema element) -> new ListOf(mapDocuments(element, mapper));
      case MapOf(Schema key, Schema value) ->
          new MapOf(mapDocuments(key, mapper), mapDocuments(value, mapper));
      default -> schema;
    };
  }

  private static List<Member> mapMembers(List<Member> members, UnaryOperator<Document> mapper) {
    return members.stream()
        .map(member -> new Member(member.name(), mapDocuments(member.schema(), mapper)))
        .toList();
  }
}
