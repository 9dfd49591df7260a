package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.client.FeedClient;
import com.valmere.escrow.client.FeedPage;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.KafkaProcesses;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import com.valmere.escrow.systemtests.harness.TopicReader;
import com.valmere.escrow.systemtests.harness.Waits;
import java.lang.management.ManagementFactory;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Measures the connector's rate and delay, as docs/feed.md describes. It runs only if {@code -Dtest} names it. */
@ExtendWith(ChainExtension.class)
class KafkaConnectorBenchmark {
    private static final int STORE_COUNT = 4;
    private static final int TILLS_PER_STORE = 32;
    private static final int ITEM_COUNT = 5_000;
    private static final int BACKLOG_SALE_COUNT = Integer.getInteger("backlog", 300_000);
    private static final int ROUND_COUNT = 4;
    private static final Duration DELAY_MEASUREMENT_TIME = Duration.ofSeconds(20);

    /** Checks that each till's sales arrive once and in order, and hashes each store's entries. */
    private static final class Checker {
        private final Map<String, Long> sequenceByTill = new HashMap<>();
        private final Map<String, Long> hashByStore = new HashMap<>();
        private final Histogram delaysMs = new Histogram(2);
        private long entryCount;
        private long sizeBytes;

        void addEntry(String store, String json) {
            long sequence = Long.parseLong(findText(json, "\"sequence\":", ','));
            if (sequenceByTill.merge(findText(json, "\"till\":", ','), 1L, Long::sum) != sequence) {
                throw new AssertionError("a sale is missing, repeated or reordered before " + json);
            }
            hashByStore.merge(store, (long) json.hashCode(), (previous, hash) -> previous * 1_000_003 + hash);
            entryCount++;
            sizeBytes += json.length();
        }

        void pollTopic(TopicReader topic, boolean recordsDelay) {
            topic.pollRecords().forEach(record -> {
                addEntry(record.key(), record.value());
                if (recordsDelay) {
                    delaysMs.recordValue(System.currentTimeMillis()
                            - Instant.parse(findText(record.value(), "\"recorded_at\":\"", '"'))
                                    .toEpochMilli());
                }
            });
        }

        private static String findText(String json, String prefix, char terminator) {
            int start = json.indexOf(prefix) + prefix.length();
            return json.substring(start, json.indexOf(terminator, start));
        }
    }

    private final AtomicLong saleCount = new AtomicLong();
    private volatile boolean isStopped;

    @Test
    @DedicatedChain(storeCount = STORE_COUNT)
    void measureRateAndDelay(TestChain chain, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (KafkaProcesses kafka = new KafkaProcesses(directory, true)) {
            CompletableFuture<Void> tills = startTills(chain);
            kafka.startAll();
            while (saleCount.get() < BACKLOG_SALE_COUNT && !tills.isDone()) {
                Thread.sleep(100);
            }
            for (int round = 1; round <= ROUND_COUNT; round++) {
                assertThat(tills).as("the tills").isNotDone();
                String name = "feed-" + round;
                TopicReader.createTopic(kafka, name);
                try (TopicReader topic = new TopicReader(kafka, name, "read_committed")) {
                    Map<String, String> config = KafkaProcesses.createConnectorConfig(chain, name);
                    config.putAll(Map.of("escrow.sources", "1,2,3,4", "tasks.max", "4"));
                    assertThat(kafka.callWorker("PUT", "/connectors/" + name + "/config", config)
                                    .has("name"))
                            .isTrue();
                    Checker checker = measureRate(kafka, topic);
                    if (round == ROUND_COUNT) {
                        measureDelay(topic, checker);
                        isStopped = true;
                        tills.join();
                        checkAllEntries(chain, topic, checker);
                    }
                    kafka.callWorker("DELETE", "/connectors/" + name, null);
                }
            }
        } finally {
            isStopped = true;
        }
    }

    /** Times a new connector from its first committed page to the number of sales that preceded it. */
    private Checker measureRate(KafkaProcesses kafka, TopicReader topic) {
        Checker checker = new Checker();
        long backlogCount = saleCount.get();
        while (checker.entryCount == 0) {
            checker.pollTopic(topic, false);
        }
        long startNs = System.nanoTime();
        long firstEntryCount = checker.entryCount;
        long firstSaleCount = saleCount.get();
        Duration firstCpuTime = kafka.getWorkerCpuTime();
        while (checker.entryCount < backlogCount) {
            checker.pollTopic(topic, false);
        }
        double seconds = (System.nanoTime() - startNs) / 1e9;
        long entryCount = checker.entryCount - firstEntryCount;
        System.out.printf(
                "entries=%d entries_per_s=%.0f entry_bytes=%d sales_per_s=%.0f worker_cpu_us_per_entry=%.1f load_average=%.0f%n",
                entryCount,
                entryCount / seconds,
                checker.sizeBytes / checker.entryCount,
                (saleCount.get() - firstSaleCount) / seconds,
                kafka.getWorkerCpuTime().minus(firstCpuTime).toNanos() / 1e3 / entryCount,
                getLoadAverage());
        return checker;
    }

    private void measureDelay(TopicReader topic, Checker checker) {
        pollFor(DELAY_MEASUREMENT_TIME.dividedBy(2), topic, checker, false);
        long firstSaleCount = saleCount.get();
        pollFor(DELAY_MEASUREMENT_TIME, topic, checker, true);
        System.out.printf(
                "sales_per_s=%d delay_p50_ms=%d delay_p99_ms=%d delay_max_ms=%d load_average=%.0f%n",
                (saleCount.get() - firstSaleCount) / DELAY_MEASUREMENT_TIME.toSeconds(),
                checker.delaysMs.getValueAtPercentile(50),
                checker.delaysMs.getValueAtPercentile(99),
                checker.delaysMs.getMaxValue(),
                getLoadAverage());
    }

    private static void pollFor(Duration duration, TopicReader topic, Checker checker, boolean recordsDelay) {
        long endNs = System.nanoTime() + duration.toNanos();
        while (System.nanoTime() - endNs < 0) {
            checker.pollTopic(topic, recordsDelay);
        }
    }

    private void checkAllEntries(TestChain chain, TopicReader topic, Checker checker) {
        Waits.waitUntilAsserted(() -> {
            checker.pollTopic(topic, false);
            assertThat(checker.entryCount).isEqualTo(saleCount.get());
        });
        Checker expected = new Checker();
        try (HttpClient httpClient = HttpClient.newHttpClient()) {
            FeedClient feed = new FeedClient(
                    httpClient,
                    chain.getHubs().api().getUrls(),
                    chain.getClient().getAdminToken(),
                    Duration.ofMinutes(1));
            for (FeedPage page = new FeedPage(List.of(), FeedClient.START_CURSOR, true); page.hasMore(); ) {
                page = feed.readFeed(page.cursor(), "1-" + STORE_COUNT, 10_000);
                page.entries().forEach(entry -> expected.addEntry(entry.source(), entry.json()));
            }
        }
        assertThat(checker.hashByStore).isEqualTo(expected.hashByStore);
        System.out.printf("checked_entries=%d%n", checker.entryCount);
    }

    private CompletableFuture<Void> startTills(TestChain chain) {
        chain.getHubs()
                .api()
                .sendRequest(
                        "POST",
                        "/v1/imports/products",
                        Map.of(
                                "rows",
                                IntStream.range(0, ITEM_COUNT)
                                        .mapToObj(item -> Map.of(
                                                "sku",
                                                formatSku(item),
                                                "name",
                                                "Item",
                                                "unit",
                                                "each",
                                                "stock",
                                                1_000_000_000))
                                        .toList()));
        // Its slices follow those of the other items.
        chain.createItem(1_000);
        return CompletableFuture.allOf(IntStream.range(0, STORE_COUNT * TILLS_PER_STORE)
                .mapToObj(index -> chain.createTill(index % STORE_COUNT + 1))
                .map(till -> CompletableFuture.runAsync(() -> sellUntilStopped(till), Thread.ofVirtual()::start))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void sellUntilStopped(Till till) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        while (!isStopped) {
            List<?> lines = random.ints(10, 0, ITEM_COUNT)
                    .mapToObj(item -> Map.of("sku", formatSku(item), "quantity", 1, "unit_price", 99 + item % 900))
                    .toList();
            assertThat(till.postOperation("/v1/sales", Map.of("lines", lines)).status())
                    .isEqualTo(201);
            saleCount.incrementAndGet();
        }
    }

    private static String formatSku(int item) {
        return "SKU" + (1_000_000_000L + 7_919L * item);
    }

    private static double getLoadAverage() {
        return ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
    }
}
