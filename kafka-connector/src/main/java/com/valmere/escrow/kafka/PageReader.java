package com.valmere.escrow.kafka;

import com.valmere.escrow.client.FeedClient;
import com.valmere.escrow.client.FeedPage;
import com.valmere.escrow.client.LedgerRestoredException;
import com.valmere.escrow.client.StoreException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Turns the pages of one element of {@code escrow.sources} into records. Confined to one thread. */
final class PageReader {
    private static final Logger LOG = LoggerFactory.getLogger(PageReader.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final long IDLE_POLL_INTERVAL_MS = 200;

    private final HttpClientProvider httpClients;
    private final FeedSourceConfig config;
    private final Map<String, String> partition;
    private final boolean isPageAtomic;
    private final PageLimit limit;
    private HttpClient httpClient;
    private FeedClient client;
    private ReaderOffset offset;
    private boolean hasMore = true;

    /** @param isPageAtomic whether each page is a transaction of its own */
    PageReader(
            HttpClientProvider httpClients,
            FeedSourceConfig config,
            int readerIndex,
            ReaderOffset offset,
            boolean isPageAtomic) {
        this.httpClients = httpClients;
        this.config = config;
        this.partition = ReaderOffset.createPartition(readerIndex);
        this.offset = offset;
        this.isPageAtomic = isPageAtomic;
        this.limit = new PageLimit(config.getInt(FeedSourceConfig.PAGE_SIZE), REQUEST_TIMEOUT);
        this.httpClient = httpClients.getClient();
        this.client = createClient(httpClient, config);
    }

    private static FeedClient createClient(HttpClient httpClient, FeedSourceConfig config) {
        return new FeedClient(
                httpClient,
                config.getUrls(),
                config.getPassword(FeedSourceConfig.TOKEN).value(),
                REQUEST_TIMEOUT);
    }

    /** Blocks until a page has entries, also for as long as the hubs are unavailable. */
    List<SourceRecord> readRecords() throws InterruptedException {
        while (true) {
            if (!hasMore) {
                Thread.sleep(IDLE_POLL_INTERVAL_MS);
            }
            FeedPage page = readPage();
            List<SourceRecord> records = createRecords(page);
            offset = new ReaderOffset(offset.sources(), page.cursor());
            hasMore = page.hasMore();
            if (!records.isEmpty()) {
                return records;
            }
        }
    }

    private FeedPage readPage() throws InterruptedException {
        HttpClient currentHttpClient = httpClients.getClient();
        if (!currentHttpClient.equals(httpClient)) {
            httpClient = currentHttpClient;
            client = createClient(httpClient, config);
        }
        long startNs = System.nanoTime();
        try {
            FeedPage page = client.readFeed(offset.cursor(), offset.sources(), limit.getValue());
            limit.recordPage(Duration.ofNanos(System.nanoTime() - startNs));
            return page;
        } catch (LedgerRestoredException e) {
            return handleRestore(e);
        } catch (StoreException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            if (!e.getCode().equals(StoreException.UNAVAILABLE)) {
                throw new ConnectException(
                        "The hubs rejected the read of the sources " + offset.sources() + ": " + e.getMessage()
                                + ". Check " + FeedSourceConfig.URLS + ", " + FeedSourceConfig.TOKEN + " and "
                                + FeedSourceConfig.START_CURSOR + ".",
                        e);
            }
            limit.recordTimeout();
            LOG.warn("No hub serves the sources {}; retrying. {}", offset.sources(), e.getMessage());
            return new FeedPage(List.of(), offset.cursor(), false);
        }
    }

    private FeedPage handleRestore(LedgerRestoredException restore) {
        if (config.getString(FeedSourceConfig.ON_RESTORE).equals("fail")) {
            throw new ConnectException(
                    "ledger_restored: the hubs were restored without a repository, and may lack entries of the sources "
                            + offset.sources() + " that the topic has. Set " + FeedSourceConfig.ON_RESTORE
                            + "=continue to write a ledger_restored record and read those sources again.",
                    restore);
        }
        LOG.warn(
                "The hubs were restored without a repository. Entries of the sources {} will be repeated.",
                offset.sources());
        ObjectNode entry = JsonNodeFactory.instance
                .objectNode()
                .put(
                        "id",
                        "restored-" + offset.sources() + "-"
                                + Integer.toHexString(offset.cursor().hashCode()))
                .put("type", "ledger_restored");
        entry.putObject("data").put("sources", offset.sources());
        return new FeedPage(
                List.of(new FeedPage.Entry(FeedPage.HUB_SOURCE, entry.toString())), restore.getCursor(), true);
    }

    /** No cursor points into a page. So unless the page is atomic, all its records but the last have the previous cursor. */
    private List<SourceRecord> createRecords(FeedPage page) {
        String topic = config.getString(FeedSourceConfig.TOPIC);
        Map<String, String> endOffset = new ReaderOffset(offset.sources(), page.cursor()).toMap();
        Map<String, String> innerOffset = isPageAtomic ? endOffset : offset.toMap();
        List<SourceRecord> records = new ArrayList<>(page.entries().size());
        for (FeedPage.Entry entry : page.entries()) {
            boolean isLast = records.size() == page.entries().size() - 1;
            records.add(new SourceRecord(
                    partition,
                    isLast ? endOffset : innerOffset,
                    topic,
                    Schema.STRING_SCHEMA,
                    entry.source(),
                    Schema.STRING_SCHEMA,
                    entry.json()));
        }
        return records;
    }
}
