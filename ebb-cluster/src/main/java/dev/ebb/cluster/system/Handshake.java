package dev.ebb.cluster.system;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.security.Tls;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * One end of the exchange in which two nodes prove that they have the same secret.
 *
 * <pre>
 * server: its nonce
 * client: its nonce, its proof, and the greeting
 * server: its proof, or an empty frame if the client's is wrong
 * </pre>
 *
 * A proof is the HMAC of the sender's role, both nonces, the TLS channel binding and the greeting.
 * So it is valid neither on another connection nor in the other direction.
 */
final class Handshake {
  static final int MAX_FRAME_BYTES = 256;

  private static final int NONCE_BYTES = 32;
  private static final int PROOF_BYTES = 32;
  private static final byte CLIENT_ROLE = 1;
  private static final byte SERVER_ROLE = 2;

  private final NodeCredentials credentials;
  private final Channel channel;
  private final byte[] nonce = Secrets.createRandomBytes(NONCE_BYTES);

  /** Null until the client has sent its proof, or the server has verified it. */
  private byte @Nullable [] serverProof;

  Handshake(NodeCredentials credentials, Channel channel) {
    this.credentials = credentials;
    this.channel = channel;
  }

  /** Starts the exchange, as the server. */
  void sendChallenge() {
    sendFrame(nonce);
  }

  /** Returns the client's greeting if its proof is right. Otherwise it tells the client. */
  Optional<String> verifyClient(byte[] frame) {
    int greetingOffset = NONCE_BYTES + PROOF_BYTES;
    if (frame.length > greetingOffset) {
      byte[] clientNonce = Arrays.copyOf(frame, NONCE_BYTES);
      byte[] proof = Arrays.copyOfRange(frame, NONCE_BYTES, greetingOffset);
      byte[] greeting = Arrays.copyOfRange(frame, greetingOffset, frame.length);
      if (MessageDigest.isEqual(computeProof(CLIENT_ROLE, nonce, clientNonce, greeting), proof)) {
        serverProof = computeProof(SERVER_ROLE, nonce, clientNonce, greeting);
        return Optional.of(new String(greeting, StandardCharsets.UTF_8));
      }
    }
    sendFrame(new byte[0]);
    return Optional.empty();
  }

  /** Ends the exchange, as the server. */
  void sendServerProof() {
    sendFrame(Objects.requireNonNull(serverProof));
  }

  /**
   * Handles a frame as the client, and returns whether the server is now authenticated.
   *
   * @throws DecodingException if the server is not a node with the same secret
   */
  boolean handleServerFrame(byte[] frame, String greeting) {
    if (serverProof != null) {
      if (!MessageDigest.isEqual(serverProof, frame)) {
        throw new DecodingException("the peer's --credentials differ from this node's");
      }
      return true;
    }
    if (frame.length != NONCE_BYTES) {
      throw new DecodingException("the peer is not an Ebb node of this version");
    }
    byte[] greetingBytes = greeting.getBytes(StandardCharsets.UTF_8);
    serverProof = computeProof(SERVER_ROLE, frame, nonce, greetingBytes);
    sendFrame(
        ByteBuffer.allocate(NONCE_BYTES + PROOF_BYTES + greetingBytes.length)
            .put(nonce)
            .put(computeProof(CLIENT_ROLE, frame, nonce, greetingBytes))
            .put(greetingBytes)
            .array());
    return false;
  }

  private byte[] computeProof(byte role, byte[] serverNonce, byte[] clientNonce, byte[] greeting) {
    Mac mac = credentials.createMac();
    mac.update(role);
    mac.update(serverNonce);
    mac.update(clientNonce);
    mac.update(Tls.exportChannelBinding(channel));
    return mac.doFinal(greeting);
  }

  private void sendFrame(byte[] content) {
    var _ = channel.writeAndFlush(SocketConnection.createFrame(Bytes.wrap(content)));
  }
}
