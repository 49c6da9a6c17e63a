package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.runtime.schema.ClassCatalog.Shape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassScannerTest {
  private static final String SOURCE =
      """
      import dev.ebb.api.codec.Codecs;
      import dev.ebb.api.state.ListState;
      import java.lang.annotation.*;

      @Retention(RetentionPolicy.RUNTIME) @interface JsonProperty { String value(); }
      @Retention(RetentionPolicy.RUNTIME) @interface JsonTypeName { String value(); }
      @Retention(RetentionPolicy.RUNTIME) @interface JsonSubTypes { Type[] value(); }
      @interface Type { Class<?> value(); String name(); }
      class Definition {
        Object state = new ListState.Descriptor<>("circles", Codecs.ofRecord(Circle.class));
      }
      @JsonSubTypes(@Type(value = Bean.class, name = "bean"))
      class Base { static int constant; int inherited; }
      class Bean extends Base { java.util.List<Figure[]> figures; int getSize() { return 0; } }
      sealed interface Figure {}
      @JsonTypeName("circle") record Circle(@JsonProperty("r") int radius) implements Figure {}
      """;

  @Test
  void describesFieldsSubtypesAndDescriptors(@TempDir Path directory) throws IOException {
    assertThat(ClassScanner.scanJar(Files.readAllBytes(TestJars.compileJar(directory, SOURCE))))
        .containsEntry(
            "Bean",
            new Shape(
                List.of("figures", "inherited", "size"),
                Map.of("field figures 0", "Figure", "subtype bean 0", "Bean")))
        .containsEntry("Figure", new Shape(List.of(), Map.of("type circle", "Circle")))
        .containsEntry("Circle", new Shape(List.of("r", "radius"), Map.of()))
        .containsEntry(
            "dev.ebb.api.state.ListState$Descriptor circles",
            new Shape(List.of(), Map.of("literal 0", "Circle")));
  }
}
