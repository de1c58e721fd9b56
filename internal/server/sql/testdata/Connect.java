import java.sql.DriverManager;
import java.sql.SQLException;

/** Connects by JDBC to each of some URLs, and prints the session's user or the cause of the failure. */
class Connect {
    public static void main(String[] urls) {
        for (String url : urls) {
            try (var db = DriverManager.getConnection(url); var rows = db.createStatement().executeQuery("SELECT current_user")) {
                rows.next();
                System.out.println(rows.getString(1));
            } catch (SQLException e) {
                System.out.println(e.getCause() == null ? e.getMessage() : e.getCause().getClass().getSimpleName());
            }
        }
    }
}
