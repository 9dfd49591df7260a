package com.valmere.escrow.bench.baseline;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Members;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.ObjLongConsumer;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisException;

/** Valkey with two replicas. {@code valkey.conf} has its tuning, and {@code valkey.lua} the transaction. */
final class ValkeyDatabase implements Database {
    private static final int SESSION_COUNT = 256;
    private static final int BATCH_SIZE = 10_000;
    private static final int TIMEOUT_MS = 60_000;

    private final BaselineProcesses processes;
    private final int productCount;
    private final String script;

    private ValkeyDatabase(BaselineProcesses processes, int productCount) throws IOException {
        this.processes = processes;
        this.productCount = productCount;
        this.script = BaselineProcesses.readResource("valkey.lua");
    }

    static ValkeyDatabase start(BaselineProcesses processes, Traffic traffic) throws IOException {
        ValkeyDatabase database =
                new ValkeyDatabase(processes, traffic.getProducts().size());
        for (int node = 1; node <= NodeId.REPLICA_COUNT; node++) {
            database.startNode(node);
        }
        Members members = traffic.members();
        database.importHash(
                "stock",
                database.productCount,
                index -> index,
                index -> traffic.getProducts().get(index).stock());
        database.importHash(
                "accounts",
                members.accountCount(),
                index -> Keys.ofAccount(members.getAccount(index)),
                members::getPoints);
        database.waitForReplicas();
        return database;
    }

    @Override
    public int getSessionCount() {
        return SESSION_COUNT;
    }

    @Override
    public Session openSession() {
        Jedis connection = connect(1);
        String scriptHash = connection.scriptLoad(script);
        return new Session() {
            @Override
            public String execute(Transaction transaction) {
                try (Pipeline pipeline = connection.pipelined()) {
                    Response<Object> result = pipeline.evalsha(
                            scriptHash,
                            List.of("stock", "accounts", "outcomes", "history"),
                            listArguments(transaction));
                    // WAITAOF implies this, but alone it returns only when the next write arrives.
                    pipeline.sendCommand(Protocol.Command.WAIT, "1", "0");
                    Response<Object> fsyncs = pipeline.sendCommand(Protocol.Command.WAITAOF, "1", "1", "0");
                    pipeline.sync();
                    if (((List<?>) fsyncs.get()).contains(0L)) {
                        throw new IllegalStateException("valkey: WAITAOF returned " + fsyncs.get());
                    }
                    return result.get().toString();
                }
            }

            @Override
            public void close() {
                connection.close();
            }
        };
    }

    @Override
    public void waitForReplicas() {
        try (Jedis primary = connect(1)) {
            processes.waitUntil("both replicas have fsynced every write", () -> {
                primary.incr("barrier");
                return primary.waitAOF(1, 2, TIMEOUT_MS / 10).getValue() == 2;
            });
        }
    }

    @Override
    public void scanHistory(int node, ObjLongConsumer<String> consumer) {
        try (Jedis connection = connect(node)) {
            long length = connection.llen("history");
            for (long position = 0; position < length; ) {
                for (String body : connection.lrange("history", position, position + BATCH_SIZE - 1)) {
                    consumer.accept(body, ++position);
                }
            }
        }
    }

    @Override
    public long[] readStock(int node) {
        long[] stock = new long[productCount];
        try (Jedis connection = connect(node)) {
            connection
                    .hgetAll("stock")
                    .forEach((product, units) -> stock[Integer.parseInt(product)] = Long.parseLong(units));
        }
        return stock;
    }

    private void startNode(int node) throws IOException {
        String name = "node" + node;
        String ownSettings =
                "port %d%nappenddirname %s%ndbfilename %s.rdb%n".formatted(processes.getPort(node), name, name)
                        + (node > 1 ? "replicaof 127.0.0.1 " + processes.getPort(1) : "");
        Files.writeString(
                processes.getDirectory().resolve(name + ".conf"),
                BaselineProcesses.readResource("valkey.conf") + ownSettings);
        processes.startServer("valkey-server", name + ".conf");
        processes.waitUntil(name + " is ready", () -> {
            try (Jedis connection = connect(node)) {
                return connection.info("replication").contains(node > 1 ? "master_link_status:up" : "role:master");
            } catch (JedisException _) {
                return false;
            }
        });
    }

    private void importHash(String key, int fieldCount, IntToLongFunction fields, IntToLongFunction values) {
        try (Jedis primary = connect(1)) {
            for (int first = 0; first < fieldCount; first += BATCH_SIZE) {
                Map<String, String> batch = new HashMap<>();
                for (int index = first; index < Math.min(fieldCount, first + BATCH_SIZE); index++) {
                    batch.put(Long.toString(fields.applyAsLong(index)), Long.toString(values.applyAsLong(index)));
                }
                primary.hset(key, batch);
            }
        }
    }

    private static List<String> listArguments(Transaction transaction) {
        List<String> arguments = new ArrayList<>(List.of(
                transaction.identity().till() + "/" + transaction.identity().sequence(),
                transaction.body(),
                Long.toString(transaction.accountKey()),
                Long.toString(transaction.pointsCredit()),
                Long.toString(transaction.pointsDebit())));
        for (int product : transaction.products()) {
            arguments.add(Integer.toString(product));
        }
        for (long debit : transaction.debits()) {
            arguments.add(Long.toString(debit));
        }
        return arguments;
    }

    private Jedis connect(int node) {
        return new Jedis(
                "127.0.0.1",
                processes.getPort(node),
                DefaultJedisClientConfig.builder()
                        .timeoutMillis(TIMEOUT_MS)
                        .serverDefaultProtocol()
                        .build());
    }
}
