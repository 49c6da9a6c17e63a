package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import java.io.IOException;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationElement;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.RecordAttribute;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Makes the jar of a release with the next feature level. There, the records of all messages and
 * versioned objects have one more component, so the wrong level makes each of them unreadable.
 */
final class NextRelease {
  static final int LEVEL = Revision.LATEST.getNumber() + 1;

  private static final String COMPONENT_NAME = "addedComponent";
  private static final List<String> STORED_ROOTS =
      List.of(
          "dev.ebb.backup.BackupIndex",
          "dev.ebb.cluster.metadata.ClusterDescription",
          "dev.ebb.cluster.metadata.ClusterSeed",
          "dev.ebb.cluster.metadata.MetadataDelta",
          "dev.ebb.coordinator.state.ClusterState$Snapshot",
          "dev.ebb.coordinator.timeline.Page",
          "dev.ebb.worker.format.LogRecord",
          "dev.ebb.worker.ownership.BundleEntry",
          "dev.ebb.worker.ownership.Manifest");

  /** Like the runtime's records, these are also stored without a version, so they cannot change. */
  private static final Set<String> FIXED_RECORDS =
      Set.of("TaskId", "ProducerPosition", "RecordFingerprint", "Count", "ObjectRange");

  private NextRelease() {}

  static void createJar(Path releasedJar, Path nextJar) throws Exception {
    Files.copy(releasedJar, nextJar);
    try (var loader = new URLClassLoader(new URL[] {releasedJar.toUri().toURL()}, null);
        FileSystem jar = FileSystems.newFileSystem(nextJar)) {
      var types = new HashSet<Class<?>>();
      for (String name : listRoots(jar)) {
        addReachableTypes(loader.loadClass(name), types);
      }
      for (Class<?> type : types) {
        if (type.isRecord()) {
          Path file = getClassFile(jar, type);
          Files.write(file, addComponent(ClassFile.of().parse(file)));
        }
      }
      Files.copy(
          compileRevision(releasedJar, nextJar.resolveSibling("next-classes")),
          getClassFile(jar, Revision.class),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  /** Returns the names of all messages and versioned objects. */
  static List<String> listRoots(FileSystem jar) throws IOException {
    try (Stream<Path> files = Files.walk(jar.getPath("dev/ebb"))) {
      Stream<String> messages =
          files
              .map(Path::toString)
              .filter(name -> name.endsWith("Message.class"))
              .map(name -> name.replace(".class", "").replace('/', '.'));
      return Stream.concat(messages, STORED_ROOTS.stream()).toList();
    }
  }

  private static void addReachableTypes(Type type, Set<Class<?>> types) {
    if (type instanceof ParameterizedType generic) {
      Arrays.stream(generic.getActualTypeArguments())
          .forEach(each -> addReachableTypes(each, types));
    } else if (type instanceof Class<?> raw
        && raw.getName().startsWith("dev.ebb.")
        && !raw.getName().matches("dev\\.ebb\\.(api|runtime)\\..*")
        && !FIXED_RECORDS.contains(raw.getSimpleName())
        && types.add(raw)) {
      if (raw.isRecord()) {
        Arrays.stream(raw.getRecordComponents())
            .forEach(component -> addReachableTypes(component.getGenericType(), types));
      } else if (raw.isSealed()) {
        Arrays.stream(raw.getPermittedSubclasses()).forEach(each -> addReachableTypes(each, types));
      }
    }
  }

  private static Path getClassFile(FileSystem jar, Class<?> type) {
    return jar.getPath(type.getName().replace('.', '/') + ".class");
  }

  /** The component is a constant, and the earlier canonical constructor stays for its callers. */
  private static byte[] addComponent(ClassModel model) {
    return ClassFile.of()
        .transformClass(
            model,
            (builder, element) -> {
              if (!(element instanceof RecordAttribute attribute)) {
                builder.with(element);
                return;
              }
              var components = new ArrayList<>(attribute.components());
              MethodTypeDesc earlier = describeConstructor(components);
              components.add(describeComponent());
              builder
                  .with(RecordAttribute.of(components))
                  .withMethodBody(
                      COMPONENT_NAME,
                      MethodTypeDesc.of(ConstantDescs.CD_short),
                      ClassFile.ACC_PUBLIC,
                      code -> code.loadConstant(12_345).ireturn())
                  .withMethodBody(
                      ConstantDescs.INIT_NAME,
                      describeConstructor(components),
                      ClassFile.ACC_PUBLIC,
                      code -> callConstructor(code, model.thisClass().asSymbol(), earlier));
            });
  }

  private static MethodTypeDesc describeConstructor(List<RecordComponentInfo> components) {
    return MethodTypeDesc.of(
        ConstantDescs.CD_void,
        components.stream().map(RecordComponentInfo::descriptorSymbol).toList());
  }

  private static RecordComponentInfo describeComponent() {
    AnnotationValue level =
        AnnotationValue.ofEnum(ClassDesc.of(Revision.class.getName()), "V" + LEVEL);
    return RecordComponentInfo.of(
        COMPONENT_NAME,
        ConstantDescs.CD_short,
        RuntimeVisibleAnnotationsAttribute.of(
            Annotation.of(
                ClassDesc.of(Since.class.getName()), AnnotationElement.of("value", level))));
  }

  private static void callConstructor(CodeBuilder code, ClassDesc owner, MethodTypeDesc type) {
    code.aload(0);
    for (int index = 0; index < type.parameterCount(); index++) {
      code.loadLocal(TypeKind.from(type.parameterType(index)), code.parameterSlot(index));
    }
    code.invokespecial(owner, ConstantDescs.INIT_NAME, type).return_();
  }

  private static Path compileRevision(Path releasedJar, Path directory) throws IOException {
    String name = Revision.class.getName().replace('.', '/');
    String latest = Revision.LATEST.name();
    String source =
        Files.readString(
                Path.of(System.getProperty("ebb.home"), "ebb-api/src/main/java", name + ".java"))
            .replaceFirst("(" + latest + "\\(\\d+\\));", "$1, V%1$d(%1$d);".formatted(LEVEL))
            .replace("LATEST = " + latest, "LATEST = V" + LEVEL);
    Path file =
        Files.writeString(Files.createDirectory(directory).resolve("Revision.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-cp",
                    releasedJar.toString(),
                    "-d",
                    directory.toString(),
                    file.toString()))
        .isZero();
    return directory.resolve(name + ".class");
  }
}
