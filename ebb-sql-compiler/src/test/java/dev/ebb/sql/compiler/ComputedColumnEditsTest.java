package dev.ebb.sql.compiler;

import static dev.ebb.sql.compiler.Scripts.compileScript;
import static dev.ebb.sql.compiler.Scripts.declareDebezium;
import static dev.ebb.sql.compiler.Scripts.declareJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.deploy.SqlCompiler;
import dev.ebb.runtime.schema.Change;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Edits of a subquery whose columns have the same input columns and type. */
class ComputedColumnEditsTest {
  private static final String COLUMNS = "v + 1 AS x, v * 2 AS y";

  /** Each stores the column {@code $selected} of the view {@code computed}. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT s.$selected FROM events AS e JOIN computed AS s ON e.k = s.k",
          "SELECT s.$selected FROM computed AS s LEFT JOIN events AS e ON e.k = s.k",
          "SELECT s.$selected FROM events AS e JOIN (SELECT k, $columns FROM events) AS s ON e.k ="
              + " s.k",
          "SELECT e.k FROM events AS e JOIN computed AS s ON e.k = s.$selected",
          "SELECT s.$selected FROM events AS e JOIN (SELECT * FROM computed UNION ALL SELECT * FROM"
              + " computed) AS s ON e.k = s.k",
          "SELECT $selected FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY k) AS n FROM computed)"
              + " WHERE n <= 3",
          "SELECT $selected FROM (SELECT $selected, ROW_NUMBER() OVER (ORDER BY k) AS n FROM"
              + " (SELECT k, $columns FROM events)) WHERE n <= 3",
          "SELECT DISTINCT $selected FROM computed",
          "SELECT DISTINCT $selected FROM (SELECT k, $columns FROM events)");

  private record Version(String columns, String selected) {
    String formatScript(String query) {
      return (declareJson("events", "k INT, v INT")
              + declareDebezium("results", "a INT")
              + "CREATE VIEW computed AS SELECT k, $columns FROM events;\nINSERT INTO results "
              + query)
          .replace("$columns", columns)
          .replace("$selected", selected);
    }
  }

  record Edit(String query, Version deployed, Version edited) {
    SqlCompiler.Result compileEdit() {
      byte[] plan = compileScript(deployed.formatScript(query)).plan();
      return new ScriptCompiler().compileScript("job.sql", edited.formatScript(query), plan, 2);
    }
  }

  static Stream<Edit> listRefusedEdits() {
    return Stream.of(
            createEdits(COLUMNS, "x", COLUMNS, "y"),
            createEdits("1 AS x, 2 AS y", "x", "1 AS x, 2 AS y", "y"),
            createEdits("v, v + 1 AS x", "v", "v, v + 1 AS x", "x"),
            createEdits(COLUMNS, "x", "v * 2 AS y, v + 1 AS x", "y"),
            createEdits(COLUMNS, "x", "v * 2 AS y", "y"),
            createEdits(COLUMNS, "x", "v + 5 AS x, v * 5 AS y", "y"))
        .flatMap(edits -> edits);
  }

  static Stream<Edit> listAcceptedEdits() {
    return Stream.of(
            createEdits(COLUMNS, "x", "v + 1 AS y, v * 2 AS x", "y"),
            createEdits(COLUMNS, "x", "v * 2 AS y, v + 1 AS x", "x"),
            createEdits(COLUMNS, "y", "v * 2 AS y", "y"),
            createEdits(COLUMNS, "y", "v + 1 AS x, v * 5 AS y", "y"),
            createEdits(COLUMNS, "y", "v + 5 AS x, v * 5 AS y", "y"),
            createEdits(COLUMNS, "y", "k + 1 AS added, v + 1 AS x, v * 5 AS renamed", "renamed"),
            createEdits("v AS x, v AS y", "x", "v + 1 AS x, v AS y", "x"))
        .flatMap(edits -> edits);
  }

  @ParameterizedTest
  @MethodSource("listRefusedEdits")
  void refusesTheSelectionOfAnotherColumn(Edit edit) {
    assertRefused(edit);
  }

  @ParameterizedTest
  @MethodSource("listAcceptedEdits")
  void acceptsAnEditThatSelectsTheSameColumn(Edit edit) {
    assertAccepted(edit);
  }

  @Test
  void refusesTheSelectionOfAnotherColumnThroughASubquery() {
    assertRefused(
        new Edit(
            "SELECT s.a FROM events AS e JOIN (SELECT k, $selected AS a FROM computed) AS s ON e.k"
                + " = s.k",
            new Version(COLUMNS, "x"),
            new Version(COLUMNS, "y")));
  }

  @Test
  void refusesAnotherOrderOfTwoStoredColumns() {
    assertRefused(
        new Edit(
            "SELECT s.x - s.y FROM events AS e JOIN computed AS s ON e.k = s.k",
            new Version(COLUMNS, ""),
            new Version("v * 2 AS y, v + 1 AS x", "")));
  }

  @Test
  void acceptsAnExpressionOverTheStoredColumn() {
    for (String query :
        List.of(
            "SELECT s.a FROM events AS e JOIN (SELECT k, $selected AS a FROM computed) AS s ON e.k"
                + " = s.k",
            "SELECT e.k FROM events AS e JOIN computed AS s ON e.k = $selected",
            "SELECT DISTINCT $selected FROM computed")) {
      assertAccepted(new Edit(query, new Version(COLUMNS, "x"), new Version(COLUMNS, "x + 1")));
      assertAccepted(new Edit(query, new Version(COLUMNS, "x + 1"), new Version(COLUMNS, "x")));
    }
  }

  private static Stream<Edit> createEdits(
      String columns, String selected, String editedColumns, String editedSelected) {
    var deployed = new Version(columns, selected);
    var edited = new Version(editedColumns, editedSelected);
    return QUERIES.stream().map(query -> new Edit(query, deployed, edited));
  }

  private static void assertRefused(Edit edit) {
    assertThatThrownBy(edit::compileEdit, "%s", edit)
        .isInstanceOf(SqlCompiler.RefusedScriptException.class)
        .hasMessageContaining("write to a new topic");
  }

  private static void assertAccepted(Edit edit) {
    assertThat(edit.compileEdit().changes())
        .allMatch(change -> change.severity() == Change.Severity.COMPATIBLE);
  }
}
