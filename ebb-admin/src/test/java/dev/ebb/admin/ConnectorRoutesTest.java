package dev.ebb.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.admin.http.AccessPolicy;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.coordinator.OperatorRequest;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConnectorRoutesTest {
  @Test
  void releasesAConnectorWhoseCommandDiesDuringARenewal() throws IOException {
    var messages = new ArrayList<AdminMessage>();
    var routes =
        new ConnectorRoutes(
            message -> {
              messages.add(message);
              return Response.createJson(Map.of());
            },
            _ -> null,
            new AccessPolicy(NodeCredentials.NONE, List.of()));
    var request =
        new Request(
            "POST",
            URI.create(ConnectorRoutes.ATTACHMENT_PATH + "source"),
            new DefaultHttpHeaders().set("Content-Type", UploadRoutes.CONTENT_TYPE),
            new InetSocketAddress(0),
            new InetSocketAddress(0),
            new ByteArrayInputStream(Codecs.LONG.toByteArray(7L)),
            _ -> !messages.isEmpty(),
            /* isFirstOnConnection= */ true,
            "source");

    routes.createRoutes().stream()
        .filter(route -> route.path().startsWith(ConnectorRoutes.ATTACHMENT_PATH))
        .findAny()
        .orElseThrow()
        .handler()
        .handle(request);

    assertThat(messages)
        .containsExactly(
            new AdminMessage.RenewLease("source", 7),
            new AdminMessage.Submit(
                new OperatorRequest.ChangeConnector("source", new ConnectorChange.Release(7))));
  }
}
