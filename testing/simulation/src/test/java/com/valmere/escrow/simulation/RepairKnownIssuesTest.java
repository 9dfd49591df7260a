package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of salvages and rebuilds. Each test asserts the right outcome. */
class RepairKnownIssuesTest extends SalvageFixture {
    @Test
    void retryOfASaleInAGapCountsOnce() throws IOException {
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        Request sale = createSale(10);
        client.await(sale);
        simulator.runFor(UPLOAD_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();
        rebuildStore(List.of());

        assertThat(client.awaitAnswer(sale).status()).isEqualTo(410);
        simulator.runFor(SETTLE_TIME_MS);

        assertBalances(10);
        rebuildStore(List.of());
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(410);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void saleThatOnlyOneShardHasMergedCountsAtAllOrAtNone() throws IOException {
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        SimulatedNetwork.Cut cut =
                simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.HUB && node.group() == 2);
        sellItems(1, 10);
        simulator.runFor(UPLOAD_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        rebuildStore(List.of());

        assertThat(Stream.of("apple", "bread", "cheese")
                        .map(sku -> callHub("GET", "/v1/items/" + sku, null)
                                .required("sold")
                                .asLong())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void retryOfASaleThatNoShardHasMergedIsApplied() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        Request sale = createSale(10);
        client.await(sale);
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(List.of());

        client.await(sale);

        assertRecovered(11);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusalInACutStaysFinalAfterARebuildWithoutDisks() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        Request sale = createSale(8_000);
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(409);
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();

        rebuildStore(List.of());

        assertThat(client.awaitAnswer(sale).status()).isIn(409, 410);
    }

    @Test
    void saleUnderAnIdentityOfPrunedHistoryIsSalvaged() throws IOException {
        forkStore(() -> sellItems(1, 1), () -> {
            lastSequence = 0;
            sellItems(1, 10);
        });

        pruneAndSalvageStore();

        assertBalances(11);
    }

    @Test
    void retryOfASaleInPrunedHistoryCountsOnce() throws IOException {
        Request sale = createSale(10);
        forkStore(() -> client.await(sale), () -> client.await(sale));

        pruneAndSalvageStore();

        assertBalances(10);
    }

    private void pruneAndSalvageStore() {
        shiftWallClocks(listHubNodes(), 10);
        pruneHistory(7);
        simulator.runFor(COMPACTION_TIME_MS);
        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);
    }

    @Test
    void refusalStaysFinalAfterARebuildWithoutDisks() throws IOException {
        Request sale = createSale(9_001);
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(409);
        postOperation(2, "/v1/deliveries", Map.of("lines", createLines(1)));
        simulator.runFor(SETTLE_TIME_MS);

        rebuildStore(List.of());

        assertThat(client.awaitAnswer(sale).status()).isIn(409, 410);
    }

    @Test
    void saleIsVoidedAfterAnotherBranchVoidedAnotherSale() throws IOException {
        sellItems(1, 1);
        sellItems(1, 10);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = recordAbandonedBranch(
                () -> postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 1))));
        simulator.runFor(SETTLE_TIME_MS);
        salvage.restartStores(List.of(1), logs);

        Request voidRequest = createWrite(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 2)));

        assertThat(client.awaitAnswer(voidRequest).status()).isEqualTo(201);
        assertThat(voidSale(1)).isEqualTo(409);
        salvageStore();
        assertThat(voidSale(1)).as("after a further restart").isEqualTo(409);
        simulator.runFor(SETTLE_TIME_MS);
        assertBalances(0);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void saleIsVoidedAfterTheSalvageOfAnOldCopy() throws IOException {
        sellItems(1, 1);
        forkStore(() -> sellItems(1, 10), () -> sellItems(1, 100));

        salvageStore();

        assertThat(voidSale(1)).isEqualTo(201);
    }

    @Test
    void saleIsVoidedAfterAnotherBranchVoidedManyOtherSales() throws IOException {
        int voidCount = 3_000;
        IntStream.rangeClosed(0, voidCount).forEach(_ -> sellItems(1, 1));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs =
                recordAbandonedBranch(() -> IntStream.rangeClosed(1, voidCount).forEach(this::voidSale));
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(List.of(1), logs);

        assertThat(List.of(1, voidCount, voidCount + 1))
                .map(sequence -> voidSale(sequence))
                .containsExactly(409, 409, 201);
        simulator.runFor(SETTLE_TIME_MS);
        assertBalances(0);
    }

    /** No shard has merged the refund, so the first salvage finds no gap. */
    @Test
    void saleThatTheLostBranchRefundedInACutIsRefundedOnce() throws IOException {
        String code = postOperation(1, "/v1/gift-cards", Map.of("amount", 500))
                .required("code")
                .asString();
        Map<String, ?> payment = Map.of("code", code, "amount", 200);
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "gift_card", payment));
        long saleSequence = lastSequence;
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        sellItems(1, 10);
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        Map<String, ?> original = Map.of("store", 1, "till", "t", "sequence", saleSequence);
        postOperation(1, "/v1/returns", Map.of("lines", createLines(1), "original", original, "gift_card", payment));
        List<StoppedLog> lostLogs = copyLogs();
        restoreBackups(STORE_NODES, backups);
        sellItems(1, 100);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        salvageStore();
        assertThat(listDiscrepancies()).isEmpty();

        voidSale(saleSequence);
        salvage.restartStores(List.of(1), lostLogs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/balances", null).required("balances").valueStream())
                .filteredOn(row -> row.required("kind").asString().equals("gift_card"))
                .map(row -> row.required("balance").asLong())
                .containsExactly(500L);
    }

    private int voidSale(long sequence) {
        Map<String, ?> body = Map.of("original", Map.of("till", "t", "sequence", sequence));
        return client.awaitAnswer(createWrite(1, "/v1/voids", body)).status();
    }

    @Test
    void undecidedSecondSignupOfOneStoreIsRefusedOrListed() throws IOException {
        Map<String, ?> signup = Map.of("account", "99");
        postOperation(1, "/v1/accounts", signup);
        SimulatedNetwork.Cut cut = cutStore();
        client.send(createWrite(1, "/v1/accounts", signup), _ -> {});
        simulator.runFor(1_000);
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        cut.heal();

        rebuildStore(copyLogs());
        confirmOperations(2);

        assertThat(listDiscrepancies())
                .filteredOn(entry -> entry.get("kind").asString().equals("duplicate_signup"))
                .hasSize(listArchivedSequences().size() - 1);
    }

    @Test
    void issueInDoubtFromBeforeAGapCreatesItsCard() throws IOException {
        salvageExpiredIntentInAGap(createWrite(1, "/v1/gift-cards", Map.of("amount", 500)));

        assertThat(countGiftCards()).isOne();
        assertCleanAudit();
    }

    @Test
    void signupInDoubtFromBeforeAGapCreatesItsAccount() throws IOException {
        salvageExpiredIntentInAGap(createWrite(1, "/v1/accounts", Map.of("account", "99")));

        assertThat(client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/accounts/99"))
                        .status())
                .isEqualTo(200);
        assertThat(listDiscrepancies()).noneMatch(entry -> entry.has("account"));
    }

    /** The shards merge past the intent of {@code request} without accepting it. The only surviving disks lack that decision. */
    private void salvageExpiredIntentInAGap(Request request) throws IOException {
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        SimulatedNetwork.Cut cut = cutStore();
        findStoreLeader().sendPost(request.target(), Json.MAPPER.writeValueAsString(request.body()));
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();
        rebuildStore(logs);
        confirmOperations(1);
        assertThat(listArchivedSequences()).containsExactly(1L);
    }

    @Test
    void signupWhoseDecisionWasLostIsNoDuplicateOfItself() throws IOException {
        SimulatedNetwork.Cut replyFilter = simulator
                .getNetwork()
                .addFilter((sender, recipient, _, _) -> STORE_NODES.contains(sender) || !isStore(recipient, 1));
        Map<String, ?> signup = Map.of("account", "99", "reference", "form 7", "business_date", "2027-01-09");
        client.send(createWrite(1, "/v1/accounts", signup), _ -> {});
        simulator.runFor(1_000);
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        replyFilter.heal();
        callHub("GET", "/v1/accounts/99", null);

        rebuildStore(copyLogs());
        confirmOperations(1);

        assertThat(listArchivedSequences()).containsExactly(1L);
        assertThat(listDiscrepancies()).noneMatch(entry -> entry.has("account"));
    }

    @Test
    void undecidedSignupOfAnImportedAccountIsRefusedOrListed() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        client.send(createWrite(1, "/v1/accounts", Map.of("account", "99")), _ -> {});
        callHub("POST", "/v1/imports/accounts", Map.of("rows", List.of(Map.of("account", "99", "points", 5))));
        simulator.runFor(1_000);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();

        rebuildStore(logs);
        confirmOperations(1);

        assertThat(listDiscrepancies())
                .filteredOn(entry -> entry.get("kind").asString().equals("duplicate_signup"))
                .hasSameSizeAs(listArchivedSequences());
    }

    @Test
    void lossThatASalvagedCountReflectsIsDeductedOnce() throws IOException {
        callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", 100))));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 30);
        Map<String, ?> count = Map.of("lines", List.of(Map.of("sku", "apple", "quantity", 70)));
        postOperation(1, "/v1/counts", count);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(List.of());
        postOperation(1, "/v1/counts", count);
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(List.of(1), logs);

        assertThat(callHub("GET", "/v1/items/apple", null).get("on_hand").asLong())
                .isEqualTo(8_970);
    }
}
