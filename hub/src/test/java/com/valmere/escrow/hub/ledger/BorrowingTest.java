package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Report;
import org.junit.jupiter.api.Test;

/** Grants, recalls and reclaims. */
class BorrowingTest {
    private final ModelChain chain = new ModelChain(3);
    private final ModelStore first = chain.getStore(1);
    private final ModelStore second = chain.getStore(2);
    private final ModelStore third = chain.getStore(3);

    @Test
    void everyStoreStartsWithAShareAndPartStaysInThePool() {
        long key = chain.importItem(3_000);
        chain.runUntilConverged();

        assertThat(chain.stores).allMatch(store -> store.getSlice(key) == 969);
        assertThat(chain.getItem(key).getHeld()).isEqualTo(2_907);
    }

    @Test
    void aSliceIsRefilledBeforeItRunsOut() {
        long key = chain.importItem(30_000);
        chain.runUntilConverged();

        for (int i = 0; i < 100; i++) {
            assertThat(first.spend(key, 100)).isTrue();
            chain.runUntilConverged();
        }
    }

    @Test
    void aBacklogDoesNotMakeAnItemLookScarce() {
        long key = chain.importItem(0);
        chain.adjustStock(key, 600_060, "launch");
        chain.runUntilConverged();

        mergeLargeBacklog(key);

        assertThat(third.getSlice(key)).isEqualTo(100_000);
    }

    @Test
    void aBacklogDoesNotMakeAnImportedItemLookScarce() {
        long key = chain.importItem(600_000);
        chain.runUntilConverged();

        mergeLargeBacklog(key);

        // The demand-weighted target of a store without sales. A scarce item has 49,997 units in all slices together.
        assertThat(third.getSlice(key)).isEqualTo(114_255);
    }

    @Test
    void oneStoreSellsTheWholeStockWhicheverStoreHoldsIt() {
        long key = chain.addEvenlySplitItem(30);

        assertThat(chain.sellUnits(first, key, 31)).isFalse();
        assertThat(first.denials).containsEntry(key, 30L);
        assertThat(chain.sellUnits(first, key, 30)).isTrue();
        assertThat(chain.getItem(key).getBalance()).isZero();
    }

    @Test
    void storesThatEachHoldOneOfTheLastTwoUnitsDoNotLivelock() {
        long key = chain.addEvenlySplitItem(2);

        chain.stores.forEach(store -> store.spendOrBorrow(key, 2));
        chain.runUntilConverged();

        assertThat(chain.getItem(key).getSold()).isEqualTo(2);
    }

    @Test
    void aSoldOutMarkerIsLiftedWhenStockReturns() {
        long key = chain.importItem(0);
        chain.runUntilConverged();
        chain.sellUnits(first, key, 1);
        assertThat(first.soldOutKeys).containsExactly(key);

        second.credit(key, 1, true);
        chain.runUntilConverged();

        assertThat(chain.sellUnits(first, key, 1)).isTrue();
    }

    @Test
    void aSilentHolderDoesNotBlockABorrowThatOthersCanCover() {
        long key = chain.addEvenlySplitItem(30);
        first.spend(key, 10);
        chain.dropTraffic(second);

        assertThat(chain.sellUnits(first, key, 4)).isTrue();
    }

    @Test
    void liveSlicesAreRecalledBeforeAnyIsReclaimed() {
        long key = chain.addEvenlySplitItem(30);
        chain.cutStore(third);

        assertThat(chain.sellUnits(first, key, 20)).isTrue();

        assertThat(chain.getItem(key).getHeld()).isEqualTo(chain.getItem(key).getBalance());
    }

    @Test
    void aSliceIsReclaimedOnlyAfterTheReclaimDelay() {
        long key = chain.addEvenlySplitItem(30);
        chain.dropTraffic(third);
        chain.expireSession(third);
        chain.sellUnits(first, key, 20);
        assertThat(chain.sellUnits(first, key, 1)).isFalse();

        chain.allowReclaim(third);
        chain.runUntilConverged();

        assertThat(chain.sellUnits(first, key, 10)).isTrue();
    }

    @Test
    void aRollingStormStaysWithinTheOversellLimit() {
        long key = chain.addEvenlySplitItem(30);
        chain.cutStore(first);
        chain.cutStore(second);
        chain.apply(LedgerCommand.newBuilder()
                .setPutItem(PutItem.newBuilder().setSku("item-0").setOversellLimit(4)));

        assertThat(chain.sellUnits(third, key, 15)).isFalse();
        assertThat(chain.sellUnits(third, key, 14)).isTrue();
        assertThat(chain.sellUnits(third, key, 1)).isFalse();
    }

    @Test
    void aBlockedItemCanBeBorrowedForAWriteOffButIsNeverReclaimed() {
        long key = chain.addEvenlySplitItem(30);
        chain.cutStore(third);
        chain.apply(LedgerCommand.newBuilder()
                .setPutItem(PutItem.newBuilder().setSku("item-0").setBlocked(true)));

        assertThat(chain.sellUnits(first, key, 21)).isFalse();
        assertThat(chain.sellUnits(first, key, 20)).isTrue();
    }

    @Test
    void aGiftCardIsNeverReclaimed() {
        long key = Keys.ofGiftCard(7);
        first.logIntent(key, 100);
        chain.runUntilConverged();
        assertThat(chain.sellUnits(second, key, 30)).isTrue();
        chain.cutStore(first);

        assertThat(chain.sellUnits(second, key, 70)).isFalse();
    }

    @Test
    void aStoreOfVersion3HoldsNoBlockedCardAndLearnsTheBlockAtItsUpgrade() {
        long key = Keys.ofGiftCard(7);
        first.formatVersion = FormatVersion.V3;
        first.logIntent(key, 100);
        chain.runUntilConverged();

        second.logBlock(key);
        chain.runUntilConverged();

        assertThat(first.getSlice(key)).isZero();
        assertThat(chain.sellUnits(first, key, 1)).isFalse();
        assertThat(first.blockedBalanceKeys).isEmpty();

        first.formatVersion = FormatVersion.V4;
        chain.mergeReport(first.createReport(0));
        chain.runUntilConverged();

        assertThat(first.blockedBalanceKeys).containsExactly(key);
    }

    @Test
    void theIssuingStoreGetsAGiftCardWhoseGrantTheFenceCancelled() {
        long key = Keys.ofGiftCard(7);
        first.logIntent(key, 100).getIssueBuilder().setTill("t").setMaxSequence(1);
        chain.mergeReport(first.createReport(1));
        chain.cutStore(first);

        chain.healStore(first);

        assertThat(first.getSlice(key)).isEqualTo(100);
    }

    @Test
    void aConnectedStoresRefundOfAnOverdrawnGiftCardIsRecalled() {
        long key = Keys.ofGiftCard(7);
        first.logIntent(key, 100);
        chain.runUntilConverged();
        assertThat(chain.sellUnits(first, key, 100)).isTrue();
        chain.runUntilConverged();
        KeySumsBuilder overdraft = new KeySumsBuilder();
        overdraft.addOverdraft(key, 100);
        mergeSums(second, overdraft);
        KeySumsBuilder refund = new KeySumsBuilder();
        refund.addCredited(key, 100);
        refund.addRetained(key, 100);

        mergeSums(first, refund);

        assertThat(chain.createReply(first).getDirectivesList())
                .anyMatch(directive -> directive.getRecall().getKeysList().contains(key));
    }

    private void mergeSums(ModelStore store, KeySumsBuilder sums) {
        Report.Builder report = store.createReport(0).toBuilder().setSums(sums.build());
        chain.mergeReport(report.setEndPosition(report.getStartPosition() + 1).build());
        assertThat(chain.createReply(store).getMergedPosition()).isEqualTo(report.getEndPosition());
    }

    @Test
    void aMemberRedeemsTheWholeBalanceWhileTheHomeStoreIsCutOff() {
        long key = Keys.ofAccount("42");
        chain.importAccount(key, 900, 1);
        chain.runUntilConverged();
        assertThat(first.getSlice(key)).isEqualTo(900);
        chain.cutStore(first);

        assertThat(chain.sellUnits(second, key, 900)).isTrue();
    }

    /** The first store sells 100,000 units in a cut, while the second sells a few. */
    private void mergeLargeBacklog(long key) {
        chain.cutStore(first);
        for (int i = 0; i < 30; i++) {
            second.spend(key, 1);
            chain.runUntilConverged();
        }
        first.spend(key, 100_000);
        chain.healStore(first);
        chain.runUntilConverged();
    }
}
