package dev.ebb.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Secrets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandshakeTest {
  private static final String GREETING = "ebb/3 echo/1";

  @TempDir private Path directory;

  private final EmbeddedChannel clientChannel = new EmbeddedChannel();
  private final EmbeddedChannel serverChannel = new EmbeddedChannel();
  private NodeCredentials credentials;
  private Handshake client;
  private Handshake server;

  /** Runs the client's side of the handshake on {@code socket}. */
  static boolean authenticate(Socket socket, NodeCredentials credentials, String greeting)
      throws IOException {
    var channel = new EmbeddedChannel();
    var handshake = new Handshake(credentials, channel);
    var input = new DataInputStream(socket.getInputStream());
    handshake.handleServerFrame(input.readNBytes(input.readInt()), greeting);
    socket.getOutputStream().write(ByteBufUtil.getBytes(channel.readOutbound()));
    return handshake.handleServerFrame(input.readNBytes(input.readInt()), greeting);
  }

  @BeforeEach
  void createBothEnds() throws IOException {
    Files.writeString(directory.resolve("secret"), Secrets.createSecret());
    Files.writeString(directory.resolve("users"), "");
    credentials = NodeCredentials.load(directory);
    client = new Handshake(credentials, clientChannel);
    server = new Handshake(credentials, serverChannel);
  }

  @Test
  void authenticatesBothEnds() {
    assertThat(server.verifyClient(answerChallenge(client))).contains(GREETING);
    server.sendServerProof();
    assertThat(client.handleServerFrame(readFrame(serverChannel), GREETING)).isTrue();
  }

  @Test
  void refusesAnotherSecretAndTellsTheClient() {
    var unauthenticatedPeer = new Handshake(NodeCredentials.NONE, clientChannel);
    assertThat(server.verifyClient(answerChallenge(unauthenticatedPeer))).isEmpty();
    assertThatThrownBy(
            () -> unauthenticatedPeer.handleServerFrame(readFrame(serverChannel), GREETING))
        .hasMessageContaining("--credentials differ");
  }

  @Test
  void refusesAProofFromAnotherConnection() {
    byte[] answer = answerChallenge(client);
    assertThat(new Handshake(credentials, serverChannel).verifyClient(answer)).isEmpty();
  }

  @Test
  void refusesAChangedGreeting() {
    byte[] answer = answerChallenge(client);
    answer[answer.length - 1]++;
    assertThat(server.verifyClient(answer)).isEmpty();
  }

  @Test
  void refusesAServerThatReturnsTheProofOfTheClient() {
    byte[] clientProof = Arrays.copyOfRange(answerChallenge(client), 32, 64);
    assertThatThrownBy(() -> client.handleServerFrame(clientProof, GREETING))
        .isInstanceOf(DecodingException.class);
  }

  private byte[] answerChallenge(Handshake answeringClient) {
    server.sendChallenge();
    assertThat(answeringClient.handleServerFrame(readFrame(serverChannel), GREETING)).isFalse();
    return readFrame(clientChannel);
  }

  private static byte[] readFrame(EmbeddedChannel channel) {
    ByteBuf frame = channel.readOutbound();
    byte[] content = ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES));
    frame.release();
    return content;
  }
}
