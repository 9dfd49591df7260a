package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;
import tools.jackson.databind.JsonNode;

/** A restore and a resync leave the balances that counts had led to. Each item has another order of the stores' roles. */
class ResyncedCountTest extends SalvageFixture {
    private static final List<String> SKUS = List.of("tea", "milk");

    @ParameterizedTest
    @CsvSource({"true, 14, 24", "false, 14, 18", "true, 4, 12", "true, 0, 4", "false, 0, 4"})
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

        assertResyncKeepsBalances(backups);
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

        assertResyncKeepsBalances(backups);
    }

    @Test
    void aLossThatStoppedAtZeroCausesNoOverrun() throws IOException {
        createItems();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        for (int seller = 1; seller <= 2; seller++) {
            String sku = SKUS.get(seller - 1);
            postLine(3 - seller, "/v1/deliveries", sku, 10);
            postLine(seller, "/v1/sales", sku, 7);
            postLine(3 - seller, "/v1/counts", sku, 0);
        }

        assertResyncKeepsBalances(backups);
    }

    /** The second restore needs the decisions to survive the stores' restart. */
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

        assertResyncKeepsBalances(backups);
        assertResyncKeepsBalances(secondBackups);
    }

    /** Store 1 needs no resync, so its count is merged before the decided count of store 2. */
    @Test
    void aCountThatTheLostLedgerNeverMergedFollowsTheDecidedOnes() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(2, "/v1/counts", "apple", 6_000);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(1, "/v1/counts", "apple", 7_000);
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        resyncStores();

        assertThat(readOnHand("apple")).isEqualTo(13_000);
        assertThat(listUncertainSkus()).isEmpty();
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

    @Test
    void aRepeatedImportRowKeepsTheFeedIdOfItsLoss() throws IOException {
        postLine(1, "/v1/deliveries", "apple", 100);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        Map<String, ?> body = Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", 70)));
        callHub("POST", "/v1/imports/stock", body);
        simulator.runFor(SETTLE_TIME_MS);
        Map<String, Long> expectedAdjustments = readAdjustmentQuantitiesById();

        restoreAndRepeatImport(backups, body);

        assertThat(readAdjustmentQuantitiesById()).containsValue(-30L).isEqualTo(expectedAdjustments);
    }

    private void restoreAndRepeatImport(Map<NodeId, SimulatedDisk> backups, Map<String, ?> body) throws IOException {
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.recoverImportDependencies(STORES);
        callHub("POST", "/v1/imports/stock", body);
        resyncStores();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aCorrectionAfterTheResyncRevisesTheCountsInTheirOriginalOrder(int store) throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(store, "/v1/counts", "apple", 9_000);
        postLine(3 - store, "/v1/counts", "apple", 8_100);
        restoreBackups(listHubNodes(), backups);
        resyncStores();

        postLine(store, "/v1/counts", "apple", 900);

        assertThat(readOnHand("apple")).isEqualTo(9_000);
    }

    @Test
    void anUndecidedLossThatDependsOnTheOrderIsNamedUntilARecount() throws IOException {
        resyncUndecidedLoss();
        assertThat(listUncertainSkus()).containsExactly("tea");

        postLine(1, "/v1/counts", "tea", 0);

        assertThat(listUncertainSkus()).isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anUndecidedLossCausesNoOverrun() throws IOException {
        resyncUndecidedLoss();

        assertThat(callHub("GET", "/v1/items/tea", null).get("debt").asLong()).isZero();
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

        assertResyncKeepsBalances(backups);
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

        assertResyncKeepsBalances(backups);
        assertResyncKeepsBalances(secondBackups);
    }

    @Test
    void aRestoredFindThatItsStoreHasNotHeardOfKeepsItsEffect() throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(2);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(2, "/v1/counts", "tea", 40);
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        resyncStores();

        assertThat(listUncertainSkus()).isEmpty();
        assertThat(readOnHand("tea")).isEqualTo(40);
    }

    @ParameterizedTest
    @CsvSource({"2, 40, false, 40", "2, 40, true, 40", "40, 10, false, 33", "40, 10, true, 33", "40, 37, false, 37"})
    void aCorrectionAfterTheResyncRevisesAResyncedFind(
            long mistypedStock, long correctStock, boolean isCountBackedUp, long expectedOnHand) throws IOException {
        List<Map<NodeId, SimulatedDisk>> backupCopies = backUpBeforeFind(mistypedStock, isCountBackedUp);
        restoreBackups(listHubNodes(), backupCopies.getFirst());
        resyncStores();

        postLine(2, "/v1/counts", "tea", correctStock);

        assertThat(readOnHand("tea")).isEqualTo(expectedOnHand);
        assertResyncKeepsBalances(backupCopies.getLast());
    }

    @ParameterizedTest
    @CsvSource({"40, 10, true, 33", "40, 10, false, 33", "2, 40, true, 43", "2, 40, false, 40"})
    void anUndeliveredRevisionOfAResyncedFindKeepsItsEffect(
            long mistypedStock, long correctStock, boolean isCountedInCut, long expectedOnHand) throws IOException {
        Map<NodeId, SimulatedDisk> backups =
                backUpBeforeFind(mistypedStock, false).getFirst();
        SimulatedNetwork.Cut cut = correctCountDuringCut(correctStock, isCountedInCut);
        Map<String, Long> consumedAdjustments = readAdjustmentQuantitiesById();
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        resyncStores();

        assertThat(readOnHand("tea")).isEqualTo(expectedOnHand);
        assertFeedMatchesBalance(consumedAdjustments);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aCorrectionOfAnUnchangedCountRevisesAResyncedFind() throws IOException {
        aCorrectionAfterTheResyncRevisesAResyncedFind(0, 40, true, 40);
    }

    @Test
    void aCorrectionAfterAResyncedFindAndCountIsNamed() throws IOException {
        Map<NodeId, SimulatedDisk> secondBackups = correctAfterResyncedFindAndCount();
        assertThat(listUncertainSkus()).containsExactly("tea");

        restoreBackups(listHubNodes(), secondBackups);
        resyncStores();

        assertThat(listUncertainSkus()).containsExactly("tea");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aCorrectionRevisesAResyncedFindThatACountFollowed() throws IOException {
        correctAfterResyncedFindAndCount();

        assertThat(readOnHand("tea")).isEqualTo(33);
    }

    /** Returns an unused copy of the backups. */
    private Map<NodeId, SimulatedDisk> correctAfterResyncedFindAndCount() throws IOException {
        List<Map<NodeId, SimulatedDisk>> backupCopies = backUpBeforeFind(40, false);
        postLine(1, "/v1/counts", "tea", 3);
        restoreBackups(listHubNodes(), backupCopies.getFirst());
        resyncStores();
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
        assertFeedMatchesBalance(Map.of());
    }

    @Test
    void aResyncCancelsAFindThatPrecedesAnUndecidedCount() throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(40);
        SimulatedNetwork.Cut cut = correctCountDuringCut(10, true);
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        resyncStores();

        assertThat(readOnHand("tea")).isEqualTo(33);
    }

    @Test
    void anUndeliveredCancellationKeepsItsFeedId() throws IOException {
        assertFeedHasUndeliveredRevisionOnce(40, 10, false);
    }

    @Test
    void anUndecidedCountRepeatsNoRestoredFindInTheFeed() throws IOException {
        assertFeedHasUndeliveredRevisionOnce(2, 40, true);
    }

    /** Store 1 reconnects before the resync, unless {@code needsResync}. A {@code countedStock} of -1 omits its count. */
    @CartesianTest
    void anUndeliveredRevisionKeepsItsEffectAcrossTwoRestores(
            @Values(booleans = {true, false}) boolean isUpward,
            @Values(longs = {-1, 0, 3}) long countedStock,
            @Values(booleans = {true, false}) boolean needsResync)
            throws IOException {
        List<Map<NodeId, SimulatedDisk>> backupCopies =
                List.of(backUpFindAfterCount(isUpward ? 2 : 40), createBackups(listHubNodes()));
        if (needsResync) {
            postLine(1, "/v1/deliveries", "tea", 1);
            postLine(1, "/v1/sales", "tea", 1);
        }
        SimulatedNetwork.Cut cut = correctCountDuringCut(isUpward ? 40 : 10, false);
        if (countedStock >= 0) {
            postLine(1, "/v1/counts", "tea", countedStock);
        }
        Map<String, Long> consumedAdjustments = readAdjustmentQuantitiesById();

        for (Map<NodeId, SimulatedDisk> backups : backupCopies) {
            restoreBackups(listHubNodes(), backups);
            cut.heal();
            resyncStores();

            assertThat(readOnHand("tea")).isEqualTo(isUpward ? 40 + Math.max(0, countedStock) : 33);
            assertFeedMatchesBalance(consumedAdjustments);
            assertThat(listUncertainSkus()).isEmpty();
            assertCleanAudit();
            readAdjustmentQuantitiesById().forEach(consumedAdjustments::putIfAbsent);
        }
    }

    @Test
    void anUndeliveredRevisionBeforeAnUndecidedFindIsNamedUntilItsStoreCounts() throws IOException {
        List<Map<NodeId, SimulatedDisk>> backupCopies =
                List.of(backUpFindAfterCount(40), createBackups(listHubNodes()));
        SimulatedNetwork.Cut cut = correctCountDuringCut(10, false);
        sellTeaUntilFound();

        for (Map<NodeId, SimulatedDisk> backups : backupCopies) {
            restoreBackups(listHubNodes(), backups);
            cut.heal();
            resyncStores();
            assertThat(listUncertainSkus()).containsExactly("tea");
        }

        postLine(1, "/v1/counts", "tea", 3);
        assertThat(listUncertainSkus()).isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anUndeliveredRevisionBeforeAnUndecidedFindKeepsItsFeedId() throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(40);
        SimulatedNetwork.Cut cut = correctCountDuringCut(10, false);
        sellTeaUntilFound();
        Map<String, Long> consumedAdjustments = readAdjustmentQuantitiesById();
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        resyncStores();

        assertThat(readAdjustmentQuantitiesById()).containsAllEntriesOf(consumedAdjustments);
    }

    @Test
    void aFindThatItsStoreCountedBeforeTheCorrectionIsNotNamed() throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(40);
        postLine(1, "/v1/counts", "tea", 3);
        Map<NodeId, SimulatedDisk> laterBackups = createBackups(listHubNodes());
        postLine(2, "/v1/counts", "tea", 10);
        simulator.runFor(SETTLE_TIME_MS);

        assertResyncKeepsBalances(laterBackups);
        assertResyncKeepsBalances(backups);
    }

    private void assertFeedHasUndeliveredRevisionOnce(long mistypedStock, long correctStock, boolean isCountedInCut)
            throws IOException {
        Map<NodeId, SimulatedDisk> backups = backUpFindAfterCount(mistypedStock);
        Map<NodeId, SimulatedDisk> secondBackups = createBackups(listHubNodes());
        SimulatedNetwork.Cut cut = correctCountDuringCut(correctStock, isCountedInCut);
        Map<String, Long> consumedAdjustments = readAdjustmentQuantitiesById();
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        resyncStores();
        assertFeedMatchesBalance(consumedAdjustments);

        consumedAdjustments.putAll(readAdjustmentQuantitiesById());
        restoreBackups(listHubNodes(), secondBackups);
        resyncStores();
        assertFeedMatchesBalance(consumedAdjustments);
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

    /** Checks a consumer that has read {@code consumedAdjustments} and deduplicates by id, after {@link #backUpFindAfterCount}. */
    private void assertFeedMatchesBalance(Map<String, Long> consumedAdjustments) {
        Map<String, Long> quantityById = readAdjustmentQuantitiesById();
        quantityById.putAll(consumedAdjustments);
        // The delivery, the find and the sales add up to 0.
        assertThat(quantityById.values().stream().mapToLong(Long::longValue).sum())
                .as("balance from the adjustments %s", quantityById)
                .isEqualTo(readOnHand("tea"));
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
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anUndecidedFindIsKeptIfTheItemWasSoldOut() throws IOException {
        createItems();
        SimulatedNetwork.Cut cut = stockTeaDuringCut();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(2, "/v1/sales", "tea", 40);
        sellTeaInHand(3);
        postLine(1, "/v1/deliveries", "tea", 20);
        restoreBackups(listHubNodes(), backups);
        cut.heal();

        resyncStores();

        assertThat(readOnHand("tea")).isEqualTo(20);
    }

    /** Store 1 finds 3 units in a cut that outlasts the lost ledger. They are new stock as far as store 2 has sold more than 37. */
    @ParameterizedTest
    @CsvSource({"40, false, true", "40, true, true", "38, false, true", "37, false, false"})
    void anUndecidedFindThatDependsOnTheOrderIsNamedUntilARecount(
            long soldQuantity, boolean isCountedInCut, boolean isUncertain) throws IOException {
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
        List<String> expectedSkus = isUncertain ? List.of("tea") : List.of();

        resyncStores();
        assertThat(listUncertainSkus()).isEqualTo(expectedSkus);
        restoreBackups(listHubNodes(), secondBackups);
        resyncStores();
        assertThat(listUncertainSkus()).isEqualTo(expectedSkus);

        postLine(1, "/v1/counts", "tea", 20);
        postLine(2, "/v1/counts", "tea", 0);
        assertThat(listUncertainSkus()).isEmpty();
        assertThat(readOnHand("tea")).isEqualTo(20);
    }

    /** Store 1 reconnects before the operator repeats the change that included its 3 found units. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUndecidedFindBeforeARepeatedHubChangeIsNamed(boolean isImport) throws IOException {
        assertRepeatedHubChangeNamesItem(isImport, true);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRepeatedHubChangeNamesTheItemIfNoStoreNeedsAResync() throws IOException {
        assertRepeatedHubChangeNamesItem(true, false);
    }

    private void assertRepeatedHubChangeNamesItem(boolean isImport, boolean needsResync) throws IOException {
        createItems();
        postLine(1, "/v1/deliveries", "tea", 1);
        postLine(1, "/v1/sales", "tea", 1);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        Map<String, ?> body = Map.of("rows", List.of(Map.of("store", 1, "sku", "tea", "stock", 40)));
        Runnable hubChange = isImport ? () -> callHub("POST", "/v1/imports/stock", body) : this::addUnlocatedTea;
        hubChange.run();
        if (needsResync) {
            postLine(2, "/v1/deliveries", "tea", 1);
            postLine(2, "/v1/sales", "tea", 1);
        }
        sellTeaInHand(3);
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.recoverImportDependencies(STORES);
        assertThat(listUncertainSkus()).isEmpty();

        hubChange.run();
        resyncStores();

        assertThat(listUncertainSkus()).containsExactly("tea");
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
    private void resyncUndecidedLoss() throws IOException {
        createItems();
        postLine(1, "/v1/deliveries", "tea", 10);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postLine(2, "/v1/sales", "tea", 7);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(1, "/v1/counts", "tea", 0);
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        resyncStores();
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

    private long readOnHand(String sku) {
        return callHub("GET", "/v1/items/" + sku, null).get("on_hand").asLong();
    }

    private List<String> listUncertainSkus() {
        return callHub("GET", "/v1/resync", null)
                .get("uncertain_skus")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    private Map<String, Long> readAdjustmentQuantitiesById() {
        Map<String, Long> quantityById = new TreeMap<>();
        for (String after = "0"; after != null; ) {
            JsonNode page = callHub("GET", "/v1/feed?after=" + after, null);
            page.get("entries")
                    .valueStream()
                    .filter(entry -> entry.get("type").asString().equals("adjustment"))
                    .forEach(entry -> quantityById.put(
                            entry.get("id").asString(),
                            entry.get("data").get("quantity").asLong()));
            after = page.get("next").stringValue();
        }
        return quantityById;
    }

    private void assertResyncKeepsBalances(Map<NodeId, SimulatedDisk> backups) throws IOException {
        List<List<Long>> expectedBalances = listBalances();
        Map<String, Long> expectedAdjustments = readAdjustmentQuantitiesById();
        restoreBackups(listHubNodes(), backups);

        resyncStores();

        assertThat(listBalances()).as("on_hand, debt and unlocated").isEqualTo(expectedBalances);
        assertThat(readAdjustmentQuantitiesById()).isEqualTo(expectedAdjustments);
        assertThat(listUncertainSkus()).isEmpty();
        assertCleanAudit();
    }

    private void resyncStores() {
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);
    }

    private List<List<Long>> listBalances() {
        return SKUS.stream()
                .map(sku -> {
                    JsonNode item = callHub("GET", "/v1/items/" + sku, null);
                    return List.of(
                            item.get("on_hand").asLong(),
                            item.get("debt").asLong(),
                            item.get("unlocated").asLong());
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
