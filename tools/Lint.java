/**
 * Runs google-java-format and Checkstyle on every Java file of the project. Their Maven plugins run
 * in Maven's own JVM, which may be too old to parse Java 25.
 *
 * <p>Arguments: "check" or "format", the formatter jar, and the project directory.
 */
void main(String[] arguments) throws IOException, InterruptedException {
  String formatterJar = arguments[1];
  Path projectDirectory = Path.of(arguments[2]);
  List<String> sources = listSources(projectDirectory);
  if (arguments[0].equals("format")) {
    runJava(sources, "-jar", formatterJar, "--replace");
  } else {
    runJava(sources, "-jar", formatterJar, "--dry-run", "--set-exit-if-changed");
  }
  runJava(
      sources,
      "-classpath",
      System.getProperty("java.class.path"),
      "com.puppycrawl.tools.checkstyle.Main",
      "-c",
      projectDirectory.resolve("checkstyle.xml").toString());
}

List<String> listSources(Path projectDirectory) throws IOException {
  try (var files = Files.walk(projectDirectory)) {
    return files
        .map(file -> projectDirectory.relativize(file).toString())
        .filter(name -> name.endsWith(".java") && !name.contains("target/"))
        .toList();
  }
}

void runJava(List<String> sources, String... options) throws IOException, InterruptedException {
  var command = new ArrayList<String>();
  command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
  command.addAll(List.of(options));
  command.addAll(sources);
  int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
  if (exitCode != 0) {
    System.exit(exitCode);
  }
}
