package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.api.PipelineDefinition;
import dev.ebb.benchmarks.cluster.FreePorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code bin/ebb} in a directory: one local cluster at a time, and commands. */
public final class EbbProcesses {
  static final Duration TIMEOUT = Duration.ofMinutes(3);
  static final Path STORED_DATA =
      Path.of(System.getProperty("ebb.home"), "system-tests/stored-data");
  private static final Path LAUNCHER = Path.of(System.getProperty("ebb.home"), "bin", "ebb");

  private final Path directory;
  private final List<Process> processes = new ArrayList<>();
  private final List<String> variables = new ArrayList<>();
  private List<String> launcher = List.of(LAUNCHER.toString());
  private String bootstrapAddress;
  private String urlOption;
  private int port;

  public EbbProcesses(Path directory) {
    this.directory = directory;
  }

  void setVariable(String name, String value) {
    variables.add(name + "=" + value);
  }

  void setPorts(int kafkaPort, int httpPort) {
    bootstrapAddress = "127.0.0.1:" + kafkaPort;
    urlOption = "--url=http://127.0.0.1:" + httpPort;
  }

  public String getBootstrapAddress() {
    return bootstrapAddress;
  }

  public String getUrlOption() {
    return urlOption;
  }

  public JsonNode fetchStatus() throws IOException {
    URI url = URI.create(urlOption.substring("--url=".length()) + "/status");
    try (InputStream body = url.toURL().openStream()) {
      return JsonMapper.shared().readTree(body);
    }
  }

  String fetchMetrics() throws IOException {
    URI url = URI.create(urlOption.substring("--url=".length()) + "/metrics");
    try (InputStream body = url.toURL().openStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  public void stopProcesses() {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
    StoredPorts.reserveAll(directory);
  }

  /** Sends SIGKILL to all processes, and to the nodes that they have started. */
  void killProcesses() {
    List<ProcessHandle> handles =
        processes.stream()
            .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
            .toList();
    handles.forEach(ProcessHandle::destroyForcibly);
    stopProcesses();
  }

  /** Builds the frozen engine if needed, and skips the test in a checkout without git history. */
  static void requireFrozenEngine() throws Exception {
    Process process =
        new ProcessBuilder(LAUNCHER.toString(), "frozen-engine", "--print-home")
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assumeThat(output).doesNotContain("git fetch --unshallow");
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Selects the command that replaces {@code bin/ebb} from now on. */
  void setLauncher(String... command) {
    launcher = List.of(command);
  }

  /** Selects whether the following commands are those of release 0.5.0. */
  void setFrozenEngine(boolean isUsed) {
    launcher =
        isUsed ? List.of(LAUNCHER.toString(), "frozen-engine") : List.of(LAUNCHER.toString());
  }

  Process getLastProcess() {
    return processes.getLast();
  }

  /** Extracts an archive of {@code system-tests/stored-data} into the directory. */
  void extractArchive(Path archive) throws Exception {
    requireFrozenEngine();
    var tar =
        new ProcessBuilder(
            "tar",
            "--extract",
            "--file=" + STORED_DATA.resolve(archive),
            "--directory=" + directory);
    assertThat(tar.start().waitFor()).isZero();
  }

  /** Waits until each task has a checkpoint of {@code version}. */
  void waitForVersion(int version) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              JsonNode pipeline = fetchStatus().required("pipeline");
              assertThat(pipeline.required("version").asInt())
                  .as("%s", pipeline)
                  .isEqualTo(version);
              assertThat(pipeline.required("outdated_tasks").asInt()).isZero();
            });
  }

  /** Starts {@code ebb local} on free ports, and returns its output once it is ready. */
  public String startCluster(int number, String... pipelineOptions) throws IOException {
    port = FreePorts.findRange(2);
    return replaceCluster(number, pipelineOptions);
  }

  /** Starts {@code ebb local} on the ports of the previous cluster, which must have stopped. */
  public String replaceCluster(int number, String... pipelineOptions) throws IOException {
    Path outputFile = launchCluster(number, pipelineOptions);
    Process process = getLastProcess();
    await()
        .atMost(TIMEOUT)
        .failFast(() -> assertThat(process.isAlive()).as(Files.readString(outputFile)).isTrue())
        .untilAsserted(() -> assertThat(outputFile).content().contains("ready kafka="));
    return Files.readString(outputFile);
  }

  /** Like {@link #replaceCluster}, but returns the file of its output at once. */
  Path launchCluster(int number, String... pipelineOptions) throws IOException {
    setPorts(port, port + 1);
    var arguments =
        new ArrayList<>(
            List.of(
                "local",
                "--data=data-" + number,
                "--workers=2",
                "--memory=64m",
                "--port=" + port,
                "--http-port=" + (port + 1)));
    Collections.addAll(arguments, pipelineOptions);
    return startEbb(arguments);
  }

  /** Writes a jar with {@code definition}, which must need no other class of the tests. */
  public Path writePipelineJar(Class<? extends PipelineDefinition> definition) throws IOException {
    return writeJar(definition, PipelineDefinition.class);
  }

  /** Writes a jar in which {@code definition} provides {@code service}. */
  public <T> Path writeJar(Class<? extends T> definition, Class<T> service) throws IOException {
    Path file = directory.resolve(definition.getSimpleName() + ".jar");
    String classFile = definition.getName().replace('.', '/') + ".class";
    try (var jar = new JarOutputStream(Files.newOutputStream(file));
        InputStream code = definition.getResourceAsStream("/" + classFile)) {
      jar.putNextEntry(new JarEntry(classFile));
      code.transferTo(jar);
      jar.putNextEntry(new JarEntry("META-INF/services/" + service.getName()));
      jar.write(definition.getName().getBytes(StandardCharsets.UTF_8));
    }
    return file;
  }

  /** Returns the value of {@code --coordinators} for a further node. */
  String listCoordinators() throws Exception {
    String status = runEbb("status", "--json", getUrlOption());
    return JsonMapper.shared()
        .readTree(status)
        .path("nodes")
        .valueStream()
        .limit(3)
        .map(node -> node.path("id") + "=" + node.path("address").asString())
        .collect(Collectors.joining(","));
  }

  public String runEbb(String... arguments) throws Exception {
    return runEbb(0, arguments);
  }

  public String runEbb(int expectedExitCode, String... arguments) throws Exception {
    Path outputFile = startEbb(List.of(arguments));
    assertThat(processes.getLast().waitFor(TIMEOUT)).isTrue();
    String output = Files.readString(outputFile);
    assertThat(processes.getLast().exitValue()).as(output).isEqualTo(expectedExitCode);
    return output;
  }

  /** Sends one line with {@code word} for each key, and waits for the acknowledgements. */
  void sendKeyedLines(int keyCount, String word) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", getBootstrapAddress());
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int index = 0; index < keyCount; index++) {
        String key = "key-" + index;
        producer.send(new ProducerRecord<>("lines", key, key + " " + word)).get();
      }
    }
  }

  /** Reads from the offsets of {@code group} to the present ends of the partitions, and commits. */
  public List<String> readLines(String topic, String group, IntPredicate isAssigned) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            bootstrapAddress,
            "group.id",
            group,
            "enable.auto.commit",
            false,
            "auto.offset.reset",
            "earliest");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(
          IntStream.range(0, consumer.partitionsFor(topic).size())
              .filter(isAssigned)
              .mapToObj(partition -> new TopicPartition(topic, partition))
              .toList());
      var lines = new ArrayList<String>();
      consumer
          .endOffsets(consumer.assignment())
          .forEach(
              (partition, endOffset) -> {
                while (consumer.position(partition) < endOffset) {
                  ConsumerRecords<String, String> records = consumer.poll(TIMEOUT);
                  assertThat(records).isNotEmpty();
                  records.forEach(record -> lines.add(record.value()));
                }
              });
      consumer.commitSync();
      return lines;
    }
  }

  /** Like {@link #readLines} for all partitions, until it has read {@code minLineCount} lines. */
  List<String> awaitLines(String topic, String group, int minLineCount) {
    var lines = new ArrayList<String>();
    await(topic)
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              lines.addAll(readLines(topic, group, _ -> true));
              assertThat(lines).hasSizeGreaterThanOrEqualTo(minLineCount);
            });
    return lines;
  }

  /**
   * Returns the logs of all nodes of the cluster that {@code startCluster} has given that number.
   */
  String readLogs(int startNumber) throws IOException {
    var text = new StringBuilder();
    try (Stream<Path> files = Files.list(directory.resolve("data-" + startNumber + "/logs"))) {
      for (Path file : files.toList()) {
        text.append(Files.readString(file));
      }
    }
    return text.toString();
  }

  /** Waits until a node of the cluster with that number has logged {@code text}. */
  void waitForLog(int startNumber, String text) {
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(20))
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(() -> assertThat(readLogs(startNumber)).contains(text));
  }

  /** Returns the file that receives the command's output. */
  Path startEbb(List<String> arguments) throws IOException {
    Path outputFile = Files.createTempFile(directory, "output", ".txt");
    processes.add(
        new ProcessBuilder(
                Stream.of(List.of("env"), variables, launcher, arguments)
                    .flatMap(List::stream)
                    .toList())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start());
    return outputFile;
  }
}
