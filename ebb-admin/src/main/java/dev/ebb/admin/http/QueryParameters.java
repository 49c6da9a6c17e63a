package dev.ebb.admin.http;

import java.net.HttpURLConnection;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The parameters in a request's URL. */
public final class QueryParameters {
  private final Map<String, String> values = new HashMap<>();

  /** Refuses other names than {@code knownNames}, since a misspelled one would go unnoticed. */
  public QueryParameters(Request request, Set<String> knownNames) {
    String query = Objects.requireNonNullElse(request.uri().getRawQuery(), "");
    for (String parameter : query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      if (parts.length != 2 || !knownNames.contains(parts[0])) {
        throw new HttpException(
            HttpURLConnection.HTTP_BAD_REQUEST,
            "the query parameter '"
                + parameter
                + "' is not NAME=VALUE with a name of "
                + new TreeSet<>(knownNames));
      }
      values.put(parts[0], URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
    }
  }

  public @Nullable String find(String name) {
    return values.get(name);
  }

  public String getRequired(String name) {
    String value = values.get(name);
    if (value == null) {
      throw new HttpException(
          HttpURLConnection.HTTP_BAD_REQUEST, "the query parameter '" + name + "' is missing");
    }
    return value;
  }

  public long getNumber(String name, long maxValue) {
    String value = getRequired(name);
    if (!value.matches("\\d{1,18}") || Long.parseLong(value) > maxValue) {
      throw new HttpException(
          HttpURLConnection.HTTP_BAD_REQUEST,
          name + " must be a number from 0 to " + maxValue + ", but is '" + value + "'");
    }
    return Long.parseLong(value);
  }
}
