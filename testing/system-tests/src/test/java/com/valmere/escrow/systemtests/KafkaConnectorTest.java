package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.client.ExportPage;
import com.valmere.escrow.client.FeedClient;
import com.valmere.escrow.client.FeedPage;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.KafkaProcesses;
import com.valmere.escrow.systemtests.harness.Receipt;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.TopicReader;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The packaged connector in a real worker, between a real chain and a real broker. */
@ExtendWith(ChainExtension.class)
@EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
class KafkaConnectorTest {
    private static final String TOPIC = "feed";
    private static final String CONFIG_PATH = "/connectors/escrow/config";
    private static final long INITIAL_STOCK = 10_000_000;

    /** With pages of 3 entries, a busy machine copies more slowly than the tills sell, so an unlimited backlog would never end. */
    private static final int MAX_BACKLOG_COUNT = 600;

    @AutoClose
    private final HttpClient httpClient = HttpClient.newHttpClient();

    private final Map<String, List<String>> valuesByKey = new TreeMap<>();
    private LongConsumer recordCountListener = _ -> {};

    @Test
    @DedicatedChain(storeCount = 2)
    void everyEntryAfterAnExportArrivesOnceAndInOrderAcrossCrashes(
            TestChain chain, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        String sku = chain.createItem(INITIAL_STOCK);
        FeedClient feed = new FeedClient(
                httpClient, chain.getHubs().api().getUrls(), chain.getClient().getAdminToken(), Duration.ofMinutes(1));
        try (KafkaProcesses kafka = new KafkaProcesses(directory, false)) {
            kafka.startAll();
            TopicReader.createTopic(kafka, TOPIC);
            try (TopicReader topic = new TopicReader(kafka, TOPIC, "read_committed");
                    SalesLoad load = new SalesLoad(
                            IntStream.range(0, 4)
                                    .mapToObj(till -> chain.createTill(till % 2 + 1))
                                    .toList(),
                            sku)) {
                load.waitForProgress();
                ExportPage export = feed.readExport(null, 10_000);
                int initialSaleCount = load.getSaleCount();
                recordCountListener = count -> load.setMaxSaleCount(initialSaleCount + count + MAX_BACKLOG_COUNT);
                recordCountListener.accept(0);
                Map<String, String> config = KafkaProcesses.createConnectorConfig(chain, TOPIC);
                config.put("escrow.sources", "1-2,2");
                assertThat(kafka.callWorker("PUT", CONFIG_PATH, config)
                                .path("message")
                                .asString())
                        .contains("escrow.sources");
                // Small pages keep a transaction open for most of the time, so that a crash interrupts one.
                config.putAll(Map.of(
                        "escrow.sources",
                        "hub,1,2-65535",
                        "tasks.max",
                        "2",
                        "escrow.page.size",
                        "3",
                        "escrow.start.cursor",
                        export.cursor()));
                assertThat(kafka.callWorker("PUT", CONFIG_PATH, config)
                                .path("name")
                                .asString(""))
                        .isEqualTo("escrow");
                waitForRecords(topic);

                kafka.killWorker();
                kafka.startWorker();
                waitForRecords(topic);

                kafka.killBroker();
                chain.getHubs().adjustItem(sku, Map.of("quantity", 5, "reason", "count"), "during-broker-crash");
                kafka.startBroker();
                // Connect fails a task whose transaction has timed out, and leaves its restart to the operator.
                waitForRecords(
                        topic,
                        () -> kafka.callWorker(
                                "POST", "/connectors/escrow/restart?includeTasks=true&onlyFailed=true", null));

                chain.getCluster().killNodes(List.of(NodeId.ofHub(1, 1), NodeId.ofHub(1, 2)));
                waitForRecords(topic);

                kafka.killWorker();
                List<Receipt> receipts = load.stopTills();
                kafka.startWorker();
                long expectedBalance = INITIAL_STOCK + 5 - receipts.size();
                waitUntilAsserted(() -> {
                    pollRecords(topic);
                    assertThat(computeBalance(export, sku)).isEqualTo(expectedBalance);
                });
                assertThat(valuesByKey).isEqualTo(readFeed(feed, export.cursor()));
            }
        }
    }

    private void waitForRecords(TopicReader topic) {
        waitForRecords(topic, () -> {});
    }

    /** Waits until both stores have a record that was sold after this call. */
    private void waitForRecords(TopicReader topic, ThrowingRunnable beforePoll) {
        Instant startTime = Instant.now();
        waitUntilAsserted(() -> {
            beforePoll.run();
            pollRecords(topic);
            assertThat(List.of("1", "2")).allSatisfy(store -> {
                assertThat(valuesByKey).containsKey(store);
                assertThat(Instant.parse(JsonMapper.shared()
                                .readTree(valuesByKey.get(store).getLast())
                                .get("recorded_at")
                                .asString()))
                        .isAfter(startTime);
            });
        });
    }

    private void pollRecords(TopicReader topic) {
        topic.pollRecords()
                .forEach(record -> valuesByKey
                        .computeIfAbsent(record.key(), _ -> new ArrayList<>())
                        .add(record.value()));
        recordCountListener.accept(
                valuesByKey.values().stream().mapToLong(List::size).sum());
    }

    private long computeBalance(ExportPage export, String sku) {
        long balance = export.balances().stream()
                .filter(row -> sku.equals(row.sku()))
                .mapToLong(ExportPage.Row::balance)
                .sum();
        for (String value : valuesByKey.values().stream().flatMap(List::stream).toList()) {
            JsonNode entry = JsonMapper.shared().readTree(value);
            balance += entry.at("/data/quantity").asLong(0)
                    - entry.at("/data/lines/0/quantity").asLong(0)
                    - entry.at("/already_exported/0/change").asLong(0);
        }
        return balance;
    }

    private static Map<String, List<String>> readFeed(FeedClient feed, String cursor) {
        Map<String, List<String>> jsonBySource = new TreeMap<>();
        FeedPage page = new FeedPage(List.of(), cursor, true);
        while (page.hasMore()) {
            page = feed.readFeed(page.cursor(), null, 1_000);
            page.entries()
                    .forEach(entry -> jsonBySource
                            .computeIfAbsent(entry.source(), _ -> new ArrayList<>())
                            .add(entry.json()));
        }
        return jsonBySource;
    }
}
