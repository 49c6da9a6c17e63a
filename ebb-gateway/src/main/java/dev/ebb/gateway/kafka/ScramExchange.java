package dev.ebb.gateway.kafka;

import dev.ebb.cluster.security.User;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of one SCRAM exchange (RFC 5802), on Kafka's messages and formulas. Kafka's own
 * server refuses old versions of librdkafka, which repeat their nonce in the final message.
 */
final class ScramExchange {
  private record Challenge(
      ScramUsers.Account account, ClientFirstMessage clientFirst, ServerFirstMessage serverFirst) {}

  private final ScramUsers users;
  private @Nullable Challenge challenge;
  private @Nullable User user;

  ScramExchange(ScramUsers users) {
    this.users = users;
  }

  /** Returns null until the client has proved its token. */
  @Nullable User getUser() {
    return user;
  }

  /** Returns the answer to the client's next message. A failure ends the exchange. */
  byte[] answerMessage(byte[] message) throws SaslException, GeneralSecurityException {
    var formatter = new ScramFormatter(ScramUsers.MECHANISM);
    return challenge == null
        ? createChallenge(formatter, new ClientFirstMessage(message))
        : verifyProof(formatter, challenge, new ClientFinalMessage(message));
  }

  private byte[] createChallenge(ScramFormatter formatter, ClientFirstMessage clientFirst)
      throws SaslException {
    ScramUsers.Account account = users.findAccount(clientFirst.saslName());
    if (account == null || clientFirst.extensions().tokenAuthenticated()) {
      throw new SaslException("the user is unknown");
    }
    ScramCredential credential = account.credential();
    var serverFirst =
        new ServerFirstMessage(
            clientFirst.nonce(),
            formatter.secureRandomString(),
            credential.salt(),
            credential.iterations());
    challenge = new Challenge(account, clientFirst, serverFirst);
    return serverFirst.toBytes();
  }

  private byte[] verifyProof(ScramFormatter formatter, Challenge sent, ClientFinalMessage answer)
      throws SaslException, GeneralSecurityException {
    ScramCredential credential = sent.account().credential();
    ClientFirstMessage clientFirst = sent.clientFirst();
    ServerFirstMessage serverFirst = sent.serverFirst();
    byte[] signature =
        formatter.clientSignature(credential.storedKey(), clientFirst, serverFirst, answer);
    byte[] provedKey = formatter.storedKey(signature, answer.proof());
    var validNonces = List.of(serverFirst.nonce(), clientFirst.nonce() + serverFirst.nonce());
    if (!validNonces.contains(answer.nonce())
        || !MessageDigest.isEqual(provedKey, credential.storedKey())) {
      throw new SaslException("the nonce or the proof is wrong");
    }
    byte[] serverSignature =
        formatter.serverSignature(credential.serverKey(), clientFirst, serverFirst, answer);
    user = sent.account().user();
    return new ServerFinalMessage(null, serverSignature).toBytes();
  }
}
