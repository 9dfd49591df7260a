package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A repair completes although its data exceeds one command or one reply. */
class LargeRepairTest extends SalvageFixture {
    private static final int CONCURRENT_REQUEST_COUNT = 100;

    @Test
    void salvageRunsMoreQueuedChargesThanOneCommandHolds() {
        int chargeCount = 8_250;
        String text = "\u4ed5".repeat(256);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        sendRequests(
                chargeCount,
                _ -> createWrite(1, "/v1/supplier-charges", Map.of("supplier", text, "reference", text, "amount", 5)));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        salvageStore();

        simulator.runUntil(() -> supplierRequestCount >= chargeCount);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        assertBalances(1);
        assertThat(supplierRequestCount).isEqualTo(chargeCount);
    }

    @Test
    void rebuiltStoreGetsEveryTillInSmallRepliesDespiteALostPage() throws IOException {
        int tillCount = 4_500;
        sendRequests(tillCount, LargeRepairTest::createTillSale);
        simulator.runFor(UPLOAD_TIME_MS);
        IntSummaryStatistics replySizes = new IntSummaryStatistics();
        simulator.getNetwork().addFilter((_, recipient, channel, payload) -> {
            if (channel != Channel.SESSION || !isStore(recipient, 1) || payload.size() < 8 << 10) {
                return true;
            }
            replySizes.accept(payload.size());
            return replySizes.getCount() != 3;
        });

        rebuildStore(List.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(replySizes.getMax()).isLessThan(32 << 10);
        assertThat(replySizes.getSum()).isLessThan(100L * tillCount);
        assertThat(sendRequests(tillCount, LargeRepairTest::createTillSale)).containsOnly(410);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        assertBalances(tillCount + 1);
    }

    @Test
    void rebuiltStoreGetsMoreOrdersAndPendingLinesThanOneCommandHolds() throws IOException {
        String till = "\u4e2d".repeat(64);
        int orderCount = 5_000;
        int deliveryCount = 100;
        postOperation(1, "/v1/deliveries", Map.of("lines", createLines(orderCount)));
        simulator.runFor(SETTLE_TIME_MS);
        sendRequests(
                orderCount,
                index -> Request.ofWrite(
                        STORE_NODES,
                        "POST",
                        "/v1/sales",
                        Map.of("till", till, "sequence", index + 1, "order", true, "lines", createLines(1))));
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        for (int delivery = 1; delivery <= deliveryCount; delivery++) {
            String prefix = "\u4e2d".repeat(57) + delivery + "-";
            List<?> lines = IntStream.range(0, 100)
                    .mapToObj(line -> Map.of("sku", prefix + line, "quantity", 1))
                    .toList();
            client.await(Request.ofWrite(
                    STORE_NODES,
                    "POST",
                    "/v1/deliveries",
                    Map.of(
                            "till",
                            till,
                            "sequence",
                            orderCount + delivery,
                            "reason",
                            "transfer",
                            "from_store",
                            2,
                            "reference",
                            "\u4e2d".repeat(256),
                            "lines",
                            lines)));
        }
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        rebuildStore(List.of());
        simulator.runFor(SETTLE_TIME_MS);

        sellItems(1, 1);
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", till, "sequence", orderCount)));
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/items/apple"))
                        .required("ordered")
                        .asInt())
                .isEqualTo(orderCount - 1);
    }

    /** The found disks end after the backlog, and before the last sale that the shards have merged. */
    @Test
    void backlogWithoutRequestHashesStaysInTheBalancesAndCountsOnce() throws IOException {
        int saleCount = 2 * ReportHashes.MAX_REPORT_HASH_COUNT;
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        sendRequests(saleCount, _ -> createSale(1));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();
        rebuildStore(List.of());
        assertBalances(saleCount + 1);
        assertThat(callHub("GET", "/internal/stores/1/salvage", null)
                        .required("gap_sums")
                        .findValuesAsString("balance_change"))
                .containsOnly("-1");

        salvage.restartStores(List.of(1), logs);
        runAudit("?book_gaps=1");

        assertThat(listArchivedSequences()).hasSize(saleCount);
        assertBalances(saleCount + 1);
    }

    private static Request createTillSale(int till) {
        Map<String, ?> body = Map.of("till", "%064d".formatted(till), "sequence", 1, "lines", createLines(1));
        return Request.ofWrite(STORE_NODES, "POST", "/v1/sales", body);
    }

    /** Returns the statuses. */
    private List<Integer> sendRequests(int requestCount, IntFunction<Request> requestFactory) {
        List<Integer> statuses = new ArrayList<>();
        while (statuses.size() < requestCount) {
            int endIndex = Math.min(requestCount, statuses.size() + CONCURRENT_REQUEST_COUNT);
            IntStream.range(statuses.size(), endIndex)
                    .mapToObj(requestFactory)
                    .forEach(request -> client.send(request, answer -> statuses.add(answer.status())));
            simulator.runUntil(() -> statuses.size() == endIndex);
        }
        return statuses;
    }
}
