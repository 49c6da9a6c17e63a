package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Member;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Matches the fields or variants of two versions. A result has each written one's index, or -1. */
final class MemberMatcher {
  private MemberMatcher() {}

  static int[] matchNames(List<Member> written, List<Member> expected) {
    List<String> expectedNames = expected.stream().map(Member::name).toList();
    return written.stream().map(Member::name).mapToInt(expectedNames::indexOf).toArray();
  }

  /** A field that one of {@code laterVersions} renamed is not a new field with its earlier name. */
  static int[] matchFields(
      List<Member> written, List<Member> expected, List<List<Member>> laterVersions) {
    int[] indexes = matchNames(written, expected);
    for (List<Member> version : laterVersions) {
      int[] inVersion = addAliasMatches(matchNames(written, version), written, version, List.of());
      int[] fromVersion = matchNames(version, expected);
      for (int from = 0; from < indexes.length; from++) {
        int to = inVersion[from] < 0 ? -1 : fromVersion[inVersion[from]];
        if (to >= 0
            && Arrays.stream(indexes).noneMatch(index -> index == to)
            && !expected.get(to).name().equals(written.get(from).name())) {
          indexes[from] = to;
        }
      }
    }
    return addAliasMatches(
        indexes, written, expected, laterVersions.stream().flatMap(List::stream).toList());
  }

  /** Completes {@code indexes} by the members that share a name through {@code intermediates}. */
  static int[] addAliasMatches(
      int[] indexes, List<Member> written, List<Member> expected, List<Member> intermediates) {
    var matched = new BitSet();
    Arrays.stream(indexes).filter(index -> index >= 0).forEach(matched::set);
    for (int from = 0; from < indexes.length; from++) {
      Set<String> names =
          indexes[from] < 0 ? followRenames(written.get(from), intermediates) : Set.of();
      for (int to = 0; to < expected.size() && indexes[from] < 0; to++) {
        if (!matched.get(to) && !Collections.disjoint(names, listNames(expected.get(to)))) {
          indexes[from] = to;
          matched.set(to);
        }
      }
    }
    return indexes;
  }

  /** Returns the name and the aliases of {@code member}. */
  static List<String> listNames(Member member) {
    return member.schema() instanceof Schema.Aliased(_, List<String> aliases)
        ? Stream.concat(Stream.of(member.name()), aliases.stream()).toList()
        : List.of(member.name());
  }

  private static Set<String> followRenames(Member member, List<Member> intermediates) {
    var names = new HashSet<>(listNames(member));
    for (Member intermediate : intermediates) {
      if (!Collections.disjoint(names, listNames(intermediate))) {
        names.addAll(listNames(intermediate));
      }
    }
    return names;
  }
}
