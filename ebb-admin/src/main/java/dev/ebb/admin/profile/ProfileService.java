package dev.ebb.admin.profile;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/** Profiles the process that runs a node's worker, for one request at a time. */
public final class ProfileService {
  private final EventLoop loop;
  private final Path recordingFile;
  private boolean isRecording;

  private ProfileService(EventLoop loop, Path recordingFile) {
    this.loop = loop;
    this.recordingFile = recordingFile;
  }

  /** {@code loop} must not run user code, which may be what blocks the worker. */
  public static Cancellable listen(EventLoop loop, Network network, Path recordingFile) {
    return network.listen(
        ProfileMessage.PROTOCOL, loop, new ProfileService(loop, recordingFile)::handleRequest);
  }

  private void handleRequest(Connection<ProfileMessage> connection, ProfileMessage message) {
    if (!(message instanceof ProfileMessage.Request(int seconds))
        || seconds > ProfileRoute.MAX_SECONDS) {
      connection.close();
    } else if (isRecording) {
      connection.send(new ProfileMessage.Failure("another profile is in progress"));
    } else {
      isRecording = true;
      Consumer<ProfileMessage> reply =
          answer -> {
            isRecording = false;
            connection.send(answer);
          };
      loop.whenComplete(
          loop.offload(() -> Profiler.recordSamples(Duration.ofSeconds(seconds), recordingFile)),
          samples -> reply.accept(new ProfileMessage.Samples(samples)),
          failure -> reply.accept(new ProfileMessage.Failure(failure.toString())));
    }
  }
}
