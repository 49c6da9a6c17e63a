package dev.ebb.cli.topic;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.ReadRoute;
import dev.ebb.cli.client.PageReader;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ebb consume}. */
@Command(name = "consume", description = "Print the records of an output topic as they arrive.")
public final class ConsumeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TOPIC", description = "An output topic.")
  private String topic = "";

  @Option(names = "--from-beginning", description = "Start at the oldest record, not at the end.")
  private boolean isFromBeginning;

  @Option(names = "--exit-at-end", description = "Exit once every partition is read to its end.")
  private boolean exitsAtEnd;

  @Option(names = "--json", description = "Print each record's key, headers and position too.")
  private boolean isJson;

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    // System.out would hide why a write has failed.
    var output = new FileOutputStream(FileDescriptor.out);
    try (var client = new RetryingClient(urlOption.createClient())) {
      var reader = new PageReader(client, topic, isFromBeginning);
      while (true) {
        ReadRoute.ReadResponse page = reader.readPage();
        if (page.skippedDeleted()) {
          System.err.println(
              "ebb: retention deleted records of " + topic + " before they were read");
        }
        if (!tryPrintRecords(page.records(), output) || (exitsAtEnd && page.atEnd())) {
          return 0;
        }
      }
    }
  }

  /** Returns false if the output is a pipe whose reader, such as head, has exited. */
  private boolean tryPrintRecords(List<ReadRoute.RecordView> records, OutputStream output)
      throws IOException {
    try {
      var buffer = new BufferedOutputStream(output, 64 << 10);
      for (ReadRoute.RecordView record : records) {
        printRecord(record, buffer);
      }
      buffer.flush();
      return true;
    } catch (IOException e) {
      if ("Broken pipe".equals(e.getMessage())) {
        return false;
      }
      throw new IOException("cannot write to standard output: " + e.getMessage(), e);
    }
  }

  private void printRecord(ReadRoute.RecordView record, OutputStream output) throws IOException {
    String value = record.value();
    if (isJson) {
      output.write(Json.MAPPER.writeValueAsBytes(record));
    } else if (value != null) {
      output.write(
          record.base64() == null
              ? value.getBytes(StandardCharsets.UTF_8)
              : Base64.getDecoder().decode(value));
    }
    output.write('\n');
  }
}
