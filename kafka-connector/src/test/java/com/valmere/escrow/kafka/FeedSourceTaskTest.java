package com.valmere.escrow.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.source.TransactionContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** The task against a stub hub. {@code KafkaConnectorTest} runs it in a real worker. */
@Timeout(120)
class FeedSourceTaskTest {
    private static final String SALE = """
            {"id":"a","type":"operation","data":{"original":{"store":9},"store":7,"reference":"é\\"}"}}""";
    private static final String ADJUSTMENT = """
            {"id":"b","type":"adjustment","data":{"store":7}}""";

    private static final String KEY_PASSWORD = "password";
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private record Response(int status, String body) {}

    private final Map<String, Response> responseByCursor = new ConcurrentHashMap<>();
    private final Map<Map<String, ?>, Map<String, Object>> storedOffsets = new HashMap<>();
    private final Map<String, String> properties = new HashMap<>(Map.of("escrow.token", "token", "topic", "feed"));
    private final FeedSourceTask task = new FeedSourceTask();
    private HttpServer hub;
    private TransactionContext transactions;
    private volatile String lastQuery;

    @BeforeEach
    void startHub() throws IOException {
        hub = HttpServer.create(ADDRESS, 0, "/v1/feed", this::handleRequest);
        hub.start();
        properties.put("escrow.urls", "http://127.0.0.1:" + hub.getAddress().getPort());
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        lastQuery = exchange.getRequestURI().getQuery();
        String after = JsonMapper.shared()
                .readTree(exchange.getRequestBody())
                .get("after")
                .asString();
        Response response = responseByCursor.getOrDefault(after, createPage(after));
        byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(response.status(), body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    @AfterEach
    void stopAll() {
        task.stop();
        hub.stop(0);
    }

    @Test
    void onlyTheLastRecordOfAPageAdvancesTheStoredCursor() throws InterruptedException {
        storeOffset(0, "all", "first");
        responseByCursor.put("first", createPage("second", SALE, ADJUSTMENT));
        startTask();

        List<SourceRecord> records = pollRecords();

        assertThat(records).<Object>map(SourceRecord::value).containsExactly(SALE, ADJUSTMENT);
        assertThat(records).<Object>map(SourceRecord::key).containsExactly("7", "hub");
        assertThat(records)
                .<Object>map(record -> record.sourceOffset().get("cursor"))
                .containsExactly("first", "second");
    }

    @Test
    void transactionEndsOnlyWithTheLastRecordOfAPage() throws InterruptedException {
        List<Object[]> requestArguments = new ArrayList<>();
        transactions = (TransactionContext) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {TransactionContext.class}, (proxy, method, arguments) -> {
                    assertThat(method.getName()).isEqualTo("commitTransaction");
                    return requestArguments.add(arguments);
                });
        responseByCursor.put("0", createPage("end", SALE, ADJUSTMENT));
        startTask();

        List<SourceRecord> records = pollRecords();

        assertThat(requestArguments).containsExactly(new Object[] {records.get(1)});
    }

    @Test
    void readerOfAllSourcesNamesThemSoThatTheHubRefusesANarrowedCursor() throws InterruptedException {
        responseByCursor.put("0", createPage("end", SALE));
        startTask();

        pollRecords();

        assertThat(lastQuery).contains("sources=all");
    }

    @Test
    void runningTaskTrustsAReplacedCaFile(@TempDir Path directory) throws Exception {
        HttpsServer secureHub = HttpsServer.create(ADDRESS, 0, "/v1/feed", this::handleRequest);
        KeyStore hubKey = generateKey(directory.resolve("hub.p12"));
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(hubKey, KEY_PASSWORD.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        secureHub.setHttpsConfigurator(new HttpsConfigurator(context));
        secureHub.start();
        hub.stop(0);
        hub = secureHub;
        Path caFile = directory.resolve("ca.pem");
        Files.write(
                caFile,
                generateKey(directory.resolve("old.p12")).getCertificate("key").getEncoded());
        properties.put("escrow.ca.file", caFile.toString());
        properties.put("escrow.urls", "https://127.0.0.1:" + hub.getAddress().getPort());
        responseByCursor.put("0", createPage("end", SALE));
        startTask();

        Files.write(caFile, hubKey.getCertificate("key").getEncoded());
        assertThat(pollRecords()).hasSize(1);

        Files.writeString(caFile, "");
        responseByCursor.put("end", createPage("later", SALE));
        responseByCursor.put("later", createPage("last", SALE));
        assertThat(pollRecords()).hasSize(1);
        assertThat(pollRecords()).hasSize(1);
    }

    private static KeyStore generateKey(Path file) throws Exception {
        List<String> command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", file.toString()));
        command.addAll(List.of(
                ("-genkeypair -alias key -keyalg EC -dname CN=hub -ext san=ip:127.0.0.1 -storepass " + KEY_PASSWORD)
                        .split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        return KeyStore.getInstance(file.toFile(), KEY_PASSWORD.toCharArray());
    }

    @Test
    void restoreFailsTheTaskByDefault() {
        rejectStartCursorAsRestored();
        startTask();

        assertThatThrownBy(this::pollRecords)
                .isInstanceOf(ConnectException.class)
                .hasMessageContainingAll("ledger_restored", "escrow.on.restore=continue");
    }

    @Test
    void restoreIsARecordIfTheTaskMayContinue() throws InterruptedException {
        rejectStartCursorAsRestored();
        responseByCursor.put("rewound", createPage("end", SALE));
        properties.put("escrow.on.restore", "continue");
        startTask();

        assertThat(pollRecords()).singleElement().satisfies(record -> {
            assertThat(record.value()).asString().contains("\"type\":\"ledger_restored\"");
            assertThat(record.sourceOffset().get("cursor")).isEqualTo("rewound");
        });
        assertThat(pollRecords()).<Object>map(SourceRecord::value).containsExactly(SALE);
    }

    @Test
    void rejectedTokenFailsTheTask() {
        responseByCursor.put("0", new Response(401, "{\"code\":\"unauthenticated\"}"));
        startTask();

        assertThatThrownBy(this::pollRecords).hasMessageContainingAll("unauthenticated", "escrow.token");
    }

    @ParameterizedTest
    @CsvSource({"all", "'hub,1-10'", "'1-9,hub'"})
    void changedSourcesFailTheTaskInsteadOfRepeatingEntries(String sources) {
        storeOffset(1, "1-9", "cursor");
        properties.put("escrow.sources", sources);

        assertThatThrownBy(this::startTask).hasMessageContaining("escrow.sources must have '1-9' at index 1");
    }

    @ParameterizedTest
    @CsvSource({
        "escrow.urls, ''", "escrow.urls, hub:7000", "escrow.urls, http://127.0.0.1/v1", "escrow.token, a b",
                "topic, a/b",
        "escrow.sources, ''", "escrow.sources, '1-5,5-9'", "escrow.sources, 'all,hub'", "escrow.sources, 9-1",
                "escrow.sources, 65536",
        "escrow.start.cursor, latest", "escrow.page.size, 10001", "escrow.on.restore, skip",
                "escrow.ca.file, absent.pem", "escrow.ca.file, pom.xml"
    })
    void invalidSettingIsNamed(String name, String value) {
        properties.put(name, value);

        assertThat(new FeedSourceConnector().validate(properties).configValues())
                .filteredOn(setting -> !setting.errorMessages().isEmpty())
                .map(ConfigValue::name)
                .containsExactly(name);
    }

    private void rejectStartCursorAsRestored() {
        responseByCursor.put("0", new Response(409, "{\"code\":\"ledger_restored\",\"cursor\":\"rewound\"}"));
    }

    private void storeOffset(int readerIndex, String sources, String cursor) {
        storedOffsets.put(Map.of("reader", String.valueOf(readerIndex)), Map.of("sources", sources, "cursor", cursor));
    }

    private static Response createPage(String cursor, String... entries) {
        return new Response(
                200,
                "{\"entries\":[%s],\"next\":null,\"cursor\":\"%s\",\"lagging_stores\":[1]}"
                        .formatted(String.join(",", entries), cursor));
    }

    private List<SourceRecord> pollRecords() throws InterruptedException {
        List<SourceRecord> records = task.poll();
        return records.isEmpty() ? pollRecords() : records;
    }

    private void startTask() {
        task.initialize(new StubContext());
        task.start(properties);
    }

    private final class StubContext implements SourceTaskContext, OffsetStorageReader {
        @Override
        public Map<String, String> configs() {
            return properties;
        }

        @Override
        public OffsetStorageReader offsetStorageReader() {
            return this;
        }

        @Override
        public TransactionContext transactionContext() {
            return transactions;
        }

        @Override
        public PluginMetrics pluginMetrics() {
            throw new UnsupportedOperationException();
        }

        @Override
        public <T> Map<String, Object> offset(Map<String, T> partition) {
            return storedOffsets.get(partition);
        }

        @Override
        public <T> Map<Map<String, T>, Map<String, Object>> offsets(Collection<Map<String, T>> partitions) {
            Map<Map<String, T>, Map<String, Object>> offsetByPartition = new HashMap<>();
            partitions.forEach(partition -> offsetByPartition.put(partition, offset(partition)));
            return offsetByPartition;
        }
    }
}
