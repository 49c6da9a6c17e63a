package dev.ebb.runtime.graph;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.net.URL;
import java.net.URLConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Reads the bytecode of loaded classes. */
public final class CodeReader {
  private final Map<Class<?>, Optional<ClassModel>> modelsByClass = new HashMap<>();

  public static boolean usesApi(ClassModel type) {
    for (PoolEntry entry : type.constantPool()) {
      if (entry instanceof Utf8Entry text && text.stringValue().contains("dev/ebb/api/")) {
        return true;
      }
    }
    return false;
  }

  /** Returns nothing unless {@code type} has a class file that {@link #usesApi}. */
  Optional<ClassModel> findApiUser(Class<?> type) {
    return modelsByClass.computeIfAbsent(type, _ -> readModel(type).filter(CodeReader::usesApi));
  }

  private static Optional<ClassModel> readModel(Class<?> type) {
    // Only the JDK's classes are in named modules.
    URL classFile =
        type.getModule().isNamed()
            ? null
            : type.getResource("/" + type.getName().replace('.', '/') + ".class");
    if (classFile == null) {
      return Optional.empty();
    }
    try {
      URLConnection connection = classFile.openConnection();
      // The JVM shares a cached jar, so closing another class loader of it could close this stream.
      connection.setUseCaches(false);
      try (InputStream file = connection.getInputStream()) {
        return Optional.of(ClassFile.of().parse(file.readAllBytes()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + classFile, e);
    }
  }
}
