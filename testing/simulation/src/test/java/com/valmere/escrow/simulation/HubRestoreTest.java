package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All hubs are destroyed, and restored from the repository. No operator does anything else. */
class HubRestoreTest extends ResetFixture {
    @Override
    long getDeduplicationWindowMs() {
        return Duration.ofDays(1).toMillis();
    }

    /** @param lostTailMs how long the repository is down before the hubs are destroyed */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 20000", "4000, 0", "20000, 5000"})
    void noTillStopsAndEverySaleCountsOnce(long lostTailMs, long downtimeMs) throws IOException {
        int saleCount = 1_200;
        Map<Integer, SaleResult> results = scheduleSales(saleCount, 50);
        simulator.runFor(5_000);
        repository.setDown(lostTailMs > 0);
        simulator.runFor(lostTailMs);
        sellItems(1, 5_000);
        // The sale has emptied slices, and no store can borrow during the downtime.
        STORES.forEach(store -> postOperation(store, "/v1/deliveries", Map.of("lines", createLines(400))));
        simulator.runFor(300);

        HostSteps.destroyHubs(simulator, cluster);
        simulator.runFor(downtimeMs);
        repository.setDown(false);
        HostSteps.restoreHubs(simulator, cluster);
        simulator.runFor(SETTLE_TIME_MS);
        assertAllConnected();
        simulator.runUntil(() -> results.size() == saleCount);

        assertThat(results.values()).map(SaleResult::status).containsOnly(201);
        assertThat(results.values())
                .as("sales wait for at most a borrow")
                .allMatch(result -> result.durationMs() < 1_200);
        simulator.runFor(SETTLE_TIME_MS);
        assertBalances(5_000 + saleCount);
        assertExactlySellable(10_200 - 5_000 - saleCount);
        assertThat(listCompensatedQuantities()).isEmpty();
        assertThat(listDiscrepancies()).isEmpty();
    }

    @Test
    void hubsAreRestoredAgainDuringTheResets() throws IOException {
        for (long delayMs = 500; delayMs <= 4_000; delayMs += 250) {
            sellItems(1 + (int) (delayMs / 250 % 3), 100);
            HostSteps.destroyAndRestoreHubs(simulator, cluster);
            simulator.runFor(delayMs);
        }
        simulator.runFor(SETTLE_TIME_MS);

        assertBalances(1_500);
        assertExactlySellable(7_500);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "2, false", "2, true"})
    void chargeRunsOnce(int downtimeDays, boolean isInLostTail) throws IOException {
        repository.setDown(isInLostTail);
        postOperation(1, "/v1/supplier-charges", CHARGE);

        restoreHubs(downtimeDays);

        assertThat(listActionStates()).containsExactly("done");
        assertThat(supplierRequestCount).isOne();
    }

    @Test
    void cardAndAccountAreRestoredWithoutTheirStore() throws IOException {
        String code = issueCard(1, 500);
        assertThat(signUp(1, "77")).isEqualTo("201");
        assertThat(payByCard(2, code, 200)).isEqualTo(201);

        SimulatedNetwork.Cut cut = cutStore();

        restoreHubs(0);

        assertThat(signUp(2, "77")).isEqualTo("already_exists");
        assertThat(createItem("tea")).isEqualTo(201);
        assertThat(callHub("GET", "/v1/balances", null).required("balances").valueStream())
                .filteredOn(row -> row.required("kind").asString().equals("gift_card"))
                .map(row -> row.required("balance").asLong())
                .containsExactly(300L);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(payByCard(3, code, 301)).isEqualTo(409);
        assertThat(payByCard(3, code, 300)).isEqualTo(201);
        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
    }

    @Test
    void grantOfTheLostTailThatIsGrantedAgainIsCompensated() throws IOException {
        String code = issueCard(1, 500);
        callHub("POST", "/v1/stores/1/retire", Map.of());
        simulator.runFor(SETTLE_TIME_MS);
        repository.setDown(true);
        assertThat(payByCard(2, code, 500)).isEqualTo(201);
        List<StoppedLog> lostLogs = copyLogs(2);
        ApiClient.getStoreNodes(2).forEach(this::destroyNode);
        restoreHubs(0);
        assertThat(payByCard(3, code, 500)).isEqualTo(409);
        callHub("POST", "/v1/stores/2/retire", Map.of("force", true));
        assertThat(payByCard(3, code, 500)).isEqualTo(409);
        salvage.rebuildStores(List.of(2), List.of());
        assertThat(payByCard(3, code, 500)).isEqualTo(201);

        salvage.rebuildStores(List.of(2), lostLogs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listCompensatedQuantities()).containsExactly("500");
    }

    @Test
    void spendingOfTheLostTailCountsAgainstTheAllowance() throws IOException {
        repository.setDown(true);
        redeemPoints(2, 1_000);
        simulator.runFor(COMPACTION_TIME_MS);
        // Store 2 learns of the restore and gets the restored allowances, but the shard merges none of its reports.
        simulator
                .getNetwork()
                .addFilter((sender, _, channel, payload) ->
                        !isStore(sender, 2) || channel != Channel.SESSION || !hasReset(payload));

        restoreHubs(0);

        Map<String, ?> sale = Map.of("lines", createLines(1), "account", ACCOUNT, "redeem_points", 1);
        assertThat(client.awaitAnswer(createWrite(2, "/v1/sales", sale)).status())
                .isEqualTo(409);
    }

    private static boolean hasReset(ByteString payload) {
        try {
            return StoreMessage.parseFrom(payload).getReportsList().stream().anyMatch(Report::hasReset);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void restoreHubs(int downtimeDays) throws IOException {
        simulator.runFor(UPLOAD_TIME_MS);
        HostSteps.destroyHubs(simulator, cluster);
        shiftWallClocks(listHubNodes(), downtimeDays);
        repository.setDown(false);
        HostSteps.restoreHubs(simulator, cluster);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }
}
