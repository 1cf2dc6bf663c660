// Asks what a tool on the JVM would, and prints a line for each answer. Arguments: the URL, and the token.
import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;

public class Jdbc {
  static void print(String title, ResultSet rows, String... columns) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      List<String> cells = new ArrayList<>();
      for (String column : columns) cells.add(String.valueOf(rows.getObject(column)));
      lines.add(String.join(" ", cells));
    }
    System.out.println(title + ": " + String.join(", ", lines));
  }

  static void askCatalog(DatabaseMetaData catalog) throws SQLException {
    System.out.println("product: " + catalog.getDatabaseProductName() + " " + catalog.getDatabaseMajorVersion());
    print("catalogs", catalog.getCatalogs(), "TABLE_CAT");
    print("schemas", catalog.getSchemas(), "TABLE_SCHEM");
    print("tables", catalog.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME", "TABLE_TYPE");
    print("columns", catalog.getColumns(null, "public", "payments", "%"), "COLUMN_NAME", "TYPE_NAME", "IS_NULLABLE");
    print("digits", catalog.getColumns(null, null, "payments", "amount"), "COLUMN_SIZE", "DECIMAL_DIGITS");
    print("keys", catalog.getPrimaryKeys(null, "public", "payments"), "COLUMN_NAME", "KEY_SEQ");
    print("foreign keys", catalog.getImportedKeys(null, "public", "payments"), "FK_NAME");
    print("indexes", catalog.getIndexInfo(null, "public", "payments", true, true), "COLUMN_NAME");
    Set<String> types = new HashSet<>();
    for (ResultSet rows = catalog.getTypeInfo(); rows.next();) types.add(rows.getString("TYPE_NAME"));
    System.out.println("types: " + types.containsAll(List.of("int8", "numeric", "timestamptz")));
    System.out.println("keywords: " + (catalog.getSQLKeywords() != null));
  }

  // From its sixth run on, the driver has a named statement and takes binary values.
  static void askOften(Connection connection) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(
        "select * from payments where id = ? and amount < ? and ts > ? and ts::date < ? and merchant = any(?) "
        + "and score > ? and ok = ? limit ?");
    Set<String> answers = new HashSet<>();
    for (int run = 0; run < 8; ++run) {
      statement.setLong(1, 2);
      statement.setBigDecimal(2, new BigDecimal("-7.049"));
      statement.setTimestamp(3, Timestamp.from(Instant.parse("2026-03-01T23:30:00Z")));
      statement.setObject(4, LocalDate.of(2026, 3, 3));
      statement.setArray(5, connection.createArrayOf("text", new String[] {"bakery", "kiosk"}));
      statement.setDouble(6, 0.5);
      statement.setBoolean(7, false);
      statement.setInt(8, 10);
      for (ResultSet rows = statement.executeQuery(); rows.next();) {
        answers.add(run / 6 + " " + rows.getLong("id") + " " + rows.getTimestamp("ts").toInstant() + " " + rows.getString("merchant")
            + " " + rows.getBigDecimal("amount") + " " + rows.getInt("qty") + " " + rows.getDouble("score") + " " + rows.getBoolean("ok"));
      }
    }
    System.out.println("prepared: " + new TreeSet<>(answers));
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0], "admin", arguments[1])) {
      askCatalog(connection.getMetaData());
      askOften(connection);
      PreparedStatement unrun = connection.prepareStatement("select amount from payments where ts < ?");
      ResultSetMetaData column = unrun.getMetaData();
      System.out.println("described: " + unrun.getParameterMetaData().getParameterTypeName(1) + " "
          + column.getColumnTypeName(1) + " " + column.getPrecision(1) + " " + column.getScale(1));

      connection.setReadOnly(true);
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED);
      connection.setAutoCommit(false);
      Statement statement = connection.createStatement();
      statement.setFetchSize(2);
      print("fetched", statement.executeQuery("select id, ts::date as day from payments where id < 4 order by id"), "id", "day");
      Savepoint savepoint = connection.setSavepoint();
      try {
        statement.executeUpdate("delete from payments");
      } catch (SQLException refusal) {
        System.out.println("write: " + refusal.getSQLState());
      }
      connection.rollback(savepoint);
      connection.commit();
      System.out.println("valid: " + connection.isValid(0) + " " + connection.getSchema());
    }
  }
}
