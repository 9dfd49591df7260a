package com.valmere.escrow.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.source.TransactionContext;

/** Returns one page from each poll. Each reader fetches its next page on its own thread while the worker writes the previous one. */
public final class FeedSourceTask extends SourceTask {
    static final String TASK_INDEX = "escrow.task.index";
    static final String TASK_COUNT = "escrow.task.count";

    private static final long POLL_TIMEOUT_MS = 500;

    private final ExecutorService readerThreads = Executors.newCachedThreadPool();

    /** An element returns a page's records, or throws its reader's failure. */
    private final BlockingQueue<Supplier<List<SourceRecord>>> pages = new SynchronousQueue<>(true);

    @Override
    public String version() {
        return FeedSourceConnector.VERSION;
    }

    @Override
    public void start(Map<String, String> properties) {
        FeedSourceConfig config = new FeedSourceConfig(properties);
        List<ReaderOffset> offsets = readOffsets(config);
        HttpClientProvider httpClients = new HttpClientProvider(config.getString(FeedSourceConfig.CA_FILE));
        int taskCount = Integer.parseInt(properties.getOrDefault(TASK_COUNT, "1"));
        for (int index = Integer.parseInt(properties.getOrDefault(TASK_INDEX, "0"));
                index < offsets.size();
                index += taskCount) {
            PageReader reader = new PageReader(
                    httpClients, config, index, offsets.get(index), context.transactionContext() != null);
            readerThreads.execute(() -> runReader(reader));
        }
    }

    /** Checks the offsets of all readers, because another reader's former sources may now be this task's. */
    private List<ReaderOffset> readOffsets(FeedSourceConfig config) {
        List<String> sources = config.getList(FeedSourceConfig.SOURCES);
        Map<Map<String, String>, Map<String, Object>> offsetByPartition = context.offsetStorageReader()
                .offsets(IntStream.range(0, FeedSourceConfig.MAX_READER_COUNT)
                        .mapToObj(ReaderOffset::createPartition)
                        .toList());
        List<ReaderOffset> offsets = new ArrayList<>();
        for (int index = 0; index < FeedSourceConfig.MAX_READER_COUNT; index++) {
            Map<String, Object> stored = offsetByPartition.get(ReaderOffset.createPartition(index));
            if (stored != null) {
                ReaderOffset offset = ReaderOffset.parseOffset(stored);
                if (index >= sources.size() || !sources.get(index).equals(offset.sources())) {
                    throw new ConnectException(FeedSourceConfig.SOURCES + " must have '" + offset.sources()
                            + "' at index " + index + ", as its stored offset does, but is " + sources
                            + ". Restore the setting, or reset the connector's offsets.");
                }
                offsets.add(offset);
            } else if (index < sources.size()) {
                offsets.add(new ReaderOffset(sources.get(index), config.getString(FeedSourceConfig.START_CURSOR)));
            }
        }
        return offsets;
    }

    private void runReader(PageReader reader) {
        try {
            try {
                while (true) {
                    List<SourceRecord> records = reader.readRecords();
                    pages.put(() -> records);
                }
            } catch (RuntimeException | Error failure) {
                pages.put(() -> {
                    throw failure;
                });
            }
        } catch (InterruptedException e) {
            // The task has stopped.
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
        Supplier<List<SourceRecord>> page = pages.poll(POLL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        if (page == null) {
            return List.of();
        }
        List<SourceRecord> records = page.get();
        TransactionContext transactions = context.transactionContext();
        if (transactions != null) {
            // A worker that stops within a batch would fulfill a request to commit the batch.
            transactions.commitTransaction(records.get(records.size() - 1));
        }
        return records;
    }

    @Override
    public void stop() {
        readerThreads.shutdownNow();
    }
}
