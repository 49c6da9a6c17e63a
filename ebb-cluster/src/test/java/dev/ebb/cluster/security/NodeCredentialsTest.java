package dev.ebb.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeCredentialsTest {
  private static final String TOKEN = Secrets.createSecret();

  @TempDir private Path directory;

  @BeforeEach
  void writeSecret() throws IOException {
    Files.writeString(directory.resolve("secret"), "\uFEFF" + Secrets.createSecret() + "\r\n");
  }

  @Test
  void readsAUsersFileWithAByteOrderMarkCrlfAndBlankLines() throws IOException {
    writeUsers("\uFEFF# name rights token\r\n\r\n  ada\tProduce,consume " + TOKEN + " \r\n");
    assertThat(NodeCredentials.load(directory).getUsers())
        .containsExactly(new User("ada", Set.of(Right.PRODUCE, Right.CONSUME), TOKEN));
  }

  @Test
  void readsTheGrantedGroups() throws IOException {
    var user = new User("ada", Set.of(Right.CONSUME), TOKEN, List.of("billing", "reports-*"));
    writeUsers(user.formatLine());

    assertThat(NodeCredentials.load(directory).getUsers()).containsExactly(user);
  }

  @ParameterizedTest
  @CsvSource({
    "bob TOKEN, not of the form",
    "bob TOKEN produce, a right is not one of",
    "bob produce short, token must be 32 to 256",
    "b:b produce xTOKEN, name must be",
    "bob produce TOKEN, same name or token",
    "ada produce xTOKEN, same name or token"
  })
  void namesTheLineAndTheCauseButNoToken(String line, String expectedCause) throws IOException {
    writeUsers(("ada consume TOKEN\n" + line).replace("TOKEN", TOKEN));
    assertThatThrownBy(() -> NodeCredentials.load(directory))
        .hasMessageContainingAll("line 2", expectedCause)
        .hasMessageNotContaining(TOKEN);
  }

  @Test
  void requiresAuthenticationEvenWithoutUsers() throws IOException {
    writeUsers("");
    assertThat(NodeCredentials.load(directory).isAuthenticationRequired()).isTrue();
  }

  @Test
  void refusesAnIncompleteSetOfTlsFiles() throws IOException {
    writeUsers("");
    Files.writeString(directory.resolve("ca.crt"), "");
    assertThatThrownBy(() -> NodeCredentials.load(directory)).hasMessageContaining("tls.crt");
  }

  private void writeUsers(String text) throws IOException {
    Files.writeString(directory.resolve("users"), text);
  }
}
