package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.schema.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of a field's type after which its bytes convert, but its values may not fit. */
class FieldTypeDeployTest {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.ListState;
      import java.math.BigDecimal;
      import java.util.*;

      public class Definition implements PipelineDefinition {
        enum Color { RED }
        record Point(int x, int y) {}
        record Column(int x) {}
        sealed interface Line {}
        record Row(int x) implements Line {}
        static class Tags extends HashSet<String> {}
        record Item(%s field) {}
        static final Codec<Item> CODEC = Codecs.%s(Item.class);
        static final ListState.Descriptor<Item> ITEMS = new ListState.Descriptor<>("items", CODEC);

        public String getName() { return "test"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("in").map("parse", _ -> new Item(null), CODEC)
              .keyBy(_ -> "key", KeyType.STRING)
              .<Long>process("count", (_, context) -> context.getState(ITEMS).clear(), Codecs.LONG);
        }
      }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ofRecord | List<String>             | Set<String>             | LOSSY
          ofRecord | int[]                    | Set<Integer>            | LOSSY
          ofRecord | List<List<Color>>        | List<EnumSet<Color>>    | LOSSY
          ofFields | List<String>             | Tags                    | LOSSY
          ofFields | Set<BigDecimal>          | TreeSet<BigDecimal>     | LOSSY
          ofFields | Set<Point>               | SortedSet<Point>        | LOSSY
          ofFields | Map<BigDecimal, Long>    | TreeMap<BigDecimal, Long> | LOSSY
          ofFields | Set<Point>               | Set<Column>             | LOSSY
          ofRecord | Column                   | Line                    | LOSSY
          ofRecord | Row                      | Line                    | COMPATIBLE
          ofRecord | List<String>             | Deque<String>           | COMPATIBLE
          ofFields | Set<String>              | TreeSet<String>         | COMPATIBLE
          ofFields | String                   | Number                  | INCOMPATIBLE
          ofFields | List<Long>               | List<CharSequence>      | INCOMPATIBLE
          ofFields | Map.Entry<Long, Integer> | Map.Entry<Long, Long>   | INCOMPATIBLE
          ofRecord | Object                   | Number                  | LOSSY
          ofFields | String                   | CharSequence            | COMPATIBLE
          ofFields | Map.Entry<Long, Integer> | Map.Entry<Long, Number> | COMPATIBLE
          ofFields | Number                   | Object                  | COMPATIBLE
          """)
  void reportsChangeForStateAndHandoff(
      String factory, String before, String after, Change.Severity expected) throws IOException {
    PipelineSource.Draft first = createSource(before, factory).draftFirstVersion(ShardCounts.of(2));
    var contents = new HashMap<String, byte[]>();
    first.contents().forEach(content -> contents.put(ContentStore.computeHash(content), content));

    PipelineSource.Draft next =
        createSource(after, factory).draftNextVersion(first.deployment(), contents::get);

    for (String subject : new String[] {"list state 'items'", "the handoff"}) {
      assertThat(
              next.changes().stream()
                  .filter(change -> change.description().startsWith(subject))
                  .map(Change::severity)
                  .max(Comparator.naturalOrder())
                  .orElse(Change.Severity.COMPATIBLE))
          .as("%s in %s", subject, next.changes())
          .isEqualTo(expected);
    }
  }

  private PipelineSource createSource(String fieldType, String factory) throws IOException {
    Path jar = TestJars.compileJar(directory, SOURCE.formatted(fieldType, factory));
    return new PipelineSource(jar, "test", Map.of(), /* isChainingEnabled= */ true);
  }
}
