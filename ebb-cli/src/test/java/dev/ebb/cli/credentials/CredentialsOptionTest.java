package dev.ebb.cli.credentials;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.system.ConfigurationException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class CredentialsOptionTest {
  private static CredentialsOption option;

  @BeforeAll
  static void createCredentials(@TempDir Path directory) throws Exception {
    for (var file :
        TlsFiles.createSelfSigned(List.of("ebb-1.ebb", "*.ebb.ebb.svc", "127.0.0.1", "::1"))
            .entrySet()) {
      Files.writeString(directory.resolve(file.getKey()), file.getValue());
    }
    Files.writeString(directory.resolve("secret"), Secrets.createSecret());
    Files.writeString(directory.resolve("users"), "");
    option = CommandLine.populateCommand(new CredentialsOption(), "--credentials=" + directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ebb-1.ebb", "EBB-1.ebb.", "ebb-worker-21.ebb.ebb.svc", "127.0.0.1", "::1"})
  void acceptsAHostOfTheCertificate(String host) {
    assertThatNoException().isThrownBy(() -> option.checkAdvertisedHost(host));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ebb-2.ebb", "ebb.ebb.svc", "a.b.ebb.ebb.svc", "127.0.0.2", "localhost"})
  void refusesAnyOther(String host) {
    assertThatThrownBy(() -> option.checkAdvertisedHost(host))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(host);
  }
}
