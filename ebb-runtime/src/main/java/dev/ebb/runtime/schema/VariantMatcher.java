package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Reference;
import dev.ebb.api.codec.Schema.UnionOf;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Matches the variants of two unions. Subtypes may share a simple name, so a variant is identified
 * by the shortest suffix of its qualified name that is unique in both.
 */
public final class VariantMatcher {
  private VariantMatcher() {}

  /** Returns the index in {@code expected} of each variant of {@code written}, or -1. */
  public static int[] matchVariants(UnionOf written, UnionOf expected) {
    List<List<String>> writtenNames = listQualifiedNames(written);
    List<List<String>> expectedNames = listQualifiedNames(expected);
    return writtenNames.stream()
        .mapToInt(name -> findMatch(name, writtenNames, expectedNames))
        .toArray();
  }

  private static int findMatch(
      List<String> name, List<List<String>> writtenNames, List<List<String>> expectedNames) {
    for (int length = 1; length <= name.size(); length++) {
      List<String> prefix = name.subList(0, length);
      int[] candidates = findIndexes(prefix, expectedNames);
      if (candidates.length == 1 && findIndexes(prefix, writtenNames).length == 1) {
        return candidates[0];
      }
    }
    return expectedNames.indexOf(name);
  }

  private static int[] findIndexes(List<String> prefix, List<List<String>> names) {
    return IntStream.range(0, names.size())
        .filter(
            index ->
                names.get(index).size() >= prefix.size()
                    && names.get(index).subList(0, prefix.size()).equals(prefix))
        .toArray();
  }

  /** Returns the segments of each variant's name, from the simple name outward. */
  private static List<List<String>> listQualifiedNames(UnionOf union) {
    return union.variants().stream().map(VariantMatcher::splitQualifiedName).toList();
  }

  private static List<String> splitQualifiedName(Member variant) {
    String typeName =
        switch (Schemas.removeAnnotations(variant.schema())) {
          case Schema.ObjectOf(_, RecordOf record) -> record.typeName();
          case RecordOf record -> record.typeName();
          case UnionOf union -> union.typeName();
          case Reference reference -> reference.typeName();
          default -> "";
        };
    int qualifierLength = Math.max(0, typeName.length() - variant.name().length());
    return Stream.concat(
            Stream.of(variant.name()),
            List.of(typeName.substring(0, qualifierLength).split("[.$]")).reversed().stream())
        .toList();
  }
}
