package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.protocol.wire.Directive;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reversals, and the order of adjustments and counts. */
class AdjustmentTest {
    private final ModelChain chain = new ModelChain(2);
    private final ModelStore first = chain.getStore(1);

    @Test
    void aReversalUndoesAnAdjustmentThatACountHasLocated() {
        long key = chain.addDeliveredItem(10);
        chain.adjustStock(key, 100, "mistake");
        chain.runUntilConverged();
        first.count(key, 40);
        chain.runUntilConverged();

        chain.reverseAdjustment(key, "mistake", "reversal");
        chain.runUntilConverged();

        assertItem(key, 40, 0);
        assertThat(chain.listAdjustments()).extracting(Adjustment::getQuantity).containsExactly(100L, -100L, 30L);
        assertThat(chain.reverseAdjustment(key, "mistake", "reversal").getIsReplayed())
                .isTrue();
    }

    @Test
    void onlyAStoreThatHasCountedTheItemHearsOfItsAdjustment() {
        long key = chain.addDeliveredItem(10, 10);
        first.count(key, 10);
        chain.runUntilIdle();

        chain.adjustStock(key, 20, "purchase");

        assertThat(chain.stores)
                .map(store ->
                        chain.createReply(store).getDirectivesList().stream().anyMatch(Directive::hasAdjustedItems))
                .containsExactly(true, false);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 5", "true, 0", "true, 5"})
    void aReversalOfTheFirstAdjustmentAllowsFindsAgain(boolean isCountedFirst, long stock) {
        long key = chain.importItem(0);
        chain.adjustStock(key, 50, "mistake");
        chain.runUntilConverged();
        if (isCountedFirst) {
            first.count(key, stock);
            chain.runUntilConverged();
        }
        assertThat(first.sellFound(key, 1)).isFalse();

        chain.reverseAdjustment(key, "mistake", "reversal");
        chain.runUntilConverged();
        first.count(key, stock);
        chain.runUntilConverged();

        assertThat(first.sellFound(key, 1)).isTrue();
    }

    @Test
    void aReversalOfAnotherAdjustmentAllowsNoFindsOfALaunch() {
        long key = chain.addEvenlySplitItem(20);
        chain.adjustStock(key, 50, "mistake");
        chain.runUntilConverged();

        chain.reverseAdjustment(key, "mistake", "reversal");
        first.count(key, 100);
        chain.runUntilConverged();

        assertThat(first.sellFound(key, 1)).isFalse();
    }

    @Test
    void anAdjustmentIsReversedOnlyOnce() {
        long key = chain.addDeliveredItem(50);
        chain.adjustStock(key, 10, "mistake");
        chain.runUntilConverged();

        assertThat(chain.reverseAdjustment(key, "mistake", "first").getStatus()).isEqualTo(Status.STATUS_PENDING);
        assertThat(chain.reverseAdjustment(key, "mistake", "second").getDetail())
                .contains("already reversed");
        chain.runUntilConverged();

        assertThat(chain.reverseAdjustment(key, "mistake", "third").getDetail()).contains("already reversed");
        assertThat(chain.reverseAdjustment(key, "unknown", "fourth").getDetail())
                .contains("no applied adjustment");
        assertItem(key, 50, 0);
    }

    @Test
    void aReversalOfUnitsThatAConnectedStoreHasSoldLeavesAShortfall() {
        long key = chain.addEvenlySplitItem(10);
        assertThat(chain.sellUnits(first, key, 4)).isTrue();

        assertThat(chain.reverseAdjustment(key, "launch-" + key, "reversal").getStatus())
                .isEqualTo(Status.STATUS_PENDING);
        chain.runUntilConverged();

        assertItem(key, -4, 0);
        assertThat(chain.getItem(key).getShortfall()).isEqualTo(4);
        assertThat(chain.getCompensations()).isEmpty();
    }

    @Test
    void aCountFromBeforeAnAdjustmentDoesNotLocateItsUnits() {
        long key = chain.addDeliveredItem(10);
        chain.cutStore(first);
        first.count(key, 30);
        chain.adjustStock(key, 100, "purchase");

        chain.healStore(first);

        assertItem(key, 130, 100);
    }

    @ParameterizedTest
    @ValueSource(longs = {-20, 20})
    void anAdjustmentWithAnEarlierStampPrecedesTheMergedCounts(long quantity) {
        long key = chain.addDeliveredItem(50);
        long stampMs = first.timeMs;
        chain.applyTick();
        first.count(key, 50 + quantity);
        chain.runUntilConverged();

        assertThat(chain.adjustStockAt(key, quantity, "repeated", stampMs).getStatus())
                .isEqualTo(Status.STATUS_CREATED);

        assertItem(key, 50 + quantity, 0);
    }

    @Test
    void aStampInTheFutureOrBeforeAnImportRowIsRefused() {
        long key = chain.importItem(0);
        long stampMs = first.timeMs;
        chain.importStock(1, key, 10);
        chain.runUntilConverged();

        assertThat(chain.adjustStockAt(key, 5, "early", stampMs).getDetail()).contains("import row");
        assertThat(chain.adjustStockAt(key, 5, "late", first.timeMs + 60_000).getDetail())
                .contains("future");
        assertItem(key, 10, 0);
    }

    @Test
    void foldingOldPeriodsKeepsTheBalance() throws IOException {
        long key = chain.addDeliveredItem(10);
        for (int index = 1; index <= 300; index++) {
            chain.adjustStock(key, 3, "purchase-" + index);
            first.count(key, 10 + index);
            chain.exchangeMessages(first);
        }
        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);

        chain.adjustStock(key, 3, "last");
        chain.runUntilConverged();

        assertItem(key, 913, 603);
        assertThat(ModelChain.serialize(restored.captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    private void assertItem(long key, long expectedBalance, long expectedUnlocated) {
        assertThat(chain.getItem(key))
                .extracting(ItemView::getBalance, ItemView::getUnlocated)
                .containsExactly(expectedBalance, expectedUnlocated);
    }
}
