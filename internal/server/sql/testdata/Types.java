import java.sql.*;
import org.postgresql.util.PGInterval;

/** Prints what JDBC makes of each type of value, and which kinds of server it takes this one for. */
class Types {
    public static void main(String[] args) throws SQLException {
        String url = args[0];
        for (String kind : "any primary preferPrimary secondary preferSecondary".split(" ")) {
            try (var db = DriverManager.getConnection(url + "&targetServerType=" + kind)) {
                System.out.println(kind + " " + db.isValid(60));
            } catch (SQLException e) {
                System.out.println(kind + " " + e.getSQLState());
            }
        }
        try (var db = DriverManager.getConnection(url + "&prepareThreshold=2")) {
            db.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
            var query = db.prepareStatement("SELECT true, 1::int2, 2, 3::int8, 4.50, 0.5::float8, 'a', NULL, "
                + "timestamptz '2024-03-01 10:00:00+00', interval '1 day 02:03:04.5', NULL::interval");
            for (int run = 0; run < 3; run++) { // the last is in binary
                var rows = query.executeQuery();
                var about = rows.getMetaData();
                rows.next();
                for (int i = 1; i <= about.getColumnCount(); i++) {
                    Object value = rows.getObject(i);
                    value = value instanceof Timestamp t ? t.toInstant() : value instanceof PGInterval p ? p.getDays() + "d" + p.getSeconds() : value;
                    System.out.print(about.getColumnTypeName(i) + ":" + about.getColumnType(i) + ":" + value + " ");
                    about.getColumnClassName(i);
                }
                System.out.println();
            }
        }
        // A new connection has yet to learn the type's number.
        try (var db = DriverManager.getConnection(url); var query = db.prepareStatement("SELECT ? * 2, interval '1 hour' = ANY(?)")) {
            query.setObject(1, new PGInterval(0, 0, 1, 2, 3, 4.5));
            query.setArray(2, db.createArrayOf("interval", new Object[] {new PGInterval(0, 0, 0, 1, 0, 0)}));
            var rows = query.executeQuery();
            rows.next();
            System.out.println(rows.getString(1) + " " + rows.getBoolean(2));
        }
    }
}
