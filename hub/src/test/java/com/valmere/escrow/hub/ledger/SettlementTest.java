package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Overruns, compensations, debt and negative adjustments. */
class SettlementTest {
    private final ModelChain chain = new ModelChain(3);
    private final ModelStore first = chain.getStore(1);
    private final ModelStore second = chain.getStore(2);
    private final ModelStore third = chain.getStore(3);
    private final long key = chain.addEvenlySplitItem(30);

    @Test
    void anOverrunGetsOneCompensation() {
        oversellItem(7);

        chain.healStore(third);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getStore, Compensation::getQuantity, Compensation::getAction)
                .containsExactly(tuple(3, 7L, Compensation.Action.ACTION_BACKORDER));
        assertThat(chain.getItem(key).getBalance()).isEqualTo(-7);
        assertThat(third.getSlice(key)).isZero();
        assertThat(third.mode).isEqualTo(SessionMode.SESSION_MODE_CONNECTED);
    }

    @Test
    void aStoreThatVoidedItsSaleIsNotCompensatedForAnotherStoresOverrun() {
        chain.cutStore(second);
        chain.cutStore(third);
        chain.adjustStock(key, -30, "damage");
        chain.runUntilConverged();
        assertThat(third.spend(key, 5)).isTrue();
        assertThat(second.spend(key, 5)).isTrue();
        second.credit(key, 5, true);
        second.beginRecovery();
        chain.mergeReport(second.createReport(Integer.MAX_VALUE));
        third.beginRecovery();
        chain.mergeReport(third.createReport(Integer.MAX_VALUE));

        chain.healStore(second);
        chain.healStore(third);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getStore, Compensation::getQuantity)
                .containsExactly(tuple(3, 5L));
    }

    @Test
    void aStoreThatVoidedItsRoamingRedemptionIsNotCompensatedForAnotherStoresOverrun() {
        long account = Keys.ofAccount("42");
        chain.importAccount(account, 500, 1);
        chain.runUntilConverged();
        chain.cutStore(second);
        chain.cutStore(third);
        // The claims stay open until the home store answers the recall of its exclusive points.
        chain.borrowWithoutSale(first, account, 500);
        chain.exchangeMessages(first);
        third.overdraw(account, 100);
        second.overdraw(account, 100);
        second.credit(account, 100, false);
        assertThat(first.spend(account, 500)).isTrue();
        first.overdraw(account, 100);
        for (ModelStore store : List.of(third, second, first)) {
            store.beginRecovery();
            chain.mergeReport(store.createReport(Integer.MAX_VALUE));
        }

        chain.stores.forEach(chain::healStore);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getStore, Compensation::getQuantity)
                .containsExactlyInAnyOrder(tuple(1, 100L), tuple(3, 100L));
    }

    @Test
    void aReclaimedSliceThatWasNotSoldIsNoOverrun() {
        oversellItem(0);

        chain.healStore(third);

        assertThat(chain.getCompensations()).isEmpty();
        assertThat(third.getSlice(key)).isZero();
    }

    @Test
    void salesDuringRecoveryJoinTheSameCompensation() {
        oversellItem(7);
        third.beginRecovery();
        chain.mergeReport(third.createReport(Integer.MAX_VALUE));
        third.spend(key, 2);

        chain.healStore(third);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(9L);
    }

    @Test
    void aDeliveryRepaysTheDebtBeforeItCanBeSold() {
        oversellItem(7);
        chain.healStore(third);

        first.credit(key, 10, true);

        assertThat(chain.sellUnits(first, key, 4)).isFalse();
        assertThat(chain.sellUnits(first, key, 3)).isTrue();
        assertThat(chain.getItem(key).getCompensated()).isEqualTo(7);
    }

    @Test
    void aBlockedItemIsRefundedInsteadOfBackordered() {
        oversellItem(1);
        chain.apply(LedgerCommand.newBuilder()
                .setPutItem(PutItem.newBuilder().setSku("item-0").setBlocked(true)));

        chain.healStore(third);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getAction)
                .containsExactly(Compensation.Action.ACTION_REFUND);
        assertThat(chain.stores).allMatch(store -> store.blockedKeys.contains(key));
    }

    @Test
    void pointsSpentTwiceBecomeADebtThatEarningsRepay() {
        long account = Keys.ofAccount("7");
        chain.importAccount(account, 100, 1);
        chain.runUntilConverged();
        chain.cutStore(second);
        second.overdraw(account, 60);
        chain.sellUnits(first, account, 100);

        chain.healStore(second);
        first.credit(account, 75, false);
        chain.runUntilConverged();

        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(60L);
        assertThat(chain.getBalance(account).getBalance()).isEqualTo(15);
    }

    @Test
    void anOverdrawnAccountIsSettledWhenItsCutOffHomeStoreReturnsWithoutUsingIt() {
        long account = Keys.ofAccount("7");
        chain.importAccount(account, 100, 1);
        chain.runUntilConverged();
        chain.cutStore(first);
        chain.cutStore(second);
        second.overdraw(account, 60);
        chain.healStore(second);

        chain.healStore(first);

        assertThat(first.getSlice(account)).isLessThanOrEqualTo(40);
        assertThat(chain.getCompensations()).isEmpty();
    }

    @Test
    void aRemovalWaitsForTheUnitsThatItRecalls() {
        assertThat(chain.adjustStock(key, -25, "damage").getStatus()).isEqualTo(Status.STATUS_PENDING);
        chain.runUntilConverged();

        assertThat(chain.adjustStock(key, -25, "damage").getStatus()).isEqualTo(Status.STATUS_CREATED);
        assertThat(chain.adjustStock(key, -24, "damage").getStatus()).isEqualTo(Status.STATUS_IDEMPOTENCY_CONFLICT);
        assertThat(chain.getItem(key).getBalance()).isEqualTo(5);
        assertThat(chain.getItem(key).getHeld()).isLessThanOrEqualTo(5);
    }

    @Test
    void aRemovalOfUnitsThatWereSoldMeanwhileIsRefused() {
        first.spend(key, 10);
        chain.adjustStock(key, -25, "damage");
        chain.runUntilConverged();

        assertThat(chain.adjustStock(key, -25, "damage").getStatus()).isEqualTo(Status.STATUS_INSUFFICIENT_STOCK);
        assertThat(chain.getItem(key).getBalance()).isEqualTo(20);
    }

    @Test
    void aRemovalBelowACutOffSliceAppliesAndIsCompensatedLater() {
        chain.cutStore(third);
        chain.adjustStock(key, -26, "damage");
        chain.runUntilConverged();
        third.spend(key, 10);

        chain.healStore(third);

        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(6L);
    }

    /** The first store sells the whole stock while the third, cut off, sells {@code quantity} of its own slice. */
    private void oversellItem(long quantity) {
        chain.cutStore(third);
        assertThat(chain.sellUnits(first, key, 30)).isTrue();
        assertThat(third.spend(key, quantity)).isTrue();
    }
}
