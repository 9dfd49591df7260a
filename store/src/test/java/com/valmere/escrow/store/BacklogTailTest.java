package com.valmere.escrow.store;

import static com.valmere.escrow.store.StoreFixture.createBasket;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.link.BacklogSummarizer;
import com.valmere.escrow.store.link.ReportSettings;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.state.StoreState;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sums of the events between a cut's summaries and the heal. */
class BacklogTailTest {
    private static final int SUMMARIZED_EVENT_COUNT = 30;
    private static final ReportSettings WITH_TAIL = createSettings(1_000, 2);
    private static final ReportSettings WITHOUT_TAIL = createSettings(1_000, 400);
    private static final List<String> SKUS = List.of("milk", "bread", "salt", "tea");

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void theFirstReportEqualsThatOfOneScan(long seed) {
        assertThat(listFirstReports(seed, WITH_TAIL))
                .hasSize(2)
                .allMatch(report -> report.contains("key_count"))
                .isEqualTo(listFirstReports(seed, WITHOUT_TAIL));
    }

    @Test
    void aLongBacklogsEpochsBeginOneMergeAfterAnother() {
        StoreFixture store = createStoreWithSummary(new ReportSettings(1_000, 2, 8, SUMMARIZED_EVENT_COUNT));
        StoreState state = store.getState(store.getLeader());
        store.simulator.getNetwork().healAll();
        store.simulator.runUntil(
                () -> state.getSession(1).isLive() || state.getSession(2).isLive());
        store.hubs.queuesCompleteReports = true;

        store.simulator.runFor(2_000);
        assertThat(state.getSession(1).isLive())
                .isNotEqualTo(state.getSession(2).isLive());

        store.hubs.queuesCompleteReports = false;
        store.simulator.runUntil(() -> state.getMode() != Mode.PARTITIONED, 1_500);
    }

    @Test
    void theTailFollowsTheLog() {
        assertThat(countSummedEvents(WITH_TAIL)).isEqualTo(SKUS.size());
    }

    @Test
    void theTailLeavesRoomForLaterEvents() {
        assertThat(countSummedEvents(createSettings(2, 2))).isLessThan(SKUS.size());
    }

    private static ReportSettings createSettings(int maxKeyCount, int maxInlineEventCount) {
        return new ReportSettings(maxKeyCount, maxInlineEventCount, 400, SUMMARIZED_EVENT_COUNT);
    }

    private static StoreFixture createStoreWithSummary(ReportSettings settings) {
        StoreFixture store = new StoreFixture(1, new StoreSettings(LogSettings.DEFAULT, settings));
        SKUS.forEach(sku -> store.addItem(sku, 1_000));
        store.cutLink();
        store.waitForPartition();
        for (int sale = 0; sale < SUMMARIZED_EVENT_COUNT; sale++) {
            store.sellItem("milk", 1);
        }
        store.simulator.runFor(2_000);
        return store;
    }

    /** Sells each item once after a summary, and returns how many of those sales the first report need not scan. */
    private static long countSummedEvents(ReportSettings settings) {
        StoreFixture store = createStoreWithSummary(settings);
        StoreState state = store.getState(store.getLeader());
        BacklogSummarizer summarizer =
                new BacklogSummarizer(store.getHost(NodeId.ofStore(2, 1)).start(), settings);
        long startPosition = state.getLog().getPosition();
        store.simulator.await(summarizer.extendSummaries(state));
        for (String sku : SKUS) {
            store.sellItem(sku, 1);
            summarizer.extendTail(state);
            store.simulator.runFor(1_000);
        }
        Report.Builder report =
                Report.newBuilder().setShard(1).setStartPosition(startPosition).setEndPosition(startPosition);
        summarizer.addSummedTail(report, state.getLog().getPosition());
        return report.getEndPosition() - startPosition;
    }

    /** Returns their text, without the fields that depend on times, which differ between two runs by a millisecond. */
    private static List<String> listFirstReports(long seed, ReportSettings settings) {
        StoreFixture store = createStoreWithSummary(settings);
        SplittableRandom random = new SplittableRandom(seed);
        for (int index = 0; index < 60; index++) {
            String path = List.of("sales", "sales", "deliveries", "counts", "write-offs", "voids")
                    .get(random.nextInt(6));
            int originalSequence = SUMMARIZED_EVENT_COUNT + index - random.nextInt(10);
            Map<String, ?> body = path.equals("voids")
                    ? Map.of("original", Map.of("till", StoreFixture.TILL, "sequence", originalSequence))
                    : createBasket(SKUS.get(random.nextInt(SKUS.size())), random.nextInt(1, 50));
            assertThat(store.postOperation("/v1/" + path, body).status()).isIn(200, 201, 409);
            // The last operations follow the tail's last extension.
            store.simulator.runFor(index < 55 ? 400 : 0);
        }
        store.hubs.shards.forEach(shard -> shard.acceptedReports.clear());
        store.reconnectStore();
        return store.hubs.shards.stream()
                .map(shard -> shard.acceptedReports.stream()
                        .filter(report -> !report.getIsPartial())
                        .findFirst()
                        .orElseThrow())
                .map(report -> report.toString().replaceAll("(end_hash|end_fingerprint|_ms): \\d+", ""))
                .toList();
    }
}
