package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.replication.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mistake that is undone leaves the default oversell limit of a history without it. */
class PeakBalanceTest {
    private final ModelChain chain = new ModelChain(2);
    private final ModelStore store = chain.getStore(1);

    @Test
    void aDeliveryDoesNotChangeThePeaksOfAnOpenSnapshot() throws IOException {
        ModelChain snapshotChain = new ModelChain(2);
        long deliveredKey = snapshotChain.addDeliveredItem(5, 7);
        byte[] expected = ModelChain.serialize(snapshotChain.ledger.captureSnapshot());
        Snapshot snapshot = snapshotChain.ledger.captureSnapshot();

        snapshotChain.getStore(1).credit(deliveredKey, 3, true);
        snapshotChain.runUntilConverged();

        assertThat(ModelChain.serialize(snapshot)).isEqualTo(expected);
    }

    @Test
    void randomHistoriesWithAndWithoutMistakesHaveEqualLimits() {
        for (int seed = 0; seed < 200; seed++) {
            assertThat(runHistory(seed, true)).as("seed %d", seed).isEqualTo(runHistory(seed, false));
        }
    }

    /** Returns the final limit. Store 1 moves goods, and store 2 counts. */
    private static long runHistory(int seed, boolean hasMistakes) {
        Random random = new Random(seed);
        ModelChain chain = new ModelChain(2);
        ModelStore mover = chain.getStore(1);
        ModelStore counter = chain.getStore(2);
        long key = chain.addDeliveredItem(9_000, 900);
        List<Runnable> undos = new ArrayList<>();
        for (int step = 0; step < 20; step++) {
            long quantity = 3L * random.nextInt(1, 100);
            int kind = random.nextInt(10);
            String idempotencyKey = "adjustment-" + step;
            switch (hasMistakes || kind < 7 ? kind : -1) {
                case 0, 1, 2 ->
                    assertThat(chain.sellUnits(mover, key, quantity)).isTrue();
                case 3 -> mover.credit(key, quantity, true);
                case 4 -> assertThat(mover.writeOff(key, quantity)).isTrue();
                case 5, 6 -> {
                    long stock = 750 + quantity;
                    Identity count =
                            counter.count(key, hasMistakes && kind == 6 ? stock + 4 * (quantity - 150) : stock);
                    if (hasMistakes && kind == 6) {
                        undos.add(() -> counter.correctCount(key, count, stock));
                    }
                }
                case 7 -> {
                    mover.credit(key, 10 * quantity, true);
                    long position = mover.getPosition();
                    undos.add(() -> mover.voidMovement(key, position, 10 * quantity));
                }
                case 8 -> {
                    assertThat(mover.writeOff(key, quantity)).isTrue();
                    long position = mover.getPosition();
                    undos.add(() -> mover.voidMovement(key, position, -quantity));
                }
                case 9 -> {
                    chain.adjustStock(key, 10 * quantity, idempotencyKey);
                    undos.add(() -> chain.reverseAdjustment(key, idempotencyKey, "reversal-" + idempotencyKey));
                }
                default -> {}
            }
            chain.runUntilConverged();
        }
        Collections.shuffle(undos, random);
        for (Runnable undo : undos) {
            undo.run();
            chain.runUntilConverged();
        }
        return chain.getItem(key).getOversellLimit();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aVoidRestoresThePeakAfterLaterDeliveries(int deliveryCount) throws IOException {
        long key = addItemBelowItsPeak();
        long position = deliver(key, 2_400);
        for (int delivery = 0; delivery < deliveryCount; delivery++) {
            deliver(key, 1);
        }
        assertThat(ModelChain.serialize(chain.restoreCopy().captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));

        store.voidMovement(key, position, 2_400);
        chain.runUntilConverged();

        assertThat(chain.getItem(key).getOversellLimit()).isEqualTo(100);
    }

    @Test
    void theVoidOfAnEvictedDeliveryLowersThePeakByItsQuantity() {
        long key = addItemBelowItsPeak();
        long position = deliver(key, 3);
        for (int delivery = 0; delivery < 40; delivery++) {
            deliver(key, 4);
        }

        store.voidMovement(key, position, 3);
        chain.runUntilConverged();

        assertThat(chain.getItem(key).getOversellLimit()).isEqualTo(99);
    }

    @Test
    void aVoidRestoresNoExpiredPeak() {
        long key = addItemBelowItsPeak();
        advanceDays(5);
        long position = deliver(key, 2_400);
        advanceDays(3);

        store.voidMovement(key, position, 2_400);
        chain.runUntilConverged();

        assertThat(chain.getItem(key).getOversellLimit()).isEqualTo(34);
    }

    /** Returns an item with a peak of 300 and a balance of 100. */
    private long addItemBelowItsPeak() {
        long key = chain.addDeliveredItem(300);
        assertThat(chain.sellUnits(store, key, 200)).isTrue();
        chain.runUntilConverged();
        return key;
    }

    /** Returns the delivery's position. */
    private long deliver(long key, long quantity) {
        store.credit(key, quantity, true);
        long position = store.getPosition();
        chain.runUntilConverged();
        return position;
    }

    /** The shard treats a step of more than an hour as a clock jump. */
    private void advanceDays(int dayCount) {
        for (int hour = 0; hour < 24 * dayCount; hour++) {
            chain.advanceClock(Duration.ofHours(1).toMillis());
            chain.applyTick();
        }
    }
}
