package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;
import tools.jackson.databind.JsonNode;

/**
 * A restore from old copies of the hubs' disks merges the stores' logs again, in another order, and leaves the balances that counts
 * had led to. Each item has another order of the stores' roles.
 */
class RestoredCountTest extends ResetFixture {
    private static final List<String> SKUS = List.of("tea", "milk");

    @Override
    boolean hasRepository() {
        return false;
    }

    @ParameterizedTest
    @CsvSource({"true, 14, 24", "false, 14, 18", "true, 4, 8", "true, 0, 4", "false, 0, 4"})
    void aCountAfterAnOverrunKeepsItsEffect(boolean isCountedInCut, long countedStock, long expectedOnHand)
            throws IOException {
        createItems();
        postLine(1, "/v1/deliveries", "tea", 18);
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(1, "/v1/sales", "tea", 24);
        if (isCountedInCut) {
            postLine(1, "/v1/counts", "tea", countedStock);
        }
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        if (!isCountedInCut) {
            postLine(1, "/v1/counts", "tea", countedStock);
        }
        postLine(1, "/v1/deliveries", "tea", 10);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(expectedOnHand);

        assertRestoreKeepsBalances(backups);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/deliveries", "/v1/counts"})
    void aCountOfANegativeRecordKeepsItsGain(String stockingPath) throws IOException {
        createItems();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        for (int seller = 1; seller <= 2; seller++) {
            String sku = SKUS.get(seller - 1);
            postLine(3 - seller, stockingPath, sku, 100);
            postLine(seller, "/v1/sales", sku, 30);
            postLine(seller, "/v1/counts", sku, 0);
        }

        assertRestoreKeepsBalances(backups);
    }

    @Test
    void aLossBeyondTheBalanceCausesNoOverrun() throws IOException {
        createItems();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        for (int seller = 1; seller <= 2; seller++) {
            String sku = SKUS.get(seller - 1);
            postLine(3 - seller, "/v1/deliveries", sku, 10);
            postLine(seller, "/v1/sales", sku, 7);
            postLine(3 - seller, "/v1/counts", sku, 0);
        }

        assertRestoreKeepsBalances(backups);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void randomHistoriesKeepTheirBalancesAndFeedEntries(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        createItems();
        if (seed % 2 == 1) {
            callHub(
                    "POST",
                    "/v1/imports/products",
                    Map.of("rows", List.of(Map.of("sku", "milk", "name", "milk", "unit", "each", "stock", 40))));
            simulator.runFor(UPLOAD_TIME_MS);
        }
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        Map<NodeId, SimulatedDisk> secondBackups = createBackups(listHubNodes());
        for (int round = 0; round < 2; round++) {
            postRandomLines(random);
            SimulatedNetwork.Cut cut = cutStore();
            simulator.runFor(SETTLE_TIME_MS);
            postRandomLines(random);
            cut.heal();
            simulator.runFor(SETTLE_TIME_MS);
        }

        assertRestoreKeepsBalances(backups);
        assertRestoreKeepsBalances(secondBackups);
    }

    @Test
    void aCountThatTheLostLedgerNeverMergedAddsToTheOthers() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(2, "/v1/counts", "apple", 6_000);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(1, "/v1/counts", "apple", 7_000);
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        recoverStores();

        assertThat(readOnHand("apple")).isEqualTo(13_000);
    }

    @Test
    void aRepeatedImportRowLeavesTheUnlocatedStockThatAnEarlierCountTook() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(2, "/v1/counts", "apple", 6_000);
        Map<String, ?> body = Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", 7_000)));
        callHub("POST", "/v1/imports/stock", body);
        simulator.runFor(UPLOAD_TIME_MS);

        restoreAndRepeatImport(backups, body);

        assertThat(readOnHand("apple")).isEqualTo(13_000);
    }

    private void restoreAndRepeatImport(Map<NodeId, SimulatedDisk> backups, Map<String, ?> body) throws IOException {
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        callHub("POST", "/v1/imports/stock", body);
        recoverStores();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aCorrectionAfterTheRestoreRevisesTheCountsInTheirOriginalOrder(int store) throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(store, "/v1/counts", "apple", 9_000);
        postLine(3 - store, "/v1/counts", "apple", 8_100);
        restoreBackups(listHubNodes(), backups);
        recoverStores();

        postLine(store, "/v1/counts", "apple", 900);

        assertThat(readOnHand("apple")).isEqualTo(9_000);
    }

    /** The store that counts has sold {@code ownSoldQuantity} units while it was connected. */
    @ParameterizedTest
    @ValueSource(longs = {0, 3})
    void anUnmergedLossCausesNoOverrun(long ownSoldQuantity) throws IOException {
        restoreBeforeUnmergedLoss(ownSoldQuantity);

        JsonNode item = callHub("GET", "/v1/items/tea", null);
        assertThat(item.get("compensated").asLong()).isZero();
        assertThat(readBalance(item)).isZero();
    }

    @Test
    void aConnectedWriteOffHidesNoOverrunOfACut() throws IOException {
        createItems();
        postLine(1, "/v1/deliveries", "tea", 30);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(1, "/v1/counts", "tea", 24);
        postLine(1, "/v1/write-offs", "tea", 12);
        postLine(2, "/v1/sales", "tea", 2);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(1, "/v1/sales", "tea", 12);
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        recoverStores();

        JsonNode item = callHub("GET", "/v1/items/tea", null);
        assertThat(item.get("compensated").asLong()).isEqualTo(2);
        assertThat(item.get("shortfall").asLong()).isZero();
    }

    @Test
    void anEarlierLossHidesNoOverrunOfACut() throws IOException {
        createItems();
        postLine(1, "/v1/deliveries", "tea", 30);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(1, "/v1/counts", "tea", 24);
        postLine(2, "/v1/sales", "tea", 2);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(1, "/v1/sales", "tea", 24);
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        recoverStores();

        JsonNode item = callHub("GET", "/v1/items/tea", null);
        assertThat(item.get("compensated").asLong()).isEqualTo(2);
        assertThat(item.get("shortfall").asLong()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 40, 40", "2, 40, 40", "100, 10, 30"})
    void findsThatACorrectionRevisedKeepTheirEffect(long mistypedStock, long correctStock, long expectedOnHand)
            throws IOException {
        createItems();
        SimulatedNetwork.Cut cut = stockTeaDuringCut();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(2, "/v1/counts", "tea", mistypedStock);
        sellTeaInHand(7);
        sellTeaInHand(3);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(2, "/v1/counts", "tea", correctStock);
        assertThat(readOnHand("tea")).isEqualTo(expectedOnHand);

        assertRestoreKeepsBalances(backups);
    }

    @ParameterizedTest
    @CsvSource({
        "2, 40, none", "2, 40, find", "2, 40, count", "2, 40, correction",
        "40, 10, none", "40, 10, find", "40, 10, count", "40, 10, correction",
        "40, 37, none", "40, 37, find", "40, 37, count", "40, 37, correction"
    })
    void aBackedUpFindThatALostCorrectionRevisedKeepsItsEffect(
            long mistypedStock, long correctStock, String laterOperation) throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(mistypedStock);
        Map<NodeId, SimulatedDisk> secondBackups = createBackups(listHubNodes());
        postLine(2, "/v1/counts", "tea", correctStock);
        switch (laterOperation) {
            case "find" -> {
                SimulatedNetwork.Cut cut = cutStore();
                simulator.runFor(SETTLE_TIME_MS);
                sellTeaUntilFound();
                cut.heal();
            }
            case "count" -> postLine(1, "/v1/counts", "tea", 4);
            case "correction" -> postLine(2, "/v1/counts", "tea", 35);
            default -> {}
        }
        simulator.runFor(SETTLE_TIME_MS);

        assertRestoreKeepsBalances(backups);
        assertRestoreKeepsBalances(secondBackups);
    }

    @Test
    void aRestoredFindThatItsStoreHasNotHeardOfKeepsItsEffect() throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(2);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(2, "/v1/counts", "tea", 40);
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        recoverStores();

        assertThat(readOnHand("tea")).isEqualTo(40);
    }

    @ParameterizedTest
    @CsvSource({"2, 40, false, 40", "2, 40, true, 40", "40, 10, false, 33", "40, 10, true, 33", "40, 37, false, 37"})
    void aCorrectionAfterTheRestoreRevisesARestoredFind(
            long mistypedStock, long correctStock, boolean isCountBackedUp, long expectedOnHand) throws IOException {
        List<Map<NodeId, SimulatedDisk>> backupCopies = backUpBeforeFind(mistypedStock, isCountBackedUp);
        restoreBackups(listHubNodes(), backupCopies.getFirst());
        recoverStores();

        postLine(2, "/v1/counts", "tea", correctStock);

        assertThat(readOnHand("tea")).isEqualTo(expectedOnHand);
        assertRestoreKeepsBalances(backupCopies.getLast());
    }

    @ParameterizedTest
    @CsvSource({"40, 10, true, 33", "40, 10, false, 33", "2, 40, true, 43", "2, 40, false, 40"})
    void anUndeliveredRevisionOfARestoredFindKeepsItsEffect(
            long mistypedStock, long correctStock, boolean isCountedInCut, long expectedOnHand) throws IOException {
        Map<NodeId, SimulatedDisk> backups =
                backUpBeforeFind(mistypedStock, false).getFirst();
        SimulatedNetwork.Cut cut = correctCountDuringCut(correctStock, isCountedInCut);
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        recoverStores();

        assertThat(readOnHand("tea")).isEqualTo(expectedOnHand);
        assertFeedMatchesBalance();
    }

    @Test
    void aCorrectionOfAnUnchangedCountRevisesARestoredFind() throws IOException {
        aCorrectionAfterTheRestoreRevisesARestoredFind(0, 40, true, 40);
    }

    @Test
    void aCorrectionRevisesARestoredFindThatACountFollowed() throws IOException {
        correctAfterResyncedFindAndCount();

        assertThat(readOnHand("tea")).isEqualTo(33);
    }

    /** Returns an unused copy of the backups. */
    private Map<NodeId, SimulatedDisk> correctAfterResyncedFindAndCount() throws IOException {
        List<Map<NodeId, SimulatedDisk>> backupCopies = backUpBeforeFind(40, false);
        postLine(1, "/v1/counts", "tea", 3);
        restoreBackups(listHubNodes(), backupCopies.getFirst());
        recoverStores();
        postLine(2, "/v1/counts", "tea", 10);
        return backupCopies.getLast();
    }

    /** Store 2 counts {@code countedStock}, and store 1 then finds 7 units. Returns two copies of backups without the find. */
    private List<Map<NodeId, SimulatedDisk>> backUpBeforeFind(long countedStock, boolean isCountBackedUp)
            throws IOException {
        createItems();
        SimulatedNetwork.Cut cut = stockTeaDuringCut();
        if (isCountBackedUp) {
            postLine(2, "/v1/counts", "tea", countedStock);
        }
        List<Map<NodeId, SimulatedDisk>> backupCopies =
                List.of(createBackups(listHubNodes()), createBackups(listHubNodes()));
        if (!isCountBackedUp) {
            postLine(2, "/v1/counts", "tea", countedStock);
        }
        sellTeaInHand(7);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        return backupCopies;
    }

    @ParameterizedTest
    @CsvSource({"40, 10, true, 33", "40, 10, false, 33", "2, 40, true, 43"})
    void aCorrectionRevisesThePartitionedStoresFindOnce(
            long mistypedStock, long correctStock, boolean isCountedInCut, long expectedOnHand) throws IOException {
        backUpFindAfterCount(mistypedStock);

        correctCountDuringCut(correctStock, isCountedInCut).heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readOnHand("tea")).isEqualTo(expectedOnHand);
        assertFeedMatchesBalance();
    }

    @Test
    void aRestoreCancelsAFindThatPrecedesAnUnmergedCount() throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(40);
        SimulatedNetwork.Cut cut = correctCountDuringCut(10, true);
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        recoverStores();

        assertThat(readOnHand("tea")).isEqualTo(33);
    }

    @Test
    void anUndeliveredCancellationKeepsTheFeedsTotal() throws IOException {
        assertFeedHasUndeliveredRevisionOnce(40, 10, false);
    }

    @Test
    void anUnmergedCountRepeatsNoRestoredFindInTheFeed() throws IOException {
        assertFeedHasUndeliveredRevisionOnce(2, 40, true);
    }

    /** A {@code countedStock} of -1 omits its count. */
    @CartesianTest
    void anUndeliveredRevisionKeepsItsEffectAcrossTwoRestores(
            @Values(booleans = {true, false}) boolean isUpward,
            @Values(longs = {-1, 0, 3}) long countedStock,
            @Values(booleans = {true, false}) boolean hasLaterSale)
            throws IOException {
        List<Map<NodeId, SimulatedDisk>> backupCopies =
                List.of(backUpFindAfterCount(isUpward ? 2 : 40), createBackups(listHubNodes()));
        if (hasLaterSale) {
            postLine(1, "/v1/deliveries", "tea", 1);
            postLine(1, "/v1/sales", "tea", 1);
        }
        SimulatedNetwork.Cut cut = correctCountDuringCut(isUpward ? 40 : 10, false);
        if (countedStock >= 0) {
            postLine(1, "/v1/counts", "tea", countedStock);
        }

        for (Map<NodeId, SimulatedDisk> backups : backupCopies) {
            restoreBackups(listHubNodes(), backups);
            cut.heal();
            recoverStores();

            assertThat(readOnHand("tea")).isEqualTo(isUpward ? 40 + Math.max(0, countedStock) : 33);
            assertFeedMatchesBalance();
            assertCleanAudit();
        }
    }

    @Test
    void aRevisionBeforeAnUnmergedFindKeepsTheFeedsTotal() throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(40);
        SimulatedNetwork.Cut cut = correctCountDuringCut(10, false);
        sellTeaUntilFound();
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        recoverStores();

        assertLatestTotalMatchesItem("tea");
    }

    @Test
    void aFindThatItsStoreCountedBeforeTheCorrectionKeepsItsEffect() throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(40);
        postLine(1, "/v1/counts", "tea", 3);
        Map<NodeId, SimulatedDisk> laterBackups = createBackups(listHubNodes());
        postLine(2, "/v1/counts", "tea", 10);
        simulator.runFor(SETTLE_TIME_MS);

        assertRestoreKeepsBalances(laterBackups);
        assertRestoreKeepsBalances(backups);
    }

    private void assertFeedHasUndeliveredRevisionOnce(long mistypedStock, long correctStock, boolean isCountedInCut)
            throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(mistypedStock);
        Map<NodeId, SimulatedDisk> secondBackups = createBackups(listHubNodes());
        SimulatedNetwork.Cut cut = correctCountDuringCut(correctStock, isCountedInCut);
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        recoverStores();
        assertFeedMatchesBalance();

        restoreBackups(listHubNodes(), secondBackups);
        recoverStores();
        assertFeedMatchesBalance();
    }

    /** Returns a cut of store 1, in which store 2 has counted {@code correctStock}. */
    private SimulatedNetwork.Cut correctCountDuringCut(long correctStock, boolean isCountedInCut) {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(2, "/v1/counts", "tea", correctStock);
        if (isCountedInCut) {
            postLine(1, "/v1/counts", "tea", 3);
        }
        return cut;
    }

    private Map<NodeId, SimulatedDisk> backUpFindAfterCount(long countedStock) throws IOException {
        createItems();
        SimulatedNetwork.Cut cut = stockTeaDuringCut();
        postLine(2, "/v1/counts", "tea", countedStock);
        sellTeaInHand(7);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        return createBackups(listHubNodes());
    }

    /** Store 2 sells all 40 units, so the 3 that store 1 then finds, in a cut that outlasts the lost ledger, are new stock. */
    @Test
    void anUnmergedFindIsKeptIfTheItemWasSoldOut() throws IOException {
        createItems();
        SimulatedNetwork.Cut cut = stockTeaDuringCut();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(2, "/v1/sales", "tea", 40);
        sellTeaInHand(3);
        postLine(1, "/v1/deliveries", "tea", 20);
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        recoverStores();

        assertThat(readOnHand("tea")).isEqualTo(20);
    }

    /** Store 1 finds 3 units in a cut that outlasts the lost ledger. They are new stock as far as store 2 has sold more than 37. */
    @ParameterizedTest
    @CsvSource({"40, false", "40, true", "38, false", "37, false"})
    void aRecountAfterTwoRestoresGivesTheCountedStock(long soldQuantity, boolean isCountedInCut) throws IOException {
        createItems();
        SimulatedNetwork.Cut cut = stockTeaDuringCut();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        Map<NodeId, SimulatedDisk> secondBackups = createBackups(listHubNodes());
        postLine(2, "/v1/sales", "tea", soldQuantity);
        sellTeaInHand(3);
        postLine(1, "/v1/deliveries", "tea", 20);
        if (isCountedInCut) {
            postLine(1, "/v1/counts", "tea", 20);
        }
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        recoverStores();
        restoreBackups(listHubNodes(), secondBackups);
        recoverStores();

        postLine(1, "/v1/counts", "tea", 20);
        postLine(2, "/v1/counts", "tea", 0);
        // Store 2's customer may await the units that store 1 has found.
        JsonNode item = callHub("GET", "/v1/items/tea", null);
        long awaited = Math.max(0, soldQuantity - 37);
        assertThat(List.of("on_hand", "reserved_for_backorders"))
                .map(field -> item.required(field).asLong())
                .containsExactly(20 - awaited, awaited);
        assertThat(listDiscrepancies())
                .filteredOn(entry -> entry.required("kind").asString().equals("unexplained_stock"))
                .hasSize(awaited > 0 ? 1 : 0);
    }

    /** Store 1 reconnects before the operator repeats the adjustment that included its 3 found units. */
    @Test
    void aFindIsCancelledByAnAdjustmentThatIsRepeatedAfterIt() throws IOException {
        createItems();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        SimulatedNetwork.Cut cut = stockTeaDuringCut();
        sellTeaInHand(3);
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        recoverStores();

        addUnlocatedTea();

        assertThat(readOnHand("tea")).isEqualTo(37);
    }

    /** Leaves 40 unlocated units, and returns a cut of store 1, which has no slice of them. */
    private SimulatedNetwork.Cut stockTeaDuringCut() {
        postLine(1, "/v1/deliveries", "tea", 1);
        postLine(1, "/v1/sales", "tea", 1);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        addUnlocatedTea();
        return cut;
    }

    private void addUnlocatedTea() {
        client.await(new Request(
                HUB_NODES,
                "POST",
                "/v1/items/tea/adjustments",
                Map.of("Idempotency-Key", "purchase"),
                Map.of("quantity", 40, "reason", "purchase")));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private void sellTeaUntilFound() {
        Map<String, ?> body = Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 1)), "goods_in_hand", true);
        while (postOperation(1, "/v1/sales", body).path("found_lines").isEmpty()) {}
    }

    private void sellTeaInHand(long quantity) {
        postOperation(
                1,
                "/v1/sales",
                Map.of("lines", List.of(Map.of("sku", "tea", "quantity", quantity)), "goods_in_hand", true));
    }

    /** Store 2 sells 7 of the 10 units of store 1, which then counts 0 in a cut that outlasts the lost ledger. */
    private void restoreBeforeUnmergedLoss(long ownSoldQuantity) throws IOException {
        createItems();
        postLine(1, "/v1/deliveries", "tea", 10);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(2, "/v1/sales", "tea", 7);
        if (ownSoldQuantity > 0) {
            postLine(1, "/v1/sales", "tea", ownSoldQuantity);
        }
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(1, "/v1/counts", "tea", 0);
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        recoverStores();
    }

    /** A sale may be refused. */
    private void postRandomLines(Random random) {
        List<String> paths =
                List.of("/v1/deliveries", "/v1/counts", "/v1/counts", "/v1/sales", "/v1/sales", "/v1/sales");
        for (int index = 0; index < 25; index++) {
            String path = paths.get(random.nextInt(paths.size()));
            long quantity = path.endsWith("counts") ? Math.max(0, random.nextInt(20) - 8) : 1 + random.nextInt(9);
            Map<String, ?> line = Map.of("sku", SKUS.get(random.nextInt(SKUS.size())), "quantity", quantity);
            Map<String, ?> body = path.endsWith("sales") && random.nextBoolean()
                    ? Map.of("lines", List.of(line), "goods_in_hand", true)
                    : Map.of("lines", List.of(line));
            client.awaitAnswer(createWrite(1 + random.nextInt(STORES.size()), path, body));
            simulator.runFor(random.nextBoolean() ? 0 : 1_000);
        }
    }

    private static long readBalance(JsonNode item) {
        return item.get("on_hand").asLong()
                - item.get("debt").asLong()
                - item.get("shortfall").asLong();
    }

    /** Call after {@link #backUpFindAfterCount}, whose delivery, find and sales add up to 0. */
    private void assertFeedMatchesBalance() {
        assertThat(40 + readLatestDerivedTotal("tea"))
                .as("balance from the feed")
                .isEqualTo(readOnHand("tea"));
    }

    private void assertLatestTotalMatchesItem(String sku) {
        long operatorTotal = listAdjustments(sku).stream()
                .filter(data -> !data.has("derived_total"))
                .mapToLong(data -> data.get("quantity").asLong())
                .sum();
        assertThat(operatorTotal + readLatestDerivedTotal(sku))
                .isEqualTo(
                        callHub("GET", "/v1/items/" + sku, null).get("adjusted").asLong());
    }

    private long readLatestDerivedTotal(String sku) {
        return listAdjustments(sku).stream()
                .filter(data -> data.has("derived_total"))
                .mapToLong(data -> data.get("derived_total").asLong())
                .reduce(0, (_, later) -> later);
    }

    private List<JsonNode> listAdjustments(String sku) {
        List<JsonNode> adjustments = new ArrayList<>();
        for (String after = "0"; after != null; ) {
            JsonNode page = callHub("GET", "/v1/feed?after=" + after, null);
            page.get("entries")
                    .valueStream()
                    .filter(entry -> entry.get("type").asString().equals("adjustment"))
                    .map(entry -> entry.get("data"))
                    .filter(data -> data.get("sku").asString().equals(sku))
                    .forEach(adjustments::add);
            after = page.get("next").stringValue();
        }
        return adjustments;
    }

    private long readOnHand(String sku) {
        return callHub("GET", "/v1/items/" + sku, null).get("on_hand").asLong();
    }

    private void assertRestoreKeepsBalances(Map<NodeId, SimulatedDisk> backups) throws IOException {
        List<List<Long>> expectedBalances = listBalances();
        restoreBackups(listHubNodes(), backups);

        recoverStores();

        assertThat(listBalances()).as("balance and unlocated").isEqualTo(expectedBalances);
        SKUS.forEach(this::assertLatestTotalMatchesItem);
        assertCleanAudit();
    }

    private void recoverStores() {
        simulator.runFor(2 * SETTLE_TIME_MS);
        finishRestore();
        simulator.runFor(SETTLE_TIME_MS);
    }

    private List<List<Long>> listBalances() {
        return SKUS.stream()
                .map(sku -> {
                    JsonNode item = callHub("GET", "/v1/items/" + sku, null);
                    // The reserve depends on the order of the merges.
                    long reserved = item.get("reserved_for_backorders").asLong()
                            - item.get("counted_handovers").asLong();
                    return List.of(
                            readBalance(item) + reserved, item.get("unlocated").asLong() + reserved);
                })
                .toList();
    }

    private void createItems() {
        SKUS.forEach(sku -> callHub("PUT", "/v1/items/" + sku, Map.of("name", sku)));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private void postLine(int store, String path, String sku, long quantity) {
        postOperation(store, path, Map.of("lines", List.of(Map.of("sku", sku, "quantity", quantity))));
        simulator.runFor(UPLOAD_TIME_MS);
    }
}
