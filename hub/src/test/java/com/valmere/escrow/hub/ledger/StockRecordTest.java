package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.BeginIncarnation;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.RecountView;
import com.valmere.escrow.hub.wire.RetireStore;
import com.valmere.escrow.hub.wire.StorePage;
import com.valmere.escrow.hub.wire.StoreSliceView;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Report;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts, the stock import and found stock. */
class StockRecordTest {
    private final ModelChain chain = new ModelChain(3);
    private final ModelStore first = chain.getStore(1);
    private final ModelStore second = chain.getStore(2);

    @Test
    void anIncreaseComesOutOfUnlocatedStockFirst() {
        long key = chain.importItem(30);
        chain.runUntilConverged();

        count(first, key, 20);
        assertItem(key, 30, 10);
        count(second, key, 25);

        assertItem(key, 45, 0);
        assertThat(listAdjustments()).containsExactly(15L);
        assertThat(first.getSlice(key)).isGreaterThanOrEqualTo(20);
        assertThat(second.getSlice(key)).isGreaterThanOrEqualTo(25);
    }

    @ParameterizedTest
    @ValueSource(strings = {"count", "import", "adjustment"})
    void aNegativeRecordIsListedWhenUnlocatedStockEnds(String cause) {
        long key = chain.importItem(10);
        chain.runUntilConverged();
        assertThat(chain.sellUnits(first, key, 4)).isTrue();
        chain.runUntilConverged();
        switch (cause) {
            case "count" -> count(second, key, 10);
            case "import" -> chain.importStock(2, key, 10);
            default -> {
                count(second, key, 6);
                assertThat(chain.listRecounts()).isEmpty();
                chain.adjustStock(key, -4, "broken");
            }
        }
        chain.runUntilConverged();

        assertThat(chain.listRecounts()).extracting(RecountView::getStock).containsExactly(-4L);
    }

    @Test
    void aQueryOfAStoresStockSkipsTheItemsThatItDoesNotCarry() {
        for (int i = 0; i < 3; i++) {
            chain.importItem(0);
            chain.importItem(0);
            chain.addDeliveredItem(5);
        }

        QueryResult firstPage = listStock(0, 2);
        QueryResult lastPage = listStock(firstPage.getNext(), 2);

        assertThat(firstPage.getStoreSlicesList())
                .extracting(StoreSliceView::getSku)
                .containsExactly("item-2", "item-5");
        assertThat(lastPage.getStoreSlicesList())
                .extracting(StoreSliceView::getSku)
                .containsExactly("item-8");
        assertThat(lastPage.hasNext()).isFalse();
    }

    @Test
    void aLossThatTheHubHasDeductedIsNotDeductedAgain() {
        long key = chain.addDeliveredItem(20, 20);
        chain.adjustStock(key, -5, "broken");
        chain.runUntilConverged();

        count(first, key, 12);

        assertItem(key, 32, 0);
        assertThat(listAdjustments()).containsExactly(-5L, -3L);
    }

    @Test
    void aLossBeyondTheBalanceIsAShortfallUntilTheSellerCounts() {
        long key = chain.addDeliveredItem(10);
        chain.sellAndLoseGoods(first, second, key, 7);

        chain.healStore(first);

        assertItem(key, -7, 0);
        assertThat(chain.getItem(key))
                .extracting(ItemView::getDebt, ItemView::getShortfall)
                .containsExactly(0L, 7L);
        assertThat(chain.listRecounts())
                .extracting(RecountView::getStore, RecountView::getShortfall)
                .containsExactly(tuple(1, 7L), tuple(2, 7L));

        count(second, key, 0);

        assertItem(key, 0, 0);
        assertThat(chain.getItem(key).getShortfall()).isZero();
        assertThat(chain.getCompensations()).isEmpty();
    }

    @Test
    void aShortfallDoesNotMakeAnotherStoreRefuseGoodsInHand() {
        long key = chain.addDeliveredItem(100);
        ModelStore third = chain.getStore(3);
        chain.sellAndLoseGoods(first, second, key, 70);
        chain.healStore(first);
        third.credit(key, 100, true);
        chain.runUntilConverged();

        assertThat(chain.sellUnits(third, key, 30)).isTrue();
        assertThat(third.sellFound(key, 70, 70)).isTrue();

        count(second, key, 0);
        count(third, key, 0);
        assertItem(key, 0, 0);
        assertThat(third.foundLimits).containsEntry(key, 12L);
    }

    @Test
    void aShortfallDoesNotMakeAStoreRefuseItsRecordedGoods() {
        long key = chain.addDeliveredItem(100, 0, 90);
        chain.sellAndLoseGoods(first, second, key, 100);
        chain.healStore(first);

        assertThat(chain.getItem(key).getShortfall()).isEqualTo(10);
        assertThat(chain.getStore(3).sellFound(key, 90)).isTrue();
    }

    @Test
    void aDeliveryDoesNotReturnTheUnlocatedUnitsThatItsStoreHasSold() {
        long key = chain.importItem(30);
        chain.runUntilConverged();
        assertThat(chain.sellUnits(second, key, 25)).isTrue();
        second.credit(key, 25, true);
        chain.runUntilConverged();

        LedgerQuery.Builder query = LedgerQuery.newBuilder();
        query.getGetStoreBalanceBuilder().setStore(1).setKey(key);

        assertThat(chain.ledger.query(query.build()).getBalances(0).getUnlocated())
                .isEqualTo(5);
    }

    @Test
    void aDeliveryThatCoversALossInItsOwnBacklogCanBeSoldInHand() {
        long key = chain.addDeliveredItem(50);
        chain.sellAndLoseGoods(first, second, key, 50);
        first.credit(key, 60, true);
        chain.healStore(first);

        assertThat(chain.sellUnits(first, key, 10)).isTrue();
        assertThat(first.sellFound(key, 50, 50)).isTrue();
        assertThat(chain.listRecounts()).extracting(RecountView::getStore).contains(second.number);
    }

    @ParameterizedTest
    @ValueSource(strings = {"write-off", "void", "count"})
    void anUndoneDeliveryLowersTheOversellLimit(String operation) {
        long key = chain.addDeliveredItem(30, 6);
        first.credit(key, 2_376, true);
        chain.runUntilIdle();

        switch (operation) {
            case "write-off" -> assertThat(first.writeOff(key, 2_376)).isTrue();
            case "void" -> first.voidDelivery(key, 2_376);
            default -> first.count(key, 30);
        }
        chain.runUntilIdle();

        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getOversellLimit)
                .containsExactly(36L, 12L);
        assertThat(first.getSlice(key) + second.getSlice(key)).isLessThanOrEqualTo(48);
        assertThat(listAdjustments()).hasSize(operation.equals("count") ? 1 : 0);
    }

    @Test
    void anImportSkipsCountedPairsAndUnknownStores() {
        long key = chain.addDeliveredItem(10);

        assertThat(chain.importStock(1, key, 14).getAppliedCount()).isEqualTo(1);
        assertThat(chain.importStock(1, key, 99).getSkippedCount()).isEqualTo(1);
        assertThat(chain.importStock(4, key, 5).getSkippedStoresList()).containsExactly(4);
        assertThat(chain.importStock(1, key + 1, 5).getStatus()).isEqualTo(CommandResult.Status.STATUS_NOT_FOUND);
        chain.runUntilConverged();

        assertItem(key, 14, 0);
        assertThat(first.getStock(key)).isEqualTo(14);
    }

    @Test
    void aCountAtTheStoreSupersedesAnImportThatItHasNotSeen() {
        long key = chain.addDeliveredItem(10);
        first.count(key, 4);

        chain.importStock(1, key, 30);
        chain.runUntilConverged();

        assertItem(key, 4, 0);
        assertThat(first.getStock(key)).isEqualTo(4);
    }

    @Test
    void aFindThatTheLedgerHadIsCancelled() {
        long key = chain.importItem(30);
        chain.runUntilConverged();

        assertThat(first.sellFound(key, 4)).isTrue();
        chain.runUntilConverged();

        assertItem(key, 26, 26);
        assertThat(first.getStock(key)).isZero();
        assertThat(chain.listRecounts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void eachUnlocatedUnitCancelsOneFind(int findingStoreCount) {
        long key = chain.importItem(101);
        chain.importStock(3, key, 100);
        chain.runUntilConverged();

        for (int sale = 0; sale < 6; sale++) {
            assertThat(chain.getStore(1 + sale % findingStoreCount).sellFound(key, 1))
                    .isTrue();
            chain.runUntilConverged();
        }

        assertItem(key, 100, 0);
        assertThat(chain.listRecounts().stream()
                        .mapToLong(RecountView::getFound)
                        .sum())
                .as("no store's find is known to be the cancelled one")
                .isEqualTo(findingStoreCount == 1 ? 5 : 6);
    }

    @Test
    void aFindThatTheLedgerLackedStaysFoundUntilACount() {
        long key = chain.addDeliveredItem(10);
        assertThat(chain.sellUnits(first, key, 10)).isTrue();

        assertThat(first.sellFound(key, 12)).isTrue();
        chain.runUntilConverged();
        assertThat(first.sellFound(key, 1)).isFalse();
        assertThat(chain.getItem(key).getSold()).isEqualTo(22);
        assertThat(chain.listRecounts()).extracting(RecountView::getFound).containsExactly(12L);

        count(first, key, 0);
        assertThat(chain.listRecounts()).isEmpty();
        assertThat(first.sellFound(key, 12)).isTrue();
    }

    @Test
    void nothingCanBeFoundOfALaunchOrOfAnItemWithoutOversell() {
        long launch = chain.addEvenlySplitItem(30);
        long strict = chain.addDeliveredItem(10);
        chain.cutStore(second);
        chain.setOversellLimit(strict, 0);
        chain.healStore(second);

        assertThat(chain.stores).noneMatch(store -> store.sellFound(launch, 1) || store.sellFound(strict, 1));
    }

    @Test
    void aCountInAPartitionDoesNotHideTheOverrunOfLaterSales() {
        long key = importLocatedItem(30, 0);
        chain.cutStore(first);
        first.count(key, 20);
        assertThat(first.spend(key, 20)).isTrue();
        assertThat(chain.sellUnits(second, key, 5)).isTrue();

        chain.healStore(first);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(5L);
    }

    @Test
    void aMergeGrantsNoUnitsThatItsLastReportRemoves() {
        long key = chain.importItem(300);
        chain.runUntilIdle();
        assertThat(first.spend(key, first.getExclusive(key))).isTrue();
        long pool = chain.getItem(key).getBalance() - chain.getItem(key).getExclusive();
        assertThat(pool).isPositive();
        assertThat(first.sellFound(key, pool)).isTrue();

        chain.mergeReport(first.createReport(1));
        first.applyReply(chain.createReply(first));
        chain.mergeReport(first.createReport(1));

        assertThat(chain.getItem(key).getExclusive())
                .isLessThanOrEqualTo(chain.getItem(key).getBalance());
    }

    @Test
    void aLaterDeliveryDoesNotCancelAFind() {
        long key = chain.importItem(0);
        chain.runUntilConverged();
        assertThat(first.sellFound(key, 5)).isTrue();
        first.credit(key, 24, true);

        chain.runUntilConverged();

        assertItem(key, 24, 0);
    }

    @Test
    void aRecordThatFallsBelowZeroAfterACountInTheSameReportIsListed() {
        long key = chain.addDeliveredItem(2, 100);
        chain.cutStore(first);
        first.count(key, 2);
        assertThat(first.spend(key, 5)).isTrue();

        chain.healStore(first);

        assertThat(chain.listRecounts()).extracting(RecountView::getStock).containsExactly(-3L);
    }

    @Test
    void aFindThatTheRecordCoversAddsNothingWhileAPartitionedStoreHoldsTheUnits() {
        long key = importLocatedItem(1, 3);
        chain.dropTraffic(first);
        first.expireLease();
        chain.expireSession(first);
        long soldQuantity = 0;
        while (chain.sellUnits(second, key, 1)) {
            soldQuantity++;
        }
        assertThat(second.sellFound(key, 3 - soldQuantity)).isTrue();
        chain.runUntilConverged();
        assertThat(chain.getItem(key).getBalance()).isOne();

        chain.healStore(first);

        assertItem(key, 1, 0);
        assertThat(second.getStock(key)).isZero();
        assertThat(chain.listRecounts()).isEmpty();
    }

    @Test
    void aCorrectedCountReturnsTheUnlocatedStockThatItTook() throws IOException {
        long key = chain.importItem(5_000);
        chain.runUntilConverged();
        first.count(key, 12_000, 1);
        chain.runUntilConverged();
        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);

        first.count(key, 12, 60_000);
        chain.runUntilConverged();

        assertItem(key, 5_000, 4_988);
        assertThat(ModelChain.serialize(restored.captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    @Test
    void aCorrectionRemovesWhatAnotherStoresCountAddedForLackOfUnlocatedStock() throws IOException {
        long key = chain.importItem(100);
        chain.runUntilConverged();
        countAtTime(first, key, 100, 1);
        countAtTime(second, key, 90, 2);
        countAtTime(first, key, 50, 3);
        assertItem(key, 140, 0);
        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);

        countAtTime(first, key, 10, 4);
        assertItem(key, 100, 0);
        countAtTime(second, key, 80, 5);

        assertItem(key, 100, 10);
        assertThat(ModelChain.serialize(restored.captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    @Test
    void aCorrectionRestoresWhatAnotherStoresCountDeductedTwice() {
        long key = chain.addDeliveredItem(20, 20);
        chain.adjustStock(key, -5, "broken");
        chain.runUntilConverged();
        countAtTime(first, key, 2, 1);
        countAtTime(second, key, 15, 2);

        countAtTime(first, key, 20, 3);

        assertItem(key, 35, 0);
    }

    @Test
    void aCorrectionKeepsWhatAnEarlierCountOfAnotherStoreAdded() {
        long key = chain.importItem(0);
        chain.runUntilConverged();
        countAtTime(second, key, 90, 1);
        chain.adjustStock(key, 100, "purchase");
        countAtTime(first, key, 100, 2);

        countAtTime(first, key, 10, 3);

        assertItem(key, 190, 90);
    }

    @Test
    void aCountCorrectsAnImportRow() {
        long key = chain.importItem(5_000);
        chain.importStock(1, key, 12_000);
        chain.runUntilConverged();

        countAtTime(first, key, 12, 60_000);

        assertItem(key, 5_000, 4_988);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100})
    void aCorrectedCountDoesNotAllowFindsOfALaunch(long mistypedStock) {
        long key = chain.addEvenlySplitItem(30);
        count(first, key, 10);

        countAtTime(first, key, mistypedStock, 1);
        countAtTime(first, key, 10, 2);

        assertItem(key, 30, 20);
        assertThat(chain.stores).noneMatch(store -> store.sellFound(key, 1));
    }

    @Test
    void aDeliveryAllowsFindsEvenIfAnEarlierCountIsCorrected() {
        long key = chain.addEvenlySplitItem(30);
        countAtTime(first, key, 100, 1);
        second.credit(key, 5, true);
        chain.runUntilConverged();

        countAtTime(first, key, 10, 2);

        assertThat(second.sellFound(key, 1)).isTrue();
    }

    @Test
    void anImportRowThatOnlyLocatesUnitsDoesNotAllowFindsOfALaunch() {
        long key = chain.addEvenlySplitItem(30);

        chain.importStock(1, key, 10);
        chain.runUntilConverged();

        assertThat(chain.stores).noneMatch(store -> store.sellFound(key, 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countingEmptyShelvesDoesNotRepayDebt(boolean isImport) {
        long key = chain.addEvenlySplitItem(12);
        chain.cutStore(first);
        assertThat(first.spend(key, 4)).isTrue();
        assertThat(chain.sellUnits(second, key, 10)).isTrue();
        chain.healStore(first);
        assertItem(key, -2, 12);

        for (ModelStore store : List.of(first, second)) {
            if (isImport) {
                chain.importStock(store.number, key, 0);
            } else {
                count(store, key, 0);
            }
        }
        chain.runUntilConverged();
        assertItem(key, -2, -2);
        second.credit(key, 10, true);
        chain.runUntilConverged();
        assertItem(key, 8, -2);
        count(second, key, 8);

        assertItem(key, 8, 0);
    }

    @ParameterizedTest
    @CsvSource({"14, 0, 14, 0, 0", "4, 0, -2, 6, 2", "0, 0, -6, 6, 6", "0, 10, 10, 0, 0", "0, 4, -2, 6, 2"})
    void aCountInAPartitionKeepsTheUnitsThatCustomersAwait(
            long countedStock,
            long deliveredQuantity,
            long expectedBalance,
            long expectedReserved,
            long expectedCompensated) {
        long key = chain.addDeliveredItem(18);
        chain.runUntilIdle();
        chain.cutStore(first);
        assertThat(first.spend(key, 24)).isTrue();
        first.count(key, countedStock, 1);
        if (deliveredQuantity > 0) {
            first.credit(key, deliveredQuantity, true);
        }

        chain.healStore(first);

        assertItem(key, expectedBalance, -expectedReserved);
        assertThat(chain.getItem(key).getCompensated()).isEqualTo(expectedCompensated);
    }

    @ParameterizedTest
    @CsvSource({"0, -6, 6", "10, 4, 0"})
    void anOverrunThatACountCoveredWaitsForAllStoresAfterARestore(
            long otherDelivery, long expectedBalance, long expectedCompensated) throws IOException {
        long key = chain.addDeliveredItem(18);
        chain.runUntilIdle();
        chain.cutStore(first);
        chain.cutStore(second);
        assertThat(first.spend(key, 24)).isTrue();
        first.count(key, 0);
        second.credit(key, otherDelivery, true);
        chain.apply(LedgerCommand.newBuilder().setBeginIncarnation(BeginIncarnation.getDefaultInstance()));
        chain.healStore(first);
        assertThat(chain.getCompensations()).isEmpty();
        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);

        chain.healStore(second);
        chain.apply(LedgerCommand.newBuilder().setFinishRestore(Tick.getDefaultInstance()));

        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getCompensated)
                .containsExactly(expectedBalance, expectedCompensated);
        assertThat(ModelChain.serialize(restored.captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    @Test
    void countsOfZeroReserveTheBackordersAndTheGoodsThatLieElsewhere() {
        long key = chain.addDeliveredItem(1, 1, 30);
        chain.runUntilIdle();
        chain.cutStore(first);
        assertThat(first.spend(key, 4)).isTrue();
        assertThat(chain.sellUnits(second, key, 32)).isTrue();
        chain.healStore(first);
        assertThat(chain.getItem(key).getDebt()).isEqualTo(4);

        count(first, key, 0);
        count(second, key, 0);

        assertItem(key, -4, -34);
        assertThat(chain.getItem(key).getReserved()).isEqualTo(34);
    }

    @Test
    void reservedUnitsCoverNoLaterOverrun() {
        long key = chain.addDeliveredItem(18);
        chain.runUntilIdle();
        chain.cutStore(first);
        assertThat(first.spend(key, 24)).isTrue();
        first.count(key, 2, 1);
        first.beginRecovery();
        chain.mergeReport(first.createReport(Integer.MAX_VALUE));
        first.applyReply(chain.createReply(first));
        assertItem(key, -4, -6);

        chain.cutStore(second);
        second.overdraw(key, 4);
        chain.cutStore(first);
        chain.healStore(second);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(4L, 4L);
    }

    @Test
    void aLowerCountOnTheNextDayIsALoss() {
        long key = chain.importItem(100);
        chain.runUntilConverged();
        countAtTime(first, key, 20, 1);
        chain.advanceClock(86_400_000);
        first.count(key, 15, 86_400_000);

        chain.runUntilConverged();

        assertItem(key, 95, 80);
    }

    @Test
    void countsThatAddNoStockDoNotAllowFindsOfALaunch() {
        long key = chain.addEvenlySplitItem(30);
        assertThat(chain.sellUnits(first, key, 10)).isTrue();

        count(first, key, 0);
        count(second, key, 10);

        assertThat(chain.stores).noneMatch(store -> store.sellFound(key, 1));
    }

    @Test
    void nothingCanBeFoundOfAWithdrawnLaunch() {
        long key = chain.addEvenlySplitItem(30);

        chain.adjustStock(key, -30, "withdrawal");
        chain.runUntilConverged();

        assertItem(key, 0, 0);
        assertThat(chain.stores).noneMatch(store -> store.sellFound(key, 1));
    }

    @Test
    void aRepeatedImportKeepsWhatAPartitionedStoreHasReceivedAndSold() {
        long key = chain.importItem(0);
        chain.runUntilConverged();
        chain.cutStore(first);
        chain.importStock(1, key, 24);
        first.credit(key, 50, true);
        first.spend(key, 10);
        chain.healStore(first);

        chain.importStock(1, key, 24);
        chain.runUntilConverged();

        assertItem(key, 64, 0);
        assertThat(first.getStock(key)).isEqualTo(64);
        assertThat(first.getSlice(key)).isGreaterThanOrEqualTo(64);
    }

    @Test
    void aStoreThatWasPartitionedDuringTheImportGetsItsSliceAtTheHeal() {
        long key = chain.importItem(0);
        chain.runUntilConverged();
        chain.cutStore(first);
        chain.importStock(1, key, 24);
        for (int round = 0; round < 10; round++) {
            chain.runUntilConverged();
        }

        chain.healStore(first);

        assertThat(first.getStock(key)).isEqualTo(24);
        assertThat(first.getSlice(key)).isGreaterThanOrEqualTo(24);
    }

    @Test
    void anImportRowThatIsPendingAtARebuildAppliesOnce() {
        long key = chain.addDeliveredItem(10);
        chain.importStock(1, key, 24);

        chain.repairStore(first);
        chain.runUntilConverged();

        assertItem(key, 24, 0);
        assertThat(first.getStock(key)).isEqualTo(24);
    }

    @Test
    void aRebuiltStoreClosesTheFindsOfItsPredecessor() {
        long key = chain.importItem(3);
        chain.runUntilConverged();
        assertThat(first.sellFound(key, 5)).isTrue();
        chain.runUntilIdle();
        chain.repairStore(first);
        chain.runUntilConverged();

        count(first, key, 2);

        assertItem(key, 2, 0);
    }

    @Test
    void aProductRowThatIsRepeatedAfterALossyRestorePrecedesTheMergedCounts() {
        chain.apply(LedgerCommand.newBuilder().setBeginIncarnation(BeginIncarnation.getDefaultInstance()));
        chain.runUntilConverged();
        chain.apply(LedgerCommand.newBuilder().setPutItem(PutItem.newBuilder().setSku("item-0")));
        chain.runUntilConverged();
        count(first, 0, 40);

        long key = chain.importItem(100);

        assertItem(key, 100, 60);
    }

    @Test
    void aReportWithAnInvalidObservationChangesNothing() {
        first.formatVersion = FormatVersion.V3;
        long key = chain.addDeliveredItem(10);
        first.count(key, 4);
        Report.Builder report = first.createReport(Integer.MAX_VALUE).toBuilder();
        report.getSumsBuilder().getObservationsBuilder(0).setPriorStockChange(Long.MIN_VALUE);

        assertThat(chain.mergeReport(report.build()).getDetail()).contains("prior_stock_change");
        assertItem(key, 10, 0);
    }

    @Test
    void anImportRowOfZeroClearsTheRecordOfARetiredStore() {
        long key = chain.importItem(0);
        chain.importStock(1, key, 10);
        chain.importStock(2, key, 40);
        chain.apply(LedgerCommand.newBuilder()
                .setRetireStore(RetireStore.newBuilder().setStore(2)));
        chain.runUntilConverged();
        count(first, key, 50);

        assertThat(chain.importStock(2, key, 5).getSkippedStoresList()).containsExactly(2);
        chain.importStock(2, key, 0);
        chain.runUntilConverged();

        assertItem(key, 50, 0);
        assertThat(second.getStock(key)).isZero();
    }

    @Test
    void anImportRowOfZeroIsSkippedUntilARetiredStoreSendsItsFinalReport() {
        long key = importLocatedItem(100, 10);
        chain.cutStore(first);
        assertThat(first.spend(key, 40)).isTrue();
        chain.apply(LedgerCommand.newBuilder()
                .setRetireStore(RetireStore.newBuilder().setStore(1).setIsForced(true)));

        assertThat(chain.importStock(1, key, 0).getSkippedStoresList()).containsExactly(1);
        chain.healStore(first);
        chain.importStock(1, key, 0);
        chain.runUntilConverged();

        assertItem(key, 10, 0);
    }

    @Test
    void anAdjustmentThatWouldSaturateTheBalanceIsRefused() {
        long key = chain.importItem(0);
        chain.adjustStock(key, 1L << 60, "first");

        CommandResult result = chain.adjustStock(key, (1L << 60) + 1, "second");

        assertThat(result.getStatus()).isEqualTo(CommandResult.Status.STATUS_CONFLICT);
        assertItem(key, 1L << 60, 1L << 60);
    }

    private long importLocatedItem(long firstStock, long secondStock) {
        long key = chain.importItem(0);
        chain.importStock(1, key, firstStock);
        chain.importStock(2, key, secondStock);
        for (int round = 0; round < 10; round++) {
            chain.runUntilConverged();
        }
        return key;
    }

    private void count(ModelStore store, long key, long stock) {
        store.count(key, stock);
        chain.runUntilConverged();
    }

    private void countAtTime(ModelStore store, long key, long stock, long recordedAtMs) {
        store.count(key, stock, recordedAtMs);
        chain.runUntilConverged();
    }

    private void assertItem(long key, long expectedBalance, long expectedUnlocated) {
        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getUnlocated)
                .containsExactly(expectedBalance, expectedUnlocated);
    }

    private List<Long> listAdjustments() {
        return chain.listAdjustments().stream().map(Adjustment::getQuantity).toList();
    }

    private QueryResult listStock(long after, int limit) {
        StorePage.Builder page = StorePage.newBuilder()
                .setStore(1)
                .setPage(Page.newBuilder().setAfter(after).setLimit(limit));
        return chain.ledger.query(
                LedgerQuery.newBuilder().setListStoreStock(page).build());
    }
}
