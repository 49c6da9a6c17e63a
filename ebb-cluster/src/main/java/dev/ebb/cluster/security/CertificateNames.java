package dev.ebb.cluster.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The host names and IP addresses for which clients accept a certificate (RFC 9525). */
public record CertificateNames(List<String> names) {
  private static final Set<Integer> DNS_AND_IP_TYPES = Set.of(2, 7);
  private static final Pattern COMMON_NAME = Pattern.compile("(?:^|,)CN=([^,]+)");

  /** Reads the first certificate of a PEM file. Without other names, Java takes its common name. */
  static CertificateNames read(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      Collection<List<?>> entries = certificate.getSubjectAlternativeNames();
      return new CertificateNames(
          entries == null
              ? COMMON_NAME
                  .matcher(certificate.getSubjectX500Principal().getName())
                  .results()
                  .map(match -> match.group(1))
                  .toList()
              : entries.stream()
                  .filter(entry -> DNS_AND_IP_TYPES.contains((Integer) entry.getFirst()))
                  .map(entry -> entry.get(1).toString())
                  .toList());
    } catch (CertificateException e) {
      throw new IOException(file + " has no valid certificate", e);
    }
  }

  public boolean coversHost(String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    if (address != null) {
      return names.stream()
          .anyMatch(
              name -> Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name)));
    }
    String name = host.replaceFirst("\\.$", "");
    String wildcard = name.replaceFirst("^[^.]+(?=\\.)", "*");
    return names.stream()
        .anyMatch(each -> each.equalsIgnoreCase(name) || each.equalsIgnoreCase(wildcard));
  }
}
