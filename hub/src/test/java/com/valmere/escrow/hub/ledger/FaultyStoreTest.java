package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Report;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An exception in a command would halt all three replicas of a shard, and again at every restart. */
class FaultyStoreTest {
    private static final int SEED_COUNT = 300;
    private static final int STEP_COUNT = 150;
    private static final int STORE_COUNT = 6;
    private static final long[] KEYS = {0, 1, Keys.ofAccount("42"), Keys.ofGiftCard(7)};
    private static final long[] QUANTITIES = {0, 0, 0, 1, 7, 1_000, 1L << 40, 1L << 60, Quantities.LIMIT - 1};

    @Test
    void noSequenceOfFalseReportsHaltsTheShard() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            assertThatCode(() -> runSteps(random)).as("seed %d", seed).doesNotThrowAnyException();
        }
    }

    @Test
    void slicesWhoseSumOverflowsDoNotHaltTheShard() {
        ModelChain chain = new ModelChain(STORE_COUNT);
        long key = chain.importItem(0);
        chain.runUntilConverged();
        for (ModelStore store : chain.stores.subList(1, STORE_COUNT)) {
            store.expireLease();
            store.credit(key, Quantities.LIMIT - 1, true);
            chain.runUntilConverged();
            chain.cutStore(store);
        }

        assertThat(chain.sellUnits(chain.getStore(1), key, 1)).isTrue();
    }

    private static void runSteps(Random random) {
        ModelChain chain = new ModelChain(STORE_COUNT);
        chain.importItem(1_000);
        chain.importItem(3);
        chain.importAccount(KEYS[2], 100, 1);
        for (int step = 0; step < STEP_COUNT; step++) {
            ModelStore store = chain.getStore(1 + random.nextInt(STORE_COUNT));
            switch (random.nextInt(10)) {
                case 0 -> chain.expireSession(store);
                case 1 -> chain.allowReclaim(store);
                case 2 -> chain.applyTick();
                case 3 -> chain.adjustStock(random.nextInt(2), random.nextInt(-500, 500), "key-" + step);
                default -> chain.mergeReport(createReport(random, chain.ledger.getSession(store.number)));
            }
            chain.createReply(store);
        }
        assertThat(chain.stores)
                .anyMatch(store -> chain.ledger.getSession(store.number).getMergedPosition() > 0);
    }

    /** Returns a report that starts at the cursor, with quantities that no slice or earlier report accounts for. */
    private static Report createReport(Random random, SessionView session) {
        KeySumsBuilder sums = new KeySumsBuilder();
        long key = drawValue(random, KEYS);
        long credited = drawValue(random, QUANTITIES);
        sums.addCredited(key, credited);
        sums.addRetained(key, random.nextBoolean() ? credited : 0);
        sums.addSpent(key, drawValue(random, QUANTITIES));
        sums.addReleased(key, drawValue(random, QUANTITIES));
        sums.addOverdraft(key, drawValue(random, QUANTITIES));
        sums.addUnsold(key, drawValue(random, QUANTITIES));
        return Report.newBuilder()
                .setStore(session.getStore())
                .setShard(1)
                .setEpoch(session.getEpoch() + (random.nextInt(3) == 0 ? 1 : 0))
                .setStartPosition(session.getCursor())
                .setEndPosition(session.getCursor() + 1)
                .setIsPartial(random.nextInt(5) == 0)
                .setAppliedDirective(random.nextLong(session.getLastDirective() + 2))
                .setCatalogSize(random.nextInt(3))
                .setSums(sums.build())
                .addBorrows(
                        Borrow.newBuilder().setKey(drawValue(random, KEYS)).setQuantity(drawValue(random, QUANTITIES)))
                .addIntents(Intent.newBuilder()
                        .setEpoch(session.getEpoch())
                        .setKey(KEYS[2 + random.nextInt(2)])
                        .setAmount(drawValue(random, QUANTITIES)))
                .build();
    }

    private static long drawValue(Random random, long[] values) {
        return values[random.nextInt(values.length)];
    }
}
