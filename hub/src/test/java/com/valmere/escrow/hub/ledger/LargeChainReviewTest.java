package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A large chain's reviews use sampled donors, cached sums and postponed steps. None of them may change an outcome. */
class LargeChainReviewTest {
    private static final int STORE_COUNT = 600;

    private final ModelChain chain = new ModelChain(STORE_COUNT);

    @Test
    void aReplicaThatIsRestoredDuringContendedBorrowsEndsInTheSameState() throws IOException {
        long key = chain.addEvenlySplitItem(STORE_COUNT);
        chain.stores.subList(500, STORE_COUNT).forEach(chain::cutStore);
        List<ModelStore> borrowers = chain.stores.subList(0, 280);
        for (ModelStore store : borrowers) {
            store.spendOrBorrow(key, 2);
            chain.exchangeMessages(store);
            if (store.number == 200) {
                chain.followers.add(chain.restoreCopy());
                chain.restoreTraffic(chain.getStore(STORE_COUNT));
                chain.exchangeMessages(chain.getStore(STORE_COUNT));
            }
        }
        chain.runUntilIdle();

        assertThat(chain.getItem(key).getSold())
                .as("30 of them from reclaimed units")
                .isEqualTo(2L * borrowers.size());
        assertThat(ModelChain.serialize(chain.followers.getFirst().captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    @Test
    void aBorrowFindsTheOnlyStoreThatStillHasUnits() {
        long key = chain.addEvenlySplitItem(STORE_COUNT);
        chain.stores.subList(1, STORE_COUNT).forEach(store -> store.spend(key, 1));
        chain.runUntilConverged();

        assertThat(chain.sellUnits(chain.getStore(300), key, 1)).isTrue();
    }

    @Test
    void aTickRecallsForAClaimThatFoundManyRecallsInFlight() throws IOException {
        long key = chain.addDeliveredItem(
                LongStream.generate(() -> 10).limit(STORE_COUNT).toArray());
        // Otherwise the overdrafts would also cause recalls of standby units.
        chain.setOversellLimit(key, 100_000);
        chain.runUntilIdle();
        reportOverdraft(chain.getStore(1), key, 4_000);
        // A fraction of the commands postpone nothing.
        long recallCount = 0;
        for (int store = 2; recallCount < getRecallCount(); store++) {
            recallCount = getRecallCount();
            reportOverdraft(chain.getStore(store), key, 100);
        }
        chain.followers.add(chain.restoreCopy());

        chain.applyTick();

        assertThat(getRecallCount()).isGreaterThan(recallCount);
        chain.runUntilIdle();
        assertThat(chain.getStore(2).mode).isEqualTo(SessionMode.SESSION_MODE_CONNECTED);
        assertThat(ModelChain.serialize(chain.followers.getFirst().captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    private void reportOverdraft(ModelStore store, long key, long quantity) {
        chain.cutStore(store);
        store.sellWithoutSlice(key, quantity);
        chain.restoreTraffic(store);
        chain.exchangeMessages(store);
    }

    private long getRecallCount() {
        return chain.ledger
                .query(LedgerQuery.newBuilder()
                        .setGetSummary(Tick.getDefaultInstance())
                        .build())
                .getSummary()
                .getRecallCount();
    }
}
