package dev.ebb.admin.http;

import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Right;
import dev.ebb.cluster.security.Tls;
import dev.ebb.cluster.security.User;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides which HTTP requests are served. Each check throws an {@link HttpException}. */
public final class AccessPolicy {
  private static final Pattern HOST_HEADER = Pattern.compile("(\\[[^\\]]+]|[^:]+)(?::\\d{1,5})?");
  private static final Pattern ADDRESS_LITERAL =
      Pattern.compile("\\d{1,3}(\\.\\d{1,3}){3}|\\[[0-9a-f:.]+]");
  private static final String BEARER_PREFIX = "Bearer ";
  private static final String BASIC_PREFIX = "Basic ";

  private final NodeCredentials credentials;
  private final Set<String> hostNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** Creates the policy of a server that is known as {@code hostNames}, and as localhost. */
  public AccessPolicy(NodeCredentials credentials, Collection<String> hostNames) {
    this.credentials = credentials;
    this.hostNames.add("localhost");
    this.hostNames.addAll(hostNames);
  }

  public Optional<Tls> getTls() {
    return credentials.getTls();
  }

  /** Refuses what a page of another site can make a browser send, also by DNS rebinding. */
  void checkOrigin(Request request) {
    String host = request.getHeader("Host");
    // A browser always sends a host, and never adds a bearer token by itself.
    if (!host.isEmpty() && !isKnownHost(host) && findBearer(request).isEmpty()) {
      throw createForbidden("the Host header does not name this node; see --http-host");
    }
    String origin = request.getHeader("Origin");
    boolean isSameOrigin =
        List.of("", "http://" + host, "https://" + host).contains(origin)
            && List.of("", "none", "same-origin").contains(request.getHeader("Sec-Fetch-Site"));
    boolean isFollowedLink =
        request.method().equals("GET") && request.getHeader("Sec-Fetch-Dest").equals("document");
    if (!isSameOrigin && !isFollowedLink) {
      throw createForbidden("cross-site requests are refused");
    }
  }

  void checkRights(Request request, List<Right> rights) {
    if (rights.contains(Right.NONE)) {
      return;
    }
    if (!credentials.isAuthenticationRequired()) {
      checkAuthentication(request);
      return;
    }
    User user = authenticateUser(request);
    if (Collections.disjoint(user.rights(), rights)) {
      throw createForbidden("user '" + user.name() + "' lacks the " + rights.getFirst() + " right");
    }
  }

  /** Returns the user of a request that has passed the checks, or nothing without credentials. */
  public Optional<User> findUser(Request request) {
    return credentials.isAuthenticationRequired()
        ? Optional.of(authenticateUser(request))
        : Optional.empty();
  }

  void checkAuthentication(Request request) {
    if (credentials.isAuthenticationRequired()) {
      authenticateUser(request);
    } else if (!credentials.permitsPeer(request.localAddress(), request.remoteAddress())) {
      throw createForbidden(NodeCredentials.PEER_REFUSAL);
    }
  }

  private User authenticateUser(Request request) {
    return findBearer(request)
        .or(() -> findBasicUser(request))
        .orElseThrow(AccessPolicy::createUnauthorized);
  }

  /** Only a name can be rebound to this server, so every address is accepted. */
  private boolean isKnownHost(String hostHeader) {
    Matcher matcher = HOST_HEADER.matcher(hostHeader);
    return matcher.matches()
        && (hostNames.contains(matcher.group(1))
            || ADDRESS_LITERAL.matcher(matcher.group(1)).matches());
  }

  private Optional<User> findBearer(Request request) {
    return readAuthorization(request, BEARER_PREFIX).flatMap(this::findUser);
  }

  /** This is the scheme for which a browser prompts. The password is the token. */
  private Optional<User> findBasicUser(Request request) {
    String[] nameAndToken =
        readAuthorization(request, BASIC_PREFIX)
            .map(AccessPolicy::decodeBase64)
            .orElse("")
            .split(":", 2);
    return nameAndToken.length == 2
        ? findUser(nameAndToken[1]).filter(user -> user.name().equals(nameAndToken[0]))
        : Optional.empty();
  }

  private Optional<User> findUser(String token) {
    return credentials.getUsers().stream().filter(user -> user.hasToken(token)).findFirst();
  }

  private static Optional<String> readAuthorization(Request request, String prefix) {
    String value = request.getHeader("Authorization");
    return value.regionMatches(true, 0, prefix, 0, prefix.length())
        ? Optional.of(value.substring(prefix.length()).strip())
        : Optional.empty();
  }

  private static String decodeBase64(String text) {
    try {
      return new String(Base64.getDecoder().decode(text), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      throw createUnauthorized();
    }
  }

  private static HttpException createUnauthorized() {
    return new HttpException(
        Response.createError(
                HttpURLConnection.HTTP_UNAUTHORIZED,
                "the request has no valid token; give --credentials, or an Authorization header")
            .withHeader("WWW-Authenticate", "Basic realm=\"Ebb\""));
  }

  private static HttpException createForbidden(String message) {
    return new HttpException(HttpURLConnection.HTTP_FORBIDDEN, message);
  }
}
