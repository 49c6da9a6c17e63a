package dev.ebb.deploy;

import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.schema.Change;
import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.reflect.AccessFlag;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the classes whose change gives a key with an untyped part other bytes. Those bytes name the
 * class and its fields, and no schema says which classes occur.
 */
final class UntypedKeyComparison {
  private static final int MAX_NAMED_CLASSES = 10;

  private final Map<String, ClassModel> classesByName = new TreeMap<>();

  private UntypedKeyComparison(byte[] jar) throws IOException {
    ClassScanner.readClasses(jar).forEach(type -> classesByName.put(getClassName(type), type));
  }

  /** Returns the keys of the stages, maps and blobs of {@code layout}. */
  static List<Schema> listKeySchemas(Layout layout) {
    return layout.stages().stream()
        .flatMap(
            stage ->
                Stream.concat(
                    Stream.ofNullable(stage.key()),
                    stage.states().stream().flatMap(state -> Stream.ofNullable(state.key()))))
        .toList();
  }

  static List<Change> listChanges(List<Schema> keys, byte[] previousJar, byte[] nextJar)
      throws IOException {
    List<Schema> parts = keys.stream().flatMap(Schema::streamParts).toList();
    boolean hasUntypedPart = parts.stream().anyMatch(Schema.Dynamic.class::isInstance);
    Set<String> declaredClasses =
        parts.stream()
            .filter(Schema.RecordOf.class::isInstance)
            .map(part -> ((Schema.RecordOf) part).typeName().split("<", 2)[0])
            .collect(Collectors.toSet());
    var previous = new UntypedKeyComparison(previousJar);
    var next = new UntypedKeyComparison(nextJar);
    Collection<ClassModel> classes = previous.classesByName.values();
    // An undeclared subclass is untyped too, and so are its fields.
    List<ClassModel> subclasses =
        classes.stream().filter(type -> previous.extendsAny(type, declaredClasses)).toList();
    List<String> changedNames =
        classes.stream()
            .filter(
                type ->
                    subclasses.contains(type)
                        || ((hasUntypedPart || !subclasses.isEmpty())
                            && previous.definesEquality(type)))
            .filter(type -> !next.keepsEncoding(type, previous))
            .map(UntypedKeyComparison::getClassName)
            .limit(MAX_NAMED_CLASSES)
            .toList();
    return changedNames.isEmpty()
        ? List.of()
        : List.of(
            new Change(
                Change.Severity.REKEYING,
                ("a key has an untyped part, and loses its state if that holds one of the renamed"
                        + " or changed classes, such as %s")
                    .formatted(String.join(", ", changedNames))));
  }

  private boolean extendsAny(ClassModel type, Set<String> classNames) {
    return streamLineage(type).skip(1).anyMatch(base -> classNames.contains(getClassName(base)));
  }

  private boolean definesEquality(ClassModel type) {
    return type.flags().has(AccessFlag.ENUM)
        || streamLineage(type)
            .flatMap(each -> each.methods().stream())
            .anyMatch(method -> method.methodName().equalsString("equals"));
  }

  private boolean keepsEncoding(ClassModel earlier, UntypedKeyComparison previous) {
    ClassModel later = classesByName.get(getClassName(earlier));
    if (later == null) {
      return false;
    }
    return earlier.flags().has(AccessFlag.ENUM)
        ? listConstants(later).containsAll(listConstants(earlier))
        : listFields(later).equals(previous.listFields(earlier));
  }

  private static Set<String> listConstants(ClassModel type) {
    return type.fields().stream()
        .filter(field -> field.flags().has(AccessFlag.ENUM))
        .map(field -> field.fieldName().stringValue())
        .collect(Collectors.toSet());
  }

  private List<String> listFields(ClassModel type) {
    return streamLineage(type)
        .flatMap(each -> each.fields().stream())
        .filter(field -> !field.flags().has(AccessFlag.STATIC))
        .filter(field -> !field.flags().has(AccessFlag.TRANSIENT))
        .map(UntypedKeyComparison::describeField)
        .toList();
  }

  private static String describeField(FieldModel field) {
    return field.fieldName().stringValue()
        + ':'
        + field
            .findAttribute(Attributes.signature())
            .map(attribute -> attribute.signature())
            .orElse(field.fieldType())
            .stringValue();
  }

  /** Returns {@code type}, and then its superclasses within the jar. */
  @SuppressWarnings("NullAway") // The null ends the stream.
  private Stream<ClassModel> streamLineage(ClassModel type) {
    return Stream.iterate(
        type,
        Objects::nonNull,
        each ->
            each.superclass()
                .map(base -> classesByName.get(ClassScanner.getClassName(base)))
                .orElse(null));
  }

  private static String getClassName(ClassModel type) {
    return ClassScanner.getClassName(type.thisClass());
  }
}
