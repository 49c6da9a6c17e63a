package dev.ebb.deploy;

import dev.ebb.api.Pipeline;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.function.UnaryOperator;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipFile;

/** Loads a pipeline's jar, and passes each class file through a function. */
class RewritingClassLoader extends URLClassLoader {
  private final JarFile jar;
  private final UnaryOperator<byte[]> rewriter;

  RewritingClassLoader(Path path, UnaryOperator<byte[]> rewriter) throws IOException {
    super(path.toString(), new URL[] {path.toUri().toURL()}, Pipeline.class.getClassLoader());
    this.rewriter = rewriter;
    jar = new JarFile(path.toFile(), /* verify= */ false, ZipFile.OPEN_READ, Runtime.version());
  }

  @Override
  public void close() throws IOException {
    try (jar) {
      super.close();
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    URL location = getURLs()[0];
    try {
      JarEntry entry = jar.getJarEntry(name.replace('.', '/') + ".class");
      if (entry == null) {
        return super.findClass(name);
      }
      String packageName = name.substring(0, Math.max(0, name.lastIndexOf('.')));
      Manifest manifest = jar.getManifest();
      if (manifest != null && getDefinedPackage(packageName) == null) {
        definePackage(packageName, manifest, location);
      }
      try (InputStream input = jar.getInputStream(entry)) {
        byte[] code = rewriter.apply(input.readAllBytes());
        return defineClass(name, code, 0, code.length, new CodeSource(location, new CodeSigner[0]));
      }
    } catch (IOException | IllegalStateException e) { // The latter follows close.
      throw new ClassNotFoundException(name, e);
    }
  }
}
