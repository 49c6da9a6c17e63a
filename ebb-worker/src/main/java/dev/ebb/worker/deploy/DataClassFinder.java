package dev.ebb.worker.deploy;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.ConstantInstruction.LoadConstantInstruction;
import java.lang.reflect.AccessFlag;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Finds the classes of a jar that a state may hold, without loading them: the records and class
 * literals in code that uses Ebb's API, their permitted subclasses, and the types of their fields.
 */
final class DataClassFinder {
  private static final String CLASS_SUFFIX = ".class";
  private static final Pattern TYPE_IN_SIGNATURE = Pattern.compile("L([^;<]+)");
  private static final Pattern ACCESSOR_NAME = Pattern.compile("^(?:get|is|set)(\\p{Lu})(.*)");

  private final ZipFile jar;
  private final ArrayDeque<ClassModel> pendingClasses = new ArrayDeque<>();

  private DataClassFinder(ZipFile jar) {
    this.jar = jar;
  }

  /** Returns the field names of each class, by {@link Class#getName}. */
  static Map<String, Set<String>> findFieldNames(Path jarPath) throws IOException {
    try (var jar = new ZipFile(jarPath.toFile())) {
      return new DataClassFinder(jar).scanJar();
    }
  }

  private Map<String, Set<String>> scanJar() throws IOException {
    for (ZipEntry entry : Collections.list(jar.entries())) {
      if (entry.getName().endsWith(CLASS_SUFFIX)) {
        byte[] bytes = readEntry(entry);
        if (new String(bytes, StandardCharsets.ISO_8859_1).contains("dev/ebb/api/")) {
          addRoots(ClassFile.of().parse(bytes));
        }
      }
    }
    var fieldNamesByClass = new HashMap<String, Set<String>>();
    while (!pendingClasses.isEmpty()) {
      ClassModel type = pendingClasses.remove();
      String className = type.thisClass().asInternalName().replace('/', '.');
      if (!fieldNamesByClass.containsKey(className)) {
        fieldNamesByClass.put(className, listFieldNames(type));
        for (String internalName : listReferencedTypes(type)) {
          findClass(internalName).ifPresent(pendingClasses::add);
        }
      }
    }
    return fieldNamesByClass;
  }

  private void addRoots(ClassModel apiUser) throws IOException {
    var literalIndexes = new HashSet<Integer>();
    apiUser.methods().stream()
        .flatMap(method -> method.code().stream())
        .flatMap(CodeModel::elementStream)
        .forEach(
            element -> {
              if (element instanceof LoadConstantInstruction load) {
                literalIndexes.add(load.constantEntry().index());
              }
            });
    for (PoolEntry entry : apiUser.constantPool()) {
      if (entry instanceof ClassEntry reference) {
        findClass(reference.asInternalName())
            .filter(type -> isRecord(type) || literalIndexes.contains(reference.index()))
            .ifPresent(pendingClasses::add);
      }
    }
  }

  /** Includes the names by which JSON knows a field, since those outlast a rename in Java. */
  private Set<String> listFieldNames(ClassModel type) throws IOException {
    var names = new HashSet<String>();
    listInstanceFields(type).forEach(field -> names.add(field.fieldName().stringValue()));
    Stream.<AttributedElement>concat(listInstanceFields(type), type.methods().stream())
        .flatMap(DataClassFinder::listJsonNames)
        .forEach(names::add);
    if (!isRecord(type)) {
      type.methods().stream()
          .flatMap(method -> ACCESSOR_NAME.matcher(method.methodName().stringValue()).results())
          .forEach(match -> names.add(match.group(1).toLowerCase(Locale.ROOT) + match.group(2)));
    }
    Optional<ClassModel> superclass =
        findClass(type.superclass().map(ClassEntry::asInternalName).orElse(""));
    if (superclass.isPresent()) {
      names.addAll(listFieldNames(superclass.get()));
    }
    return names;
  }

  private static Stream<String> listJsonNames(AttributedElement member) {
    return member.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .filter(annotation -> annotation.classSymbol().displayName().equals("JsonProperty"))
        .flatMap(annotation -> annotation.elements().stream())
        .filter(element -> element.name().equalsString("value"))
        .flatMap(
            element ->
                element.value() instanceof AnnotationValue.OfString name
                    ? Stream.of(name.stringValue())
                    : Stream.empty());
  }

  private static Set<String> listReferencedTypes(ClassModel type) {
    var internalNames = new HashSet<String>();
    listInstanceFields(type)
        .map(
            field ->
                field
                    .findAttribute(Attributes.signature())
                    .map(attribute -> attribute.signature())
                    .orElse(field.fieldType()))
        .flatMap(signature -> TYPE_IN_SIGNATURE.matcher(signature.stringValue()).results())
        .forEach(match -> internalNames.add(match.group(1)));
    Stream.concat(
            type.superclass().stream(),
            type.findAttribute(Attributes.permittedSubclasses()).stream()
                .flatMap(attribute -> attribute.permittedSubclasses().stream()))
        .forEach(reference -> internalNames.add(reference.asInternalName()));
    return internalNames;
  }

  private static Stream<FieldModel> listInstanceFields(ClassModel type) {
    return type.fields().stream().filter(field -> !field.flags().has(AccessFlag.STATIC));
  }

  private static boolean isRecord(ClassModel type) {
    return type.findAttribute(Attributes.record()).isPresent();
  }

  private Optional<ClassModel> findClass(String internalName) throws IOException {
    ZipEntry entry = jar.getEntry(internalName + CLASS_SUFFIX);
    return entry == null ? Optional.empty() : Optional.of(ClassFile.of().parse(readEntry(entry)));
  }

  private byte[] readEntry(ZipEntry entry) throws IOException {
    try (InputStream input = jar.getInputStream(entry)) {
      return input.readAllBytes();
    }
  }
}
