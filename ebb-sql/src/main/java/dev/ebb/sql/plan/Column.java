package dev.ebb.sql.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;

/** A column of a relation, or a field of a row. */
public record Column(String name, SqlType type) {
  private static final Pattern PLAIN_NAME = Pattern.compile("[\\p{L}_][\\p{L}\\d_$.]*");

  public static List<SqlType> listTypes(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }

  public static List<String> listNames(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }

  /** Gives a name that occurs again, as after a join, its column's index as a suffix. */
  public static List<Column> makeNamesUnique(List<Column> columns) {
    var names = new HashSet<String>();
    var renamed = new ArrayList<Column>();
    for (Column column : columns) {
      renamed.add(
          names.add(column.name)
              ? column
              : new Column(column.name + "$" + renamed.size(), column.type));
    }
    return renamed;
  }

  /** Returns the name as a script would have it. */
  public String quoteName() {
    return PLAIN_NAME.matcher(name).matches() ? name : "`" + name.replace("`", "``") + "`";
  }

  @Override
  public String toString() {
    return quoteName() + " " + type;
  }
}
