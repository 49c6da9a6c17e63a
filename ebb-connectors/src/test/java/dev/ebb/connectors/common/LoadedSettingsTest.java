package dev.ebb.connectors.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ConnectorReport.Severity;
import dev.ebb.deploy.ContentStore;
import dev.ebb.state.objects.DirectoryObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadedSettingsTest {
  private LoadedSettings settings;

  @BeforeEach
  void loadSettings(@TempDir Path directory) throws IOException {
    settings = new LoadedSettings(ConnectorDefinition.Settings.NONE, null, directory);
  }

  @AfterEach
  void closeSettings() throws IOException {
    settings.close();
  }

  @Test
  void turnsAPluginsErrorIntoAFailureOfItsConnector() {
    assertThat(
            findProblem(
                () -> {
                  throw new NoClassDefFoundError("PagerClient");
                }))
        .isEqualTo(new Problem(Severity.FAILED, "java.lang.NoClassDefFoundError: PagerClient"));
  }

  @Test
  void keepsAnOutageApartFromARefusal() {
    assertThat(
            List.of(new TimeoutException("silent"), new UnknownTopicOrPartitionException("absent")))
        .map(
            cause ->
                catchThrowable(
                    () ->
                        settings.callWithPlugins(
                            () -> {
                              throw new IOException("cannot describe the topic", cause);
                            })))
        .map(ConnectorException::isOutage)
        .containsExactly(true, false);
  }

  @ParameterizedTest
  @CsvSource({
    "No resolvable bootstrap urls given in bootstrap.servers, true",
    "Unknown host in bootstrap.servers: kafka:9092, true",
    "Invalid url in bootstrap.servers: kafka, false"
  })
  void countsAnUnresolvedBrokerAsAnOutage(String message, boolean isOutage) {
    var failure = new KafkaException("Failed to create a client", new ConfigException(message));

    assertThat(ConnectorException.isOutage(failure)).isEqualTo(isOutage);
  }

  @Test
  void retriesAPluginThatTheStoreDoesNotReturn(@TempDir Path directory) throws IOException {
    var withPlugin = new ConnectorDefinition.Settings(Map.of(), Map.of(), List.of("hash"));
    var content = new ContentStore(new DirectoryObjectStore(directory));

    Throwable failure = catchThrowable(() -> new LoadedSettings(withPlugin, content, directory));

    assertThat(ConnectorException.toProblem(failure, Severity.FAILED).severity())
        .isEqualTo(Severity.RETRYING);
  }

  @Test
  void namesAnExceptionWhoseMessageFails() {
    var failure =
        new IOException() {
          @Override
          public String getMessage() {
            throw new NoClassDefFoundError("MessageBundle");
          }
        };

    assertThat(
            findProblem(
                () -> {
                  throw failure;
                }))
        .isEqualTo(new Problem(Severity.RETRYING, failure.getClass().getName()));
  }

  @Test
  void reportsTheFailureOfAThreadThatAPluginHasCreated() throws Exception {
    Thread thread = settings.callWithPlugins(() -> new Thread("flusher"));
    ((Thread.UncaughtExceptionHandler) thread.getContextClassLoader())
        .uncaughtException(thread, new IllegalStateException("closed"));

    assertThat(settings.getThreadProblem())
        .isEqualTo(new Problem(Severity.FAILED, "its thread 'flusher' has failed: closed"));
  }

  private Problem findProblem(Callable<Void> work) {
    Throwable thrown = catchThrowable(() -> settings.callWithPlugins(work));
    assertThat(thrown instanceof Exception).isTrue();
    return ConnectorException.toProblem(thrown, Severity.RETRYING);
  }
}
