package dev.ebb.cluster.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLKeyException;

/** A node's TLS settings, for all of its ports. */
public final class Tls {
  public static final String KEY_FILE = "tls.key";
  public static final String CERTIFICATE_FILE = "tls.crt";
  public static final String AUTHORITY_FILE = "ca.crt";

  private static final String PROTOCOL = "TLSv1.3";

  private final JdkSslContext serverContext;
  private final JdkSslContext clientContext;
  private final CertificateNames names;

  private Tls(JdkSslContext serverContext, JdkSslContext clientContext, CertificateNames names) {
    this.names = names;
    this.serverContext = serverContext;
    this.clientContext = clientContext;
  }

  /** One file is enough, so that a missing one is an error and does not turn TLS off. */
  static boolean isConfigured(Path directory) {
    return Stream.of(KEY_FILE, CERTIFICATE_FILE, AUTHORITY_FILE)
        .anyMatch(name -> !Files.notExists(directory.resolve(name)));
  }

  static Tls load(Path directory) throws IOException {
    var server =
        SslContextBuilder.forServer(
            directory.resolve(CERTIFICATE_FILE).toFile(), directory.resolve(KEY_FILE).toFile());
    // Between nodes, the secret identifies the peer, so the certificate need not name its host.
    var client =
        createClientBuilder(directory.resolve(AUTHORITY_FILE))
            .endpointIdentificationAlgorithm(null);
    return new Tls(
        buildContext(server),
        buildContext(client),
        CertificateNames.read(directory.resolve(CERTIFICATE_FILE)));
  }

  /** Returns the context of a client that trusts only the authority in {@code directory}. */
  public static SSLContext loadClientContext(Path directory) throws SSLException {
    return loadTrustingContext(directory.resolve(AUTHORITY_FILE));
  }

  /** Returns the context of a client that trusts only the PEM certificates in {@code file}. */
  public static SSLContext loadTrustingContext(Path file) throws SSLException {
    return buildContext(createClientBuilder(file)).context();
  }

  /**
   * Returns a value that only the two ends of the TLS session of {@code channel} share (RFC 9266),
   * or no bytes without TLS.
   */
  public static byte[] exportChannelBinding(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    if (handler == null) {
      return new byte[0];
    }
    try {
      return ((ExtendedSSLSession) handler.engine().getSession())
          .exportKeyingMaterialData("EXPORTER-Channel-Binding", new byte[0], 32);
    } catch (SSLKeyException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public CertificateNames getCertificateNames() {
    return names;
  }

  public void addServerHandler(Channel channel) {
    channel.pipeline().addFirst(serverContext.newHandler(channel.alloc()));
  }

  /** Encrypts a connection to another node. */
  public void addClientHandler(Channel channel) {
    channel.pipeline().addFirst(clientContext.newHandler(channel.alloc()));
  }

  private static SslContextBuilder createClientBuilder(Path authorityFile) {
    return SslContextBuilder.forClient().trustManager(authorityFile.toFile());
  }

  private static JdkSslContext buildContext(SslContextBuilder builder) throws SSLException {
    return (JdkSslContext) builder.sslProvider(SslProvider.JDK).protocols(PROTOCOL).build();
  }
}
