package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.RecountView;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.Report;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Goods that a store sells beyond its record are deducted once, stay the customer's, and are compensated only after a cut. */
class SoldGoodsTest {
    private final ModelChain chain = new ModelChain(3);
    private final ModelStore holder = chain.getStore(1);
    private final ModelStore seller = chain.getStore(2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherTheSellersNorTheHoldersCountChangesTheBalance(boolean isSellerFirst) {
        long key = chain.addDeliveredItem(10);
        assertThat(chain.sellUnits(seller, key, 10)).isTrue();

        for (ModelStore store : isSellerFirst ? List.of(seller, holder) : List.of(holder, seller)) {
            countStock(store, key, 0);
            assertThat(chain.getItem(key).getBalance()).isZero();
        }

        assertThat(chain.getItem(key).getReserved()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5, 100", "12, 100", "30, 82"})
    void aCountFreesTheUnitsThatWereSoldInHandUpToTheFoundLimit(long quantity, long expectedBalance) {
        long key = chain.addDeliveredItem(100);
        chain.cutStore(seller);
        seller.sellInHandWithoutSlice(key, quantity);
        chain.healStore(seller);

        countStock(seller, key, 0);

        assertThat(chain.getItem(key).getBalance()).isEqualTo(expectedBalance);
    }

    @Test
    void unitsInHandBeyondTheRecordGetNoBackorder() {
        long key = chain.addDeliveredItem(6, 6);
        chain.cutStore(seller);
        seller.sellInHandWithoutSlice(key, 8);
        assertThat(chain.sellUnits(holder, key, 6)).isTrue();
        chain.healStore(seller);

        countStock(seller, key, 0);

        assertItem(key, 0, 0, 0);
    }

    @Test
    void aCountBeforeTheHandoverKeepsADeliveredBackorder() {
        long key = oversellByTwo(false);
        seller.credit(key, 6, true);

        countStock(seller, key, 6);
        assertItem(key, 4, 2, 2);
        countStock(seller, key, 4);

        assertItem(key, 4, 0, 2);
    }

    @Test
    void aLossAfterAVoidedSaleIsNoHandover() {
        long key = chain.addDeliveredItem(10);
        assertThat(chain.sellUnits(seller, key, 10)).isTrue();
        seller.voidSale(key, 10, seller.getPosition());
        chain.runUntilConverged();

        countStock(holder, key, 0);

        assertItem(key, 0, 0, 0);
    }

    /** The seller's gain can be the holder's goods, which the customer has returned. */
    @Test
    void theGainAfterAVoidedSaleIsReservedUntilTheHolderCountsItsLoss() {
        long key = chain.addDeliveredItem(10);
        assertThat(chain.sellUnits(seller, key, 5)).isTrue();
        seller.voidSale(key, 5, seller.getPosition());
        chain.runUntilConverged();

        countStock(seller, key, 5);

        assertItem(key, 10, 5, 0);
        countStock(holder, key, 5);
        assertItem(key, 10, 0, 0);
    }

    @Test
    void aProvisionalLossListsTheSellerUntilItsCountReturnsIt() {
        long key = chain.addDeliveredItem(10);
        assertThat(chain.sellUnits(seller, key, 5)).isTrue();
        chain.runUntilConverged();
        countStock(chain.getStore(3), key, 1);
        seller.credit(key, 5, true);
        chain.runUntilConverged();

        countStock(holder, key, 5);

        assertItem(key, 6, 0, 0);
        assertThat(chain.listRecounts()).extracting(RecountView::getStore).containsExactly(seller.number);
        countStock(seller, key, 5);
        assertItem(key, 11, 0, 0);
        assertThat(chain.listRecounts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"10, 0, 2, 0", "30, 0, 2, 18", "10, 0, 1, 10", "10, 1, 2, 10"})
    void onlyTheSellersDeliveryFreesTheShortfallOfAnUndoInAChainWithoutGoods(
            long quantity, long holderStock, int receiver, long expectedReserved) {
        long key = chain.addDeliveredItem(holderStock);
        Runnable undo = holder.logVoidableDelivery(key, quantity);
        chain.runUntilConverged();
        assertThat(chain.sellUnits(seller, key, quantity)).isTrue();
        chain.runUntilConverged();
        undo.run();
        chain.runUntilConverged();

        countStock(seller, key, 0);

        assertItem(key, holderStock - quantity, quantity, 0);

        chain.getStore(receiver).credit(key, 100, true);
        chain.runUntilConverged();

        assertItem(key, 100 + holderStock - expectedReserved, expectedReserved, 0);
        if (expectedReserved < quantity) {
            assertThat(chain.listRecounts()).extracting(RecountView::getStore).contains(seller.number);
        }
    }

    @Test
    void theCorrectionOfAGainThatHasEndedAnOverrunCompensatesIt() {
        long key = chain.addDeliveredItem(0, 5);
        chain.cutStore(seller);
        seller.sellWithoutSlice(key, 6);
        Identity mistyped = seller.count(key, 10);
        chain.healStore(seller);
        assertItem(key, 10, 0, 0);

        seller.correctCount(key, mistyped, 0);
        chain.runUntilConverged();

        assertItem(key, -1, 1, 1);
    }

    @ParameterizedTest
    @CsvSource({"250, 0", "260, 1"})
    void aCountFromBeforeTheKeptAdjustmentsIsListed(int adjustmentCount, int expectedListedCount) {
        long key = chain.addDeliveredItem(10);
        chain.cutStore(holder);
        holder.count(key, 12);
        for (int index = 0; index < adjustmentCount; index++) {
            chain.adjustStock(key, 1, "delivery-" + index);
        }

        chain.healStore(holder);

        assertThat(chain.listRecounts()).hasSize(expectedListedCount);
    }

    @ParameterizedTest
    @CsvSource({"16000, 0", "16400, 1"})
    void anUndoThatCannotReadAllLaterCountsIsListed(int laterCountTotal, int expectedListedCount) {
        long key = chain.addDeliveredItem(10);
        Identity mistyped = countStock(holder, key, 20);
        for (int index = 1; index <= laterCountTotal; index++) {
            seller.timeMs++;
            seller.count(key, index);
            if (index % 200 == 0) {
                chain.runUntilConverged();
            }
        }

        holder.correctCount(key, mistyped, 10);
        chain.runUntilConverged();

        assertThat(chain.listRecounts()).hasSize(expectedListedCount);
    }

    @Test
    void aRefundReservesNothing() {
        long key = oversellByTwo(true);

        countStock(seller, key, 0);

        assertItem(key, 0, 0, 2);
    }

    @Test
    void aCorrectionRestoresTheReserveAfterAnyNumberOfCounts() throws IOException {
        long key = oversellByTwo(false);
        countStock(seller, key, 0);
        holder.credit(key, 20, true);
        Identity mistyped = countStock(holder, key, 2);
        for (int quantity = 1; quantity <= 100; quantity++) {
            countStock(chain.getStore(3), key, quantity);
        }
        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);

        holder.correctCount(key, mistyped, 20);
        chain.runUntilConverged();

        assertItem(key, 118, 2, 2);
        assertThat(ModelChain.serialize(restored.captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 5"})
    void anUndoCompensatesOnlyACutThatFollowedItsMistake(boolean isMistakeFirst, long expectedCompensated) {
        long key = chain.addDeliveredItem(0, 5);
        Runnable sellInCut = () -> {
            chain.cutStore(seller);
            assertThat(seller.spend(key, 5)).isTrue();
            chain.healStore(seller);
        };
        if (!isMistakeFirst) {
            sellInCut.run();
        }
        Runnable undo = holder.logVoidableDelivery(key, 20);
        assertThat(chain.sellUnits(holder, key, 20)).isTrue();
        if (isMistakeFirst) {
            sellInCut.run();
        }

        undo.run();
        chain.runUntilConverged();

        assertItem(key, -20, 0, expectedCompensated);
    }

    @Test
    void anUndoThatACountAbsorbsLowersNoCompensation() {
        long key = chain.addDeliveredItem(30, 3);
        Runnable undo = seller.logVoidableWriteOff(key, 3);
        seller.sellInHandWithoutSlice(key, 3);
        countStock(seller, key, 0);
        List.of(holder, seller).forEach(chain::cutStore);
        undo.run();
        seller.sellWithoutSlice(key, 3);
        holder.sellWithoutSlice(key, 30);

        List.of(holder, seller).forEach(chain::healStore);

        assertItem(key, -3, 0, 3);
    }

    @Test
    void aConnectedSaleThatPrecedesTheRecallOfALossGetsNoBackorder() {
        long key = chain.addDeliveredItem(10);
        Identity count = countStock(holder, key, 10);
        assertThat(chain.sellUnits(seller, key, 7)).isTrue();
        chain.runUntilIdle();
        holder.correctCount(key, count, 5);
        Report report = holder.createReport(Integer.MAX_VALUE);
        assertThat(holder.spend(key, 2)).isTrue();

        chain.mergeReport(report);
        holder.applyReply(chain.createReply(holder));
        chain.runUntilConverged();

        assertItem(key, -4, 0, 0);
    }

    @Test
    void theShortfallOfAFindDoesNotRenewTheFoundLimit() {
        long key = chain.addDeliveredItem(100);
        assertThat(chain.sellUnits(seller, key, 100)).isTrue();
        assertThat(holder.sellFound(key, 10)).isTrue();
        chain.runUntilConverged();

        assertThat(holder.sellFound(key, 10)).isFalse();
    }

    @Test
    void aReversalWaitsForTheUnitsThatItReserves() {
        long key = chain.addEvenlySplitItem(10);
        assertThat(chain.sellUnits(seller, key, 10)).isTrue();
        countStock(seller, key, 0);
        chain.adjustStock(key, 20, "delivery");
        assertThat(chain.sellUnits(holder, key, 1)).isTrue();
        chain.borrowWithoutSale(holder, key, 19);
        chain.runUntilConverged();

        chain.reverseAdjustment(key, "launch-" + key, "reversal");

        ItemView item = chain.getItem(key);
        assertThat(item.getExclusive()).isLessThanOrEqualTo(item.getBalance());
    }

    @Test
    void aBlockedItemsWriteOffReclaimsOnlyWhatLiesElsewhere() {
        long key = chain.addDeliveredItem(12, 0, 3);
        chain.runUntilIdle();
        assertThat(seller.getExclusive(key)).isPositive();
        List.of(seller, chain.getStore(3)).forEach(chain::cutStore);
        chain.setOversellLimit(key, 100);
        chain.setBlocked(key, true);

        assertThat(chain.sellUnits(holder, key, 13)).isFalse();
        assertThat(chain.sellUnits(holder, key, 12)).isTrue();
    }

    @Test
    void aCancelledFindHasItsOwnReasonBesideACount() {
        long key = chain.importItem(40);
        chain.runUntilConverged();
        chain.cutStore(seller);
        seller.count(key, 3);
        seller.sellWithoutSlice(key, 3);
        assertThat(seller.sellFound(key, 5)).isTrue();

        chain.healStore(seller);

        assertThat(chain.listAdjustments())
                .extracting(Adjustment::getReason, Adjustment::getQuantity)
                .containsExactly(tuple("found_cancelled", -5L));
    }

    private long oversellByTwo(boolean isBlocked) {
        long key = chain.addDeliveredItem(6, 6);
        chain.cutStore(seller);
        seller.sellWithoutSlice(key, 8);
        assertThat(chain.sellUnits(holder, key, 6)).isTrue();
        chain.setBlocked(key, isBlocked);
        chain.healStore(seller);
        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(2L);
        return key;
    }

    private Identity countStock(ModelStore store, long key, long quantity) {
        Identity count = store.count(key, quantity);
        chain.runUntilConverged();
        return count;
    }

    private void assertItem(long key, long expectedBalance, long expectedReserved, long expectedCompensated) {
        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getReserved, ItemView::getCompensated)
                .containsExactly(expectedBalance, expectedReserved, expectedCompensated);
    }
}
