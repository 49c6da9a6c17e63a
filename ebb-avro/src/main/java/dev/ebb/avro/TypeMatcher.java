package dev.ebb.avro;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Decides which part of a reader's schema has the meaning of a part of a writer's. */
final class TypeMatcher {
  private static final Set<Schema.Type> NAMED_TYPES =
      Set.of(Schema.Type.RECORD, Schema.Type.ENUM, Schema.Type.FIXED);

  private TypeMatcher() {}

  /**
   * Returns the logical type with its unit or scale, also one that Avro does not know. Neither a
   * topic's value nor a stored one is read under another such name.
   */
  static @Nullable String findLogicalName(Schema schema) {
    String name = schema.getProp(LogicalType.LOGICAL_TYPE_PROP);
    return "decimal".equals(name)
        ? name + "-" + Objects.requireNonNullElse(schema.getObjectProp("scale"), 0)
        : name;
  }

  /**
   * Returns {@code reader} or the one of its branches that reads {@code writer}, which is no union.
   *
   * @param writerBranches the union that has {@code writer}, whose types must stay distinct
   */
  static Optional<Schema> findTarget(Schema writer, List<Schema> writerBranches, Schema reader) {
    List<Schema> branches = reader.isUnion() ? reader.getTypes() : List.of(reader);
    Stream<Predicate<Schema>> conditions =
        Stream.of(
            branch -> hasSameType(writer, branch),
            branch ->
                isRenamed(writer, branch)
                    && writerBranches.stream().noneMatch(other -> hasSameType(other, branch)),
            branch -> isWidened(writer.getType(), branch.getType()),
            branch -> isPromoted(writer.getType(), branch.getType()));
    return conditions
        .flatMap(condition -> branches.stream().filter(condition))
        .findFirst()
        .filter(branch -> branch.getType() != Schema.Type.FIXED || hasSameSize(writer, branch))
        .filter(branch -> hasSameMeaning(writer, branch));
  }

  /** Returns the index of each written field in {@code reader}, or -1. */
  static int[] matchFields(Schema writer, Schema reader) {
    int[] indexes =
        writer.getFields().stream()
            .map(field -> findField(field.name(), writer, reader))
            .mapToInt(field -> field == null ? -1 : field.pos())
            .toArray();
    var matched = new BitSet();
    Arrays.stream(indexes).filter(index -> index >= 0).forEach(matched::set);
    for (Schema.Field written : writer.getFields()) {
      for (Schema.Field expected : reader.getFields()) {
        if (indexes[written.pos()] < 0
            && !matched.get(expected.pos())
            && !Collections.disjoint(listNames(written), listNames(expected))) {
          indexes[written.pos()] = expected.pos();
          matched.set(expected.pos());
        }
      }
    }
    return indexes;
  }

  /** As in Avro, an alias takes a field whose name the reader has given to another one. */
  private static Schema.@Nullable Field findField(String name, Schema writer, Schema reader) {
    return reader.getFields().stream()
        .filter(field -> field.aliases().contains(name) && writer.getField(field.name()) == null)
        .findFirst()
        .filter(_ -> reader.getField(name) != null)
        .orElse(reader.getField(name));
  }

  static String describeType(Schema schema) {
    if (schema.isUnion()) {
      return schema.getTypes().stream().map(TypeMatcher::describeType).toList().toString();
    }
    String size =
        schema.getType() == Schema.Type.FIXED ? " of " + schema.getFixedSize() + " bytes" : "";
    String logicalName = findLogicalName(schema);
    return schema.getFullName() + size + (logicalName == null ? "" : " (" + logicalName + ")");
  }

  private static boolean hasSameType(Schema writer, Schema reader) {
    return writer.getType() == reader.getType()
        && writer.getFullName().equals(reader.getFullName());
  }

  private static boolean hasSameSize(Schema writer, Schema reader) {
    return writer.getFixedSize() == reader.getFixedSize();
  }

  /**
   * A schema without a logical type leaves the unit to the other one. Bytes without a scale are no
   * decimal, however, and a decimal is no text.
   */
  private static boolean hasSameMeaning(Schema writer, Schema reader) {
    String written = findValidLogicalName(writer);
    String expected = findValidLogicalName(reader);
    if (expected == null) {
      return written == null
          || !written.contains("decimal")
          || reader.getType() != Schema.Type.STRING;
    }
    return written == null ? !expected.contains("decimal") : written.equals(expected);
  }

  /** Avro ignores a decimal's annotation on any other type than bytes. */
  private static @Nullable String findValidLogicalName(Schema schema) {
    String name = findLogicalName(schema);
    boolean hasBytes =
        schema.getType() == Schema.Type.BYTES || schema.getType() == Schema.Type.FIXED;
    return name != null && name.contains("decimal") && !hasBytes ? null : name;
  }

  private static boolean isRenamed(Schema writer, Schema reader) {
    return writer.getType() == reader.getType()
        && NAMED_TYPES.contains(writer.getType())
        && !Collections.disjoint(listSimpleNames(writer), listSimpleNames(reader));
  }

  /** Every value fits. */
  private static boolean isWidened(Schema.Type writer, Schema.Type reader) {
    return switch (writer) {
      case INT -> reader == Schema.Type.LONG || reader == Schema.Type.DOUBLE;
      case FLOAT -> reader == Schema.Type.DOUBLE;
      case STRING -> reader == Schema.Type.BYTES;
      default -> false;
    };
  }

  /** Some values fit. */
  private static boolean isPromoted(Schema.Type writer, Schema.Type reader) {
    return switch (writer) {
      case INT, LONG -> reader == Schema.Type.FLOAT || reader == Schema.Type.DOUBLE;
      case BYTES -> reader == Schema.Type.STRING;
      default -> false;
    };
  }

  private static Set<String> listSimpleNames(Schema schema) {
    return Stream.concat(Stream.of(schema.getName()), schema.getAliases().stream())
        .map(name -> name.substring(name.lastIndexOf('.') + 1))
        .collect(Collectors.toSet());
  }

  private static List<String> listNames(Schema.Field field) {
    return Stream.concat(Stream.of(field.name()), field.aliases().stream()).toList();
  }
}
