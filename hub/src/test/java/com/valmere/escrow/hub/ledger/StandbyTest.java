package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.ReclaimPolicy;
import com.valmere.escrow.hub.wire.SessionEpoch;
import com.valmere.escrow.hub.wire.SliceView;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.ShortageCause;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Slices follow the goods, within the grant rule's two invariants. */
class StandbyTest {
    private final ModelChain chain = new ModelChain(3);
    private final ModelStore first = chain.getStore(1);
    private final ModelStore second = chain.getStore(2);
    private final ModelStore third = chain.getStore(3);

    @Test
    void eachStoreHoldsItsOwnGoodsAndTheSmallestSlicesGetTheMargin() {
        long key = chain.addDeliveredItem(1, 3, 32);

        assertThat(chain.stores).extracting(store -> store.getSlice(key)).containsExactly(7L, 9L, 32L);
        assertThat(chain.stores).extracting(store -> store.getExclusive(key)).containsExactly(5L, 5L, 26L);
        assertThat(listOvercommittedItems()).isEmpty();
    }

    @Test
    void aLenderIsRefilledAlthoughASaleOvertakesTheRecall() {
        long key = chain.addDeliveredItem(30, 30);
        chain.borrowWithoutSale(second, key, 60);
        for (int round = 0; round < 4; round++) {
            chain.stores.forEach(chain::exchangeMessages);
        }
        assertThat(second.getExclusive(key)).isEqualTo(60);
        for (int tick = 0; tick < 20; tick++) {
            chain.applyTick();
        }
        assertThat(chain.createReply(second).getDirectivesList()).anyMatch(Directive::hasRecall);

        assertThat(second.spend(key, 30)).isTrue();
        chain.runUntilIdle();

        assertThat(first.getSlice(key)).isGreaterThanOrEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sessionRestartCancelsThePromotionOfReleasedUnits(boolean isRebuild) {
        long key = chain.importItem(0);
        chain.runUntilConverged();
        first.credit(key, 3, true);
        chain.mergeReport(first.createReport(Integer.MAX_VALUE));
        Report merged = first.createReport(Integer.MAX_VALUE);
        long position = merged.getEndPosition() + 1;
        KeySumsBuilder release = new KeySumsBuilder();
        release.addReleased(key, 1);
        release.addStandbyChange(key, -1);
        chain.mergeReport(merged.toBuilder()
                .setStartPosition(position - 1)
                .setEndPosition(position)
                .setSums(release.build())
                .build());
        chain.expireSession(first);
        assertThat(chain.getSlices(key).getFirst())
                .extracting(SliceView::getHeld, SliceView::getExclusive)
                .containsExactly(2L, 3L);

        long epoch = merged.getEpoch() + 1;
        LedgerCommand.Builder command = LedgerCommand.newBuilder();
        if (isRebuild) {
            command.setRebuildStore(RebuildStore.newBuilder()
                    .setFinalReport(Report.newBuilder()
                            .setStore(1)
                            .setStartPosition(position)
                            .setEndPosition(position))
                    .setRestartPoint(RestartPoint.newBuilder()
                            .setTarget(RestartPoint.Target.TARGET_NONE)
                            .setPosition(position)
                            .setEpoch(epoch)));
        } else {
            command.setFenceStore(SessionEpoch.newBuilder().setStore(1).setEpoch(epoch));
        }
        assertThat(chain.apply(command).getStatus()).isEqualTo(CommandResult.Status.STATUS_OK);

        assertThat(chain.getSlices(key).getFirst())
                .extracting(SliceView::getHeld, SliceView::getExclusive)
                .containsExactly(2L, 2L);
    }

    @Test
    void recallsDenialsAndMarkersNameTheMergedPosition() {
        long key = chain.addDeliveredItem(100, 100, 100);
        long soldOutKey = chain.importItem(0);
        chain.runUntilConverged();

        chain.borrowWithoutSale(first, soldOutKey, 1);
        chain.borrowWithoutSale(first, key, 1_000);
        chain.borrowWithoutSale(second, key, 300);

        Reply reply = chain.createReply(first);
        assertThat(reply.getMergedPosition()).isPositive();
        assertThat(reply.getDirectivesList())
                .filteredOn(directive -> directive.getMergedPosition() == reply.getMergedPosition())
                .extracting(Directive::getKindCase)
                .contains(Directive.KindCase.SOLD_OUT, Directive.KindCase.DENIAL, Directive.KindCase.RECALL);
    }

    @Test
    void spentStandbyNeedsNoCompensationWhileTheChainHasTheUnits() {
        long key = chain.addDeliveredItem(1, 3, 32);
        chain.cutStore(first);
        assertThat(listOvercommittedItems()).extracting(ItemView::getAtRisk).containsExactly(2L);

        assertThat(first.spend(key, 7)).isTrue();
        chain.healStore(first);

        assertThat(chain.getCompensations()).isEmpty();
        assertThat(chain.getItem(key).getExclusive()).isLessThanOrEqualTo(29);
        assertThat(third.getSlice(key)).isEqualTo(32);
    }

    @Test
    void aCreditThatALaterPartOfTheBacklogSpendsIsNotMadeExclusive() {
        long key = chain.importItem(0);
        chain.runUntilConverged();
        chain.cutStore(first);
        first.credit(key, 5, true);
        assertThat(first.spend(key, 5)).isTrue();
        first.beginRecovery();

        chain.mergeReport(first.createReport(1));
        first.applyReply(chain.createReply(first));
        chain.mergeReport(first.createReport(1));

        assertThat(chain.getItem(key).getSold()).isEqualTo(5);
        assertThat(chain.getItem(key).getExclusive()).isZero();
    }

    @Test
    void marginsGiveWayToAReclaimAndASoldOutItemLeavesNoStandby() {
        long key = chain.addDeliveredItem(2, 2, 26);
        chain.cutStore(first);

        assertThat(chain.sellUnits(third, key, 30)).isTrue();
        assertThat(second.getSlice(key)).isZero();
        assertThat(first.spend(key, 2)).isTrue();
        chain.healStore(first);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(2L);
        assertThat(chain.getItem(key).getHeld()).isZero();
    }

    @Test
    void aBorrowAboveTheBalanceIsExhaustedAlthoughEveryUnitIsHeldElsewhere() {
        long key = chain.addDeliveredItem(5);
        chain.setOversellLimit(key, 0);
        chain.runUntilConverged();
        chain.cutStore(first);

        assertThat(chain.sellUnits(second, key, 100)).isFalse();

        assertThat(second.causes).containsEntry(key, ShortageCause.SHORTAGE_CAUSE_EXHAUSTED);
    }

    @Test
    void strictEscrowTakesTheMarginsBackAlsoFromAStoreThatWasCutOff() {
        long key = chain.addDeliveredItem(30);
        chain.cutStore(first);

        chain.apply(LedgerCommand.newBuilder()
                .setUpdateSettings(LedgerSettings.newBuilder().setReclaimPolicy(ReclaimPolicy.RECLAIM_POLICY_NONE)));
        assertThat(chain.sellUnits(second, key, 1)).isFalse();
        assertThat(second.causes).containsEntry(key, ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE);
        chain.healStore(first);

        assertThat(first.getSlice(key)).isEqualTo(30);
        assertThat(chain.sellUnits(second, key, 31)).isFalse();
        assertThat(second.causes).containsEntry(key, ShortageCause.SHORTAGE_CAUSE_EXHAUSTED);
    }

    @Test
    void aRunOnAnItemLeavesEveryStoreItsOwnGoods() {
        long key = chain.addDeliveredItem(100, 100, 100);

        for (int sale = 0; sale < 90; sale++) {
            assertThat(chain.sellUnits(first, key, 1)).isTrue();
        }

        assertThat(chain.stores).allMatch(store -> store.getSlice(key) >= store.getStock(key));
    }

    @Test
    void unlocatedStockIsHandedOutEvenIfItIsLessThanOneUnitAStore() {
        long key = chain.importItem(2);
        chain.runUntilConverged();

        assertThat(chain.stores).extracting(store -> store.getExclusive(key)).containsExactlyInAnyOrder(0L, 1L, 1L);
    }

    @Test
    void aStoreThatLentItsWholeSliceIsRefilled() {
        long key = chain.importItem(9_000);
        chain.runUntilConverged();

        assertThat(chain.sellUnits(first, key, 5_000)).isTrue();

        assertThat(chain.stores).allMatch(store -> store.getSlice(key) > 0);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "5, true", "50, true", "200, false"})
    void unlocatedStockIsRationedOnlyIfFewItemsSellOut(int itemCount, boolean isRationed) {
        long[] keys =
                LongStream.range(0, itemCount).map(_ -> chain.importItem(300)).toArray();
        chain.runUntilConverged();

        for (int sale = 0; sale < 90; sale++) {
            for (long key : keys) {
                assertThat(chain.stores.get(sale % 3).spend(key, 1)).isTrue();
            }
            chain.runUntilConverged();
        }

        assertThat(chain.getItem(keys[0]).getHeld() < 100).isEqualTo(isRationed);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void deliveredStockSellsOutWithAThirdOfTheStoresCutOff() {
        long key = chain.addDeliveredItem(100, 100, 100);
        chain.cutStore(first);

        assertThat(sellSingleUnits(key, 300)).isEqualTo(300);
    }

    @Test
    void connectedStoresSellAllThatTheOversellLimitPermitsWithAThirdOfTheStoresCutOff() {
        long key = chain.addDeliveredItem(100, 100, 100);
        long cutOffSlice = first.getSlice(key);
        long oversellLimit = 100;
        chain.cutStore(first);

        long soldCount = sellSingleUnits(key, 300);

        assertThat(cutOffSlice).as("the store's goods and its margin").isEqualTo(106);
        assertThat(first.spend(key, cutOffSlice)).isTrue();
        assertThat(soldCount + cutOffSlice - 300)
                .as("the oversell, which one more sale would raise above the limit")
                .isEqualTo(oversellLimit);
    }

    /** Returns how many of the sales the second store accepts. */
    private long sellSingleUnits(long key, long attemptCount) {
        return LongStream.range(0, attemptCount)
                .filter(_ -> chain.sellUnits(second, key, 1))
                .count();
    }

    private List<ItemView> listOvercommittedItems() {
        return chain.ledger
                .query(LedgerQuery.newBuilder()
                        .setListOvercommittedItems(ModelChain.FIRST_PAGE)
                        .build())
                .getItemsList();
    }
}
