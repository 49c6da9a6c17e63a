package dev.ebb.cli.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.NodeId;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Uses the manifests' own template and role. No kubelet runs, so pods are only recorded. */
@EnabledIfEnvironmentVariable(named = "EBB_KUBERNETES_BIN", matches = ".+")
class KubernetesLauncherTest {
  private static KubernetesServer server;
  private static KubernetesLauncher launcher;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = new KubernetesServer(directory);
    server.start();
    Path manifests = Path.of("../deploy/kubernetes.yaml").toAbsolutePath();
    server.runKubectl("apply", "--validate=strict", "--filename=" + manifests);
    launcher = createLauncher("ebb-coordinator");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void startsAndStopsOnePodHoweverOftenItIsAsked() throws Exception {
    launcher.startWorker(new NodeId(4));
    String uid = readPod(4, "{.metadata.uid}");
    launcher.startWorker(new NodeId(4));

    assertThat(readPod(4, "{.metadata.uid} {.spec.hostname} {.spec.containers[0].env[0].value}"))
        .isEqualTo(uid + " ebb-worker-4 4");

    launcher.prepareStop(new NodeId(4)).run();
    launcher.prepareStop(new NodeId(4)).run();
    assertThat(readPod(4, "{.metadata.uid}")).isEmpty();
  }

  @Test
  void delayedStopLeavesALaterWorkerWithTheSameId() throws Exception {
    var node = new NodeId(12);
    launcher.startWorker(node);
    WorkerLauncher.Call delayedStop = launcher.prepareStop(node);
    replaceWorker(node);

    delayedStop.run();

    assertThat(readPod(12, "{.metadata.uid}")).isNotEmpty();
    assertThat(launcher.isStopping(node)).isFalse();
  }

  @Test
  void replacesAPodThatHasFailed() throws Exception {
    launcher.startWorker(new NodeId(5));
    patchPod(5, "{\"status\": {\"phase\": \"Failed\"}}", "status");

    assertThatThrownBy(() -> launcher.startWorker(new NodeId(5))).hasMessageContaining("had ended");
    launcher.startWorker(new NodeId(5));
    assertThat(readPod(5, "{.status.phase}")).isEqualTo("Pending");
  }

  @Test
  void failsWhileThePreviousPodIsTerminating() throws Exception {
    launcher.startWorker(new NodeId(6));
    patchPod(6, "{\"metadata\": {\"finalizers\": [\"example.com/test\"]}}", "");
    launcher.prepareStop(new NodeId(6)).run();

    assertThatThrownBy(() -> launcher.startWorker(new NodeId(6)))
        .hasMessage("pod ebb-worker-6 is still terminating");
  }

  @Test
  void reportsAWorkerAsStoppingUntilItsPodAndClaimAreGone() throws Exception {
    var node = new NodeId(10);
    launcher.startWorker(node);
    patchPod(10, "{\"metadata\": {\"finalizers\": [\"example.com/test\"]}}", "");
    launcher.prepareStop(node).run();
    String removal = "{\"metadata\": {\"finalizers\": null}}";
    server.runKubectl("patch", "pvc/ebb-worker-10-data", "--patch=" + removal);
    assertThat(launcher.isStopping(node)).isTrue();

    patchPod(10, removal, "");

    assertThat(launcher.isStopping(node)).isFalse();
  }

  @Test
  void letsKubectlDrainEvictAWorker(@TempDir Path directory) throws Exception {
    launcher.startWorker(new NodeId(11));
    Path objects =
        Files.writeString(
            directory.resolve("objects.yaml"),
            """
            apiVersion: v1
            kind: Node
            metadata: {name: machine-2}
            ---
            apiVersion: v1
            kind: Binding
            metadata: {name: ebb-worker-11}
            target: {kind: Node, name: machine-2}
            """);
    server.runKubectl("create", "--filename=" + objects);

    assertThat(server.runKubectl("drain", "machine-2", "--dry-run=server"))
        .contains("evicting pod", "ebb-worker-11");
  }

  @Test
  void permitsTheEvictionOfOneWorkerAtATime() throws Exception {
    launcher.startWorker(new NodeId(20));
    launcher.startWorker(new NodeId(21));
    String deletionTimes =
        server.runKubectl(
            "get", "pods", "--no-headers", "--output=custom-columns=:.metadata.deletionTimestamp");
    long workerCount = deletionTimes.lines().filter("<none>"::equals).count();
    String[] query = {"get", "pdb/ebb-worker", "--output=jsonpath={.spec.minAvailable}"};
    assertThat(server.runKubectl(query)).asLong().isEqualTo(workerCount - 1);

    launcher.prepareStop(new NodeId(21)).run();
    assertThat(server.runKubectl(query)).asLong().isEqualTo(workerCount - 2);
  }

  @Test
  void listsNoPodsForARepeatedStartOrStop() throws Exception {
    launcher.startWorker(new NodeId(30));
    long listingCount = countPodListings();

    launcher.startWorker(new NodeId(30));
    launcher.prepareStop(new NodeId(31)).run();

    assertThat(countPodListings()).isPositive().isEqualTo(listingCount);
  }

  private static long countPodListings() throws Exception {
    return server
        .runKubectl("get", "--raw", "/metrics")
        .lines()
        .filter(
            line ->
                line.matches(
                    "apiserver_request_total.*resource=\"pods\",scope=\"namespace\".*verb=\"LIST\".*"))
        .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  @Test
  void reportsAMissingPermission() throws Exception {
    KubernetesLauncher unauthorized = createLauncher("default");

    assertThatThrownBy(() -> unauthorized.startWorker(new NodeId(7)))
        .hasMessageContainingAll("status 403", "podtemplates");
  }

  @Test
  void makesThePodsZoneAndMachineItsFailureDomains(@TempDir Path directory) throws Exception {
    launcher.startWorker(new NodeId(8));
    assertThat(
            readPod(8, "{..args} {..env[?(@.name=='MACHINE_NAME')].valueFrom.fieldRef.fieldPath}"))
        .contains("--kubernetes-node=$(MACHINE_NAME)", "spec.nodeName");
    Path machine = directory.resolve("machine.yaml");
    Files.writeString(machine, "apiVersion: v1\nkind: Node\nmetadata: {name: machine-1}");
    server.runKubectl("create", "--filename=" + machine);
    KubernetesOptions options =
        CommandLine.populateCommand(
            new KubernetesOptions(),
            "--kubernetes-url=" + server.getUrl(),
            "--kubernetes-credentials="
                + server.writeCredentials(readPod(8, "{.spec.serviceAccountName}")),
            "--kubernetes-node=machine-1");
    assertThat(options.fetchMachine()).hasValue(new KubernetesOptions.Machine("/machine-1", false));

    server.runKubectl(
        "label",
        "node/machine-1",
        "topology.kubernetes.io/zone=east",
        "karpenter.sh/capacity-type=spot");
    assertThat(options.fetchMachine())
        .hasValue(new KubernetesOptions.Machine("east/machine-1", true));
  }

  @Test
  void keepsAWorkersVolumeUntilItIsReleased() throws Exception {
    launcher.startWorker(new NodeId(9));
    String claim = "pvc/" + readPod(9, "{..claimName}");
    String uid = server.runKubectl("get", claim, "--output=jsonpath={.metadata.uid}");
    server.runKubectl("delete", "pod/ebb-worker-9");
    launcher.startWorker(new NodeId(9));
    String identity =
        "--output=jsonpath={.metadata.uid}{.metadata.ownerReferences}{.metadata.deletionTimestamp}";
    assertThat(server.runKubectl("get", claim, identity)).isEqualTo(uid);

    launcher.prepareStop(new NodeId(9)).run();
    assertThat(server.runKubectl("get", claim, "--ignore-not-found", identity)).isNotEqualTo(uid);
  }

  private static KubernetesLauncher createLauncher(String serviceAccount) throws Exception {
    var client = new KubernetesClient(server.getUrl(), server.writeCredentials(serviceAccount));
    return new KubernetesLauncher(client, "ebb-worker");
  }

  private static void replaceWorker(NodeId node) throws Exception {
    launcher.prepareStop(node).run();
    server.runKubectl(
        "patch",
        "pvc/ebb-worker-" + node.value() + "-data",
        "--patch={\"metadata\": {\"finalizers\": null}}");
    launcher.startWorker(node);
  }

  private static String readPod(int id, String jsonPath) throws Exception {
    return server.runKubectl(
        "get", "pod/ebb-worker-" + id, "--ignore-not-found", "--output=jsonpath=" + jsonPath);
  }

  private static void patchPod(int id, String patch, String subresource) throws Exception {
    server.runKubectl(
        "patch", "pod/ebb-worker-" + id, "--subresource=" + subresource, "--patch=" + patch);
  }
}
