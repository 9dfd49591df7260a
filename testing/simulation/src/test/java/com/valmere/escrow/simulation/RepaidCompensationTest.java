package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore, a compensation that a credit has repaid explains no later missing unit, and an open one is not repeated. */
class RepaidCompensationTest extends CompensationFixture {
    @Test
    void deferredClaimOnAnItemIsCompensatedInFull() throws IOException {
        oversellTea();
        postTea(1, "/v1/deliveries", 24);
        simulator.runFor(COMPACTION_TIME_MS);
        long overrun = readTeaSliceIfCut() - 18;
        loseHubs();
        postTea(1, "/v1/sales", 18 + overrun);

        restoreTwice(3);

        assertThat(listQuantities()).containsExactly(6L, overrun);
    }

    @Test
    void newShortfallStaysSettledWhileAStoreIsMissing() throws IOException {
        createTea();
        postTea(1, "/v1/deliveries", 10);
        postTea(2, "/v1/deliveries", 1);
        simulator.runFor(COMPACTION_TIME_MS);
        cutOffStore(3);
        loseHubs();
        postTea(2, "/v1/sales", 4);
        restoreHubs();
        // The claims of a store's first epoch after the restore would wait for store 3.
        cutOffStore(1).heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        postOperation(
                1, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 10)), "goods_in_hand", true));
        simulator.runFor(SETTLE_TIME_MS);
        postTea(1, "/v1/deliveries", 1);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readTea("shortfall")).isEqualTo(2);
        assertThat(readTea("debt")).isZero();
    }

    @Test
    void deferredClaimOnAnAccountIsCompensatedInFull() throws IOException {
        repository.setDown(true);
        overdrawAccount();
        postPoints(3, "earn_points", 1_010);
        simulator.runFor(COMPACTION_TIME_MS);
        postPoints(3, "redeem_points", 995);
        loseHubs();
        postPoints(2, "redeem_points", 9);

        restoreTwice(1);

        assertThat(listQuantities()).containsExactly(10L, 4L);
    }

    /** The first restore writes the second compensation before it has added the returned one to the debt. */
    @Test
    void openCompensationsOfTwoLostLedgersAreNotRepeated() throws IOException {
        SimulatedNetwork.Cut firstCut = cutOffStore(1);
        SimulatedNetwork.Cut secondCut = cutOffStore(2);
        postPoints(1, "redeem_points", 10);
        postPoints(2, "redeem_points", 9);
        postPoints(3, "redeem_points", 1_000);
        uploadLogAndStopRepository();
        firstCut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        loseHubs();
        secondCut.heal();
        restoreHubsAndStopRepository();
        assertThat(listQuantities()).containsExactly(10L, 9L);

        loseHubs();
        restoreRepositoryAndHubs();

        assertThat(listQuantities()).containsExactlyInAnyOrder(10L, 9L);
    }

    /** No reply tells store 2 that the lost hubs have merged its cut, which the compensation of store 1 includes. */
    @Test
    void cutWhoseMergeWasNotAcknowledgedIsNotCompensatedAgain() throws IOException {
        repository.setDown(true);
        SimulatedNetwork.Cut firstCut = cutOffStore(2);
        SimulatedNetwork.Cut secondCut = cutOffStore(1);
        postPoints(2, "redeem_points", 5);
        postPoints(1, "redeem_points", 10);
        postPoints(3, "redeem_points", 991);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut replyFilter = simulator
                .getNetwork()
                .addFilter((_, recipient, channel, payload) -> !isStore(recipient, 2)
                        || !hasReply(
                                channel,
                                payload,
                                reply -> reply.getDirectivesCount() > 0
                                        || reply.getMode() == SessionMode.SESSION_MODE_CONNECTED));
        firstCut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readAccount("balance")).isEqualTo(4);
        secondCut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        assertThat(listQuantities()).containsExactly(6L);

        loseHubs();
        replyFilter.heal();
        restoreRepositoryAndHubs();

        assertThat(listQuantities()).containsExactly(6L);
    }

    @Test
    void debtInTheRepositoryThatALostDeliveryRepaidHidesNoOverrun() throws IOException {
        oversellTea();
        uploadLogAndStopRepository();
        postTea(1, "/v1/deliveries", 24);
        simulator.runFor(COMPACTION_TIME_MS);
        long overrun = readTeaSliceIfCut() - 18;
        loseHubs();
        postTea(1, "/v1/sales", 18 + overrun);

        restoreRepositoryAndHubs();

        assertThat(listQuantities()).containsExactly(6L, overrun);
        assertThat(readTea("debt")).isEqualTo(overrun);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void debtInTheRepositoryThatLostPointsRepaidHidesNoOverdraft(int lastMergedStore) throws IOException {
        overdrawAccount();
        uploadLogAndStopRepository();
        postPoints(3, "earn_points", 1_010);
        simulator.runFor(COMPACTION_TIME_MS);
        postPoints(3, "redeem_points", 995);
        loseHubs();
        postPoints(2, "redeem_points", 9);

        SimulatedNetwork.Cut cut = cutOffStore(lastMergedStore);
        restoreRepositoryAndHubs();
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listQuantities()).containsExactly(10L, 4L);
    }

    /** The loss is the handover of the connected sales and of the backorders, also if a restored shard merges it first. */
    @ParameterizedTest
    @CsvSource({"7, 0", "3, 3"})
    void aLossAfterConnectedSalesLeavesNothingMissing(long sold, long unfilledDebt) throws IOException {
        oversellTea();
        postTea(2, "/v1/deliveries", 24);
        postTea(1, "/v1/deliveries", 6 - unfilledDebt);
        simulator.runFor(SETTLE_TIME_MS);
        postTea(3, "/v1/sales", sold);
        simulator.runFor(SETTLE_TIME_MS);
        postTea(2, "/v1/counts", 0);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(List.of("shortfall", "debt")).map(this::readTea).containsExactly(0L, 0L);

        loseHubs();
        restoreRepositoryAndHubs();

        assertThat(List.of("shortfall", "debt")).map(this::readTea).containsExactly(0L, 0L);
        assertThat(listQuantities()).containsExactly(6L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overrunThatAVoidedDeliveryRevealsIsCompensatedInFull(boolean isVoidedBeforeRestore) throws IOException {
        oversellTea();
        postTea(2, "/v1/deliveries", 10);
        Map<String, ?> original = Map.of("till", "t", "sequence", lastSequence);
        postTea(1, "/v1/deliveries", 16);
        simulator.runFor(COMPACTION_TIME_MS);
        SimulatedNetwork.Cut cut = cutOffStore(1);
        postTea(1, "/v1/sales", 12);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        loseHubs();

        if (isVoidedBeforeRestore) {
            postOperation(2, "/v1/voids", Map.of("original", original));
        }
        restoreRepositoryAndHubs();
        if (!isVoidedBeforeRestore) {
            postOperation(2, "/v1/voids", Map.of("original", original));
        }
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listQuantities()).containsExactly(6L, 2L);
    }

    private void uploadLogAndStopRepository() {
        repository.setDown(false);
        simulator.runFor(COMPACTION_TIME_MS);
        repository.setDown(true);
    }

    private void postPoints(int store, String field, long points) {
        postOperation(store, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, field, points));
    }

    private long readAccount(String field) {
        return callHub("GET", "/v1/accounts/" + ACCOUNT, null).required(field).asLong();
    }
}
