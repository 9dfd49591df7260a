package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A member has a compensated debt of 100 points, which earned points repay before they are reversed. */
class RepaidDebtTest extends BalanceFixture {
    @Test
    void aVoidRestoresTheDebtWithoutAnotherCompensation() {
        overdrawAccount();
        for (long points : List.of(100L, 30L, 250L)) {
            voidSale(earnPoints(points));
        }

        assertThat(readAccount(ACCOUNT).required("debt").asLong()).isEqualTo(100);
        assertThat(listCompensatedPoints()).containsExactly("100");
        assertCleanAudit();
    }

    @Test
    void theVoidOfPointsThatWereSpentIsCompensated() {
        overdrawAccount();
        earnPoints(100);
        int sequence = earnPoints(40);
        assertThat(redeemPoints(2, ACCOUNT, 40)).isEqualTo(ACCEPTED);

        voidSale(sequence);

        assertThat(listCompensatedPoints()).containsExactly("100", "40");
    }

    @Test
    void aVoidInALaterCutRestoresTheDebtWithoutAnotherCompensation() {
        overdrawAccount();
        int sequence = earnPoints(100);
        SimulatedNetwork.Cut cut = cutOffStore(2);

        voidSale(sequence);
        healCut(cut);

        assertThat(listCompensatedPoints()).containsExactly("100");
    }

    @Test
    void aReturnInALaterCutIsCompensatedOnlyBeyondTheRepaidDebt() {
        overdrawAccount();
        earnPoints(100);
        SimulatedNetwork.Cut cut = cutOffStore(2);

        postOperation(2, "/v1/returns", Map.of("lines", List.of(), "account", ACCOUNT, "reverse_points", 130));
        healCut(cut);

        assertThat(readAccount(ACCOUNT).required("debt").asLong()).isEqualTo(130);
        assertThat(listCompensatedPoints()).containsExactly("100", "30");
        assertCleanAudit();
    }

    @Test
    void aRoamingRedemptionAfterTheRepaymentIsCompensated() {
        overdrawAccount();
        earnPoints(164);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutOffStore(3);

        assertThat(redeemPoints(3, ACCOUNT, 64)).isEqualTo(ACCEPTED);
        assertThat(redeemPoints(2, ACCOUNT, 64)).isEqualTo(ACCEPTED);
        healCut(cut);

        assertThat(listCompensatedPoints()).containsExactly("100", "64");
    }

    @Test
    void aSalvagedVoidRestoresTheDebtWithoutAnotherCompensation() throws IOException {
        overdrawAccount();
        int sequence = earnPoints(1, 100);

        salvageOperations(() -> voidSale(1, sequence));

        assertThat(readAccount(ACCOUNT).required("debt").asLong()).isEqualTo(100);
        assertThat(listCompensatedPoints()).containsExactly("100");
        assertCleanAudit();
    }

    @Test
    void aSalvagedReturnIsCompensatedOnlyBeyondTheRepaidDebt() throws IOException {
        overdrawAccount();
        earnPoints(100);

        salvageOperations(() ->
                postOperation(1, "/v1/returns", Map.of("lines", List.of(), "account", ACCOUNT, "reverse_points", 130)));

        assertThat(listCompensatedPoints()).containsExactly("100", "30");
        assertCleanAudit();
    }

    @Test
    void theVoidOfPointsThatASalvagedSaleHasSpentIsCompensated() throws IOException {
        overdrawAccount();
        earnPoints(1, 140);
        salvageOperations(() -> {
            earnPoints(1, 50);
            assertThat(redeemPoints(1, ACCOUNT, 40)).isEqualTo(ACCEPTED);
        });

        postOperation(2, "/v1/returns", Map.of("lines", List.of(), "account", ACCOUNT, "reverse_points", 80));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listCompensatedPoints()).containsExactly("100", "30");
        assertCleanAudit();
    }

    /** Store 1 records {@code operations} in a cut and is rebuilt, and its disks are found later. */
    private void salvageOperations(Runnable operations) throws IOException {
        SimulatedNetwork.Cut cut = cutOffStore(1);
        operations.run();
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(List.of());
        salvage.restartStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void overdrawAccount() {
        SimulatedNetwork.Cut cut = cutOffStore(1);
        assertThat(redeemPoints(1, ACCOUNT, 600)).isEqualTo(ACCEPTED);
        assertThat(redeemPoints(2, ACCOUNT, 500)).isEqualTo(ACCEPTED);
        healCut(cut);
    }

    /** Returns the sale's sequence once it is merged. */
    private int earnPoints(long points) {
        return earnPoints(2, points);
    }

    private int earnPoints(int store, long points) {
        postOperation(store, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "earn_points", points));
        simulator.runFor(UPLOAD_TIME_MS);
        return lastSequence;
    }

    private void voidSale(int sequence) {
        voidSale(2, sequence);
    }

    private void voidSale(int store, int sequence) {
        postOperation(store, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", sequence)));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private List<String> listCompensatedPoints() {
        return callHub("GET", "/v1/compensations", null).findValuesAsString("quantity");
    }
}
