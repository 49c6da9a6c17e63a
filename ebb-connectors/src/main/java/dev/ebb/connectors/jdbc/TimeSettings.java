package dev.ebb.connectors.jdbc;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Locale;

/**
 * The settings by which psql would read a time. The driver sets both when it connects, and so hides
 * those of the role and the database.
 *
 * @param dateStyle the order of day and month, with the ISO output that the driver requires
 */
record TimeSettings(String zone, String dateStyle) {
  private static final String SELECT_OVERRIDE =
      """
      SELECT split_part(setting, '=', 2) FROM pg_db_role_setting, unnest(setconfig) AS setting
      WHERE lower(split_part(setting, '=', 1)) = '%s'
        AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      ORDER BY setrole DESC, setdatabase DESC LIMIT 1
      """;

  private static final String SELECT_SERVER_ZONE =
      """
      SELECT setting FROM pg_show_all_file_settings()
      WHERE lower(name) = 'timezone' AND applied ORDER BY seqno DESC LIMIT 1
      """;

  private static final String MAY_READ_FILE_SETTINGS =
      "SELECT has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')";

  /**
   * Only a privileged user can read the server's zone, which initdb also sets as that of the log.
   * The server's order survives the driver's setting.
   */
  static TimeSettings read(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet privilege = statement.executeQuery(MAY_READ_FILE_SETTINGS);
      privilege.next();
      ResultSet settings =
          statement.executeQuery(
              "SELECT coalesce((%s), (%s), current_setting('log_timezone')), coalesce((%s), '')"
                  .formatted(
                      SELECT_OVERRIDE.formatted("timezone"),
                      privilege.getBoolean(1) ? SELECT_SERVER_ZONE : "NULL",
                      SELECT_OVERRIDE.formatted("datestyle")));
      settings.next();
      return new TimeSettings(settings.getString(1), toIsoStyle(settings.getString(2)));
    }
  }

  /** The style German implies the day first, and the other styles leave the order as it is. */
  private static String toIsoStyle(String configured) {
    String implied = "ISO";
    for (String word : configured.toLowerCase(Locale.ROOT).split("\\W+", -1)) {
      if (word.matches("dmy|mdy|ymd|us|euro.*|noneuro.*")) {
        return "ISO, " + word;
      }
      if (word.equals("german")) {
        implied = "ISO, DMY";
      }
    }
    return implied;
  }
}
