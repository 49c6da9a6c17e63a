package dev.ebb.deploy;

import dev.ebb.runtime.schema.ClassCatalog.Shape;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction.LoadConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * Describes the classes of a jar, without loading them. It omits none, since reflection can put any
 * of them into a state.
 */
public final class ClassScanner {
  private static final Pattern TYPE_IN_SIGNATURE = Pattern.compile("L([^;<]+)");
  private static final Pattern ACCESSOR_NAME = Pattern.compile("^(?:get|is|set)(\\p{Lu})(.*)");
  private static final String API_PACKAGE = "dev/ebb/api/";

  private final Map<String, ClassModel> classesByName = new HashMap<>();
  private final Map<String, Shape> shapes = new TreeMap<>();

  private ClassScanner() {}

  /**
   * Returns the shape of each class by {@link Class#getName}, and a shape without fields for each
   * state descriptor that is created from class literals.
   */
  static Map<String, Shape> scanJar(byte[] jar) throws IOException {
    var scanner = new ClassScanner();
    readClasses(jar)
        .forEach(type -> scanner.classesByName.put(getClassName(type.thisClass()), type));
    scanner.classesByName.forEach(scanner::addClass);
    return scanner.shapes;
  }

  public static List<ClassModel> readClasses(byte[] jar) throws IOException {
    var classes = new ArrayList<ClassModel>();
    try (var input = new ZipInputStream(new ByteArrayInputStream(jar))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        if (entry.getName().endsWith(".class") && !entry.getName().startsWith("META-INF/")) {
          classes.add(ClassFile.of().parse(input.readAllBytes()));
        }
      }
    }
    return classes;
  }

  private void addClass(String className, ClassModel type) {
    shapes.put(className, new Shape(List.copyOf(listFieldNames(type)), listUses(type)));
    type.methods().forEach(method -> method.code().ifPresent(this::addDescriptors));
  }

  /** Finds the constants in each expression like {@code new Descriptor<>("name", …)}. */
  private void addDescriptors(CodeModel code) {
    var names = new ArrayList<String>();
    var uses = new TreeMap<String, String>();
    for (CodeElement element : code) {
      if (element instanceof NewObjectInstruction creation && isStateApi(creation.className())) {
        names.clear();
        uses.clear();
      } else if (element instanceof LoadConstantInstruction load) {
        if (load.constantEntry() instanceof StringEntry name) {
          names.add(name.stringValue());
        } else if (load.constantEntry() instanceof ClassEntry literal) {
          uses.put("literal " + uses.size(), getClassName(literal));
        }
      } else if (element instanceof InvokeInstruction call
          && call.name().equalsString("<init>")
          && isStateApi(call.owner())
          && !names.isEmpty()) {
        // Stages may share a state name, which then identifies no class.
        shapes.merge(
            getClassName(call.owner()) + " " + names.getFirst(),
            new Shape(List.of(), new TreeMap<>(uses)),
            (first, second) -> first.equals(second) ? first : new Shape(List.of(), Map.of()));
      }
    }
  }

  /** Includes the names by which JSON knows a field, since those outlast a rename in Java. */
  private Set<String> listFieldNames(ClassModel type) {
    var names = new TreeSet<String>();
    List<FieldModel> fields = type.fields().stream().filter(field -> !isStatic(field)).toList();
    fields.forEach(field -> names.add(field.fieldName().stringValue()));
    Stream.<AttributedElement>concat(fields.stream(), type.methods().stream())
        .flatMap(member -> findAnnotation(member, "JsonProperty"))
        .flatMap(annotation -> findString(annotation, "value").stream())
        .forEach(names::add);
    if (type.findAttribute(Attributes.record()).isEmpty()) {
      type.methods().stream()
          .flatMap(method -> ACCESSOR_NAME.matcher(method.methodName().stringValue()).results())
          .forEach(match -> names.add(match.group(1).toLowerCase(Locale.ROOT) + match.group(2)));
    }
    type.superclass()
        .map(superclass -> classesByName.get(getClassName(superclass)))
        .ifPresent(superclass -> names.addAll(listFieldNames(superclass)));
    return names;
  }

  /** Covers instance fields, constants such as descriptors and formats, and named JSON subtypes. */
  private Map<String, String> listUses(ClassModel type) {
    var uses = new TreeMap<String, String>();
    type.superclass()
        .map(superclass -> classesByName.get(getClassName(superclass)))
        .ifPresent(superclass -> uses.putAll(listUses(superclass)));
    for (FieldModel field : type.fields()) {
      String signature =
          field
              .findAttribute(Attributes.signature())
              .map(attribute -> attribute.signature())
              .orElse(field.fieldType())
              .stringValue();
      if (!isStatic(field) || signature.contains(API_PACKAGE)) {
        addUses(uses, "field " + field.fieldName().stringValue(), signature);
      }
    }
    type.findAttribute(Attributes.permittedSubclasses()).stream()
        .flatMap(attribute -> attribute.permittedSubclasses().stream())
        .flatMap(subclass -> Stream.ofNullable(classesByName.get(getClassName(subclass))))
        .forEach(
            subclass ->
                findAnnotation(subclass, "JsonTypeName")
                    .flatMap(annotation -> findString(annotation, "value").stream())
                    .forEach(name -> uses.put("type " + name, getClassName(subclass.thisClass()))));
    findAnnotation(type, "JsonSubTypes")
        .flatMap(list -> findElement(list, "value", AnnotationValue.OfArray.class).stream())
        .flatMap(array -> array.values().stream())
        .map(value -> ((AnnotationValue.OfAnnotation) value).annotation())
        .forEach(subtype -> addSubtype(uses, subtype));
    return uses;
  }

  private void addSubtype(Map<String, String> uses, Annotation subtype) {
    var subclass = findElement(subtype, "value", AnnotationValue.OfClass.class).orElseThrow();
    findString(subtype, "name")
        .ifPresent(name -> addUses(uses, "subtype " + name, subclass.className().stringValue()));
  }

  private void addUses(Map<String, String> uses, String prefix, String signature) {
    List<String> classNames =
        TYPE_IN_SIGNATURE
            .matcher(signature)
            .results()
            .map(match -> match.group(1).replace('/', '.'))
            .filter(classesByName::containsKey)
            .toList();
    for (int index = 0; index < classNames.size(); index++) {
      uses.put(prefix + " " + index, classNames.get(index));
    }
  }

  private static Stream<Annotation> findAnnotation(AttributedElement owner, String simpleName) {
    return owner.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .filter(annotation -> annotation.classSymbol().displayName().equals(simpleName));
  }

  private static Optional<String> findString(Annotation annotation, String name) {
    return findElement(annotation, name, AnnotationValue.OfString.class)
        .map(AnnotationValue.OfString::stringValue);
  }

  private static <V> Optional<V> findElement(Annotation annotation, String name, Class<V> type) {
    return annotation.elements().stream()
        .filter(element -> element.name().equalsString(name) && type.isInstance(element.value()))
        .map(element -> type.cast(element.value()))
        .findFirst();
  }

  private static boolean isStateApi(ClassEntry type) {
    return type.asInternalName().startsWith(API_PACKAGE + "state/");
  }

  private static boolean isStatic(FieldModel field) {
    return field.flags().has(AccessFlag.STATIC);
  }

  static String getClassName(ClassEntry type) {
    return type.asInternalName().replace('/', '.');
  }
}
