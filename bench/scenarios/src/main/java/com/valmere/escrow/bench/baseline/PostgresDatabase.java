package com.valmere.escrow.bench.baseline;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Members;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntToLongFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** PostgreSQL with quorum commit. {@code postgres.conf} has its tuning, and {@code postgres.sql} the transaction. */
final class PostgresDatabase implements Database {
    private static final int SESSION_COUNT = 64;
    private static final int FETCH_ROW_COUNT = 10_000;

    private final BaselineProcesses processes;
    private final int productCount;

    private interface SqlCall<T> {
        T call() throws SQLException;
    }

    private interface RowReader {
        void readRow(ResultSet row) throws SQLException;
    }

    private PostgresDatabase(BaselineProcesses processes, int productCount) {
        this.processes = processes;
        this.productCount = productCount;
    }

    static PostgresDatabase start(BaselineProcesses processes, Traffic traffic) throws IOException {
        PostgresDatabase database =
                new PostgresDatabase(processes, traffic.getProducts().size());
        processes.runProgram(
                "initdb", "--pgdata=node1", "--username=bench", "--auth=trust", "--no-locale", "--encoding=UTF8");
        Files.writeString(
                processes.getDirectory().resolve("node1", "postgresql.conf"),
                BaselineProcesses.readResource("postgres.conf"),
                StandardOpenOption.APPEND);
        for (int node = 1; node <= NodeId.REPLICA_COUNT; node++) {
            database.startNode(node);
        }
        String schema = BaselineProcesses.readResource("postgres.sql");
        callUnchecked(() -> database.importTraffic(schema, traffic));
        database.waitForReplicas();
        return database;
    }

    @Override
    public int getSessionCount() {
        return SESSION_COUNT;
    }

    @Override
    public Session openSession() {
        Connection connection = callUnchecked(() -> connect(1));
        PreparedStatement call =
                callUnchecked(() -> connection.prepareStatement("CALL sell(?, ?, ?, ?, ?, ?, ?, ?, NULL)"));
        return new Session() {
            @Override
            public String execute(Transaction transaction) {
                return callUnchecked(() -> executeCall(call, transaction));
            }

            @Override
            public void close() {
                callUnchecked(() -> {
                    connection.close();
                    return true;
                });
            }
        };
    }

    @Override
    public void waitForReplicas() {
        processes.waitUntil("both standbys have replayed the log", () -> {
            AtomicBoolean isReplayed = new AtomicBoolean();
            query(
                    1,
                    "SELECT count(*) = 2 FROM pg_stat_replication WHERE replay_lsn >= pg_current_wal_flush_lsn()",
                    row -> isReplayed.set(row.getBoolean(1)));
            return isReplayed.get();
        });
    }

    @Override
    public void scanHistory(int node, ObjLongConsumer<String> consumer) {
        query(
                node,
                "SELECT body, split_part(outcome, ' ', 2)::bigint FROM operations WHERE outcome LIKE 'accepted %'",
                row -> consumer.accept(row.getString(1), row.getLong(2)));
    }

    @Override
    public long[] readStock(int node) {
        long[] stock = new long[productCount];
        query(node, "SELECT id, units FROM stock", row -> stock[row.getInt(1)] = row.getLong(2));
        return stock;
    }

    private void startNode(int node) throws IOException {
        String name = "node" + node;
        if (node > 1) {
            processes.runProgram(
                    "pg_basebackup",
                    "--pgdata=" + name,
                    "--write-recovery-conf",
                    "--checkpoint=fast",
                    "--dbname=host=127.0.0.1 user=bench port=" + processes.getPort(1) + " application_name=" + name);
        }
        processes.startServer("postgres", "-D", name, "-p", Integer.toString(processes.getPort(node)));
        processes.waitUntil(name + " accepts connections", () -> {
            try (Connection _ = connect(node)) {
                return true;
            } catch (SQLException _) {
                return false;
            }
        });
    }

    private boolean importTraffic(String schema, Traffic traffic) throws SQLException {
        Members members = traffic.members();
        try (Connection connection = connect(1);
                Statement statement = connection.createStatement()) {
            statement.execute(schema);
            insertRows(
                    connection,
                    "stock",
                    productCount,
                    index -> index,
                    index -> traffic.getProducts().get(index).stock());
            insertRows(
                    connection,
                    "accounts",
                    members.accountCount(),
                    index -> Keys.ofAccount(members.getAccount(index)),
                    members::getPoints);
            statement.execute("VACUUM (FREEZE, ANALYZE) stock, accounts");
            return statement.execute("CHECKPOINT");
        }
    }

    private static void insertRows(
            Connection connection, String table, int rowCount, IntToLongFunction ids, IntToLongFunction values)
            throws SQLException {
        String sql = "INSERT INTO " + table + " SELECT * FROM unnest(?::bigint[], ?::bigint[])";
        try (PreparedStatement insert = connection.prepareStatement(sql)) {
            insert.setObject(1, IntStream.range(0, rowCount).mapToLong(ids).toArray());
            insert.setObject(2, IntStream.range(0, rowCount).mapToLong(values).toArray());
            insert.execute();
        }
    }

    private static String executeCall(PreparedStatement call, Transaction transaction) throws SQLException {
        call.setString(1, transaction.identity().till());
        call.setLong(2, transaction.identity().sequence());
        call.setString(3, transaction.body());
        call.setObject(4, transaction.products());
        call.setObject(5, transaction.debits());
        call.setLong(6, transaction.accountKey());
        call.setLong(7, transaction.pointsCredit());
        call.setLong(8, transaction.pointsDebit());
        try (ResultSet row = call.executeQuery()) {
            row.next();
            return row.getString(1);
        }
    }

    private void query(int node, String sql, RowReader reader) {
        callUnchecked(() -> {
            try (Connection connection = connect(node);
                    Statement statement = connection.createStatement()) {
                // The driver streams rows only inside a transaction.
                connection.setAutoCommit(false);
                statement.setFetchSize(FETCH_ROW_COUNT);
                ResultSet rows = statement.executeQuery(sql);
                while (rows.next()) {
                    reader.readRow(rows);
                }
                return true;
            }
        });
    }

    private Connection connect(int node) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + processes.getPort(node)
                + "/postgres?user=bench&sslmode=disable&prepareThreshold=1");
    }

    private static <T> T callUnchecked(SqlCall<T> call) {
        try {
            return call.call();
        } catch (SQLException e) {
            throw new IllegalStateException("postgres: " + e.getMessage(), e);
        }
    }
}
