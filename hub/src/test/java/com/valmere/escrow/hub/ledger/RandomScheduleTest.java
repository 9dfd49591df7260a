package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.replication.Snapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the ledger against model stores over a network that drops, duplicates and reorders, with any timeout. */
class RandomScheduleTest {
    private static final int SEED_COUNT = Integer.getInteger("ledger.seeds", 300);
    private static final int STEP_COUNT = 1_200;

    @Test
    void everyScheduleKeepsTheInvariantsAndConverges() throws IOException {
        int compensatedRunCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Schedule schedule = new Schedule(seed);
            try {
                schedule.run();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
            compensatedRunCount += schedule.chain.getCompensations().isEmpty() ? 0 : 1;
        }
        assertThat(compensatedRunCount).isGreaterThan(SEED_COUNT / 10);
    }

    /** In this schedule a refill, and no sale, takes the slices above twice the balance. */
    @Test
    void standbyThatARefillMakesExcessiveIsRecalled() throws IOException {
        new Schedule(475).run();
    }

    @Test
    void everyScheduleWithBlocksRepairsAndUnusedBorrowsConverges() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            assertThatCode(new Schedule(seed)::runWithSuppressedPasses)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }

    /** The units by which an item's unrecalled decreases let it sell below zero, and its slices exceed their limit. */
    private record Excuses(long adjusted, long belowZero, long beyondLimit) {}

    private static final class Schedule {
        final Random random;
        final ModelChain chain;
        final boolean hasCuts;
        final boolean hasCredits;
        final boolean hasRemovals;
        final Map<Long, Long> oversellLimits = new TreeMap<>();
        final Map<Long, Excuses> excusesByKey = new TreeMap<>();
        final List<Long> keys = new ArrayList<>();
        final List<Object> network = new ArrayList<>();

        Schedule(int seed) {
            random = new Random(seed * 7_919L);
            chain = new ModelChain(random.nextInt(2, 8));
            hasCuts = random.nextInt(5) > 0;
            hasCredits = random.nextBoolean();
            keys.add(chain.addEvenlySplitItem(random.nextInt(60)));
            hasRemovals = random.nextBoolean();
            keys.add(chain.addDeliveredItem(
                    random.longs(chain.stores.size() - 1, 1, 15).toArray()));
            if (!hasRemovals) {
                oversellLimits.put(keys.getLast(), random.nextLong(3) * 5);
                oversellLimits.forEach(chain::setOversellLimit);
                chain.runUntilConverged();
            }
            keys.add(Keys.ofAccount("1"));
            chain.importAccount(keys.getLast(), random.nextInt(60), 1);
        }

        void run() throws IOException {
            Snapshot snapshot = null;
            byte[] expectedSnapshot = null;
            for (int step = 0; step < STEP_COUNT; step++) {
                runStep(chain.stores.get(random.nextInt(chain.stores.size())), keys.get(random.nextInt(keys.size())));
                keys.forEach(this::checkOversell);
                if (step == STEP_COUNT / 2) {
                    expectedSnapshot = ModelChain.serialize(chain.ledger.captureSnapshot());
                    snapshot = chain.ledger.captureSnapshot();
                    chain.followers.add(chain.restoreCopy());
                }
            }
            chain.runUntilConverged();
            chain.runUntilConverged();
            assertThat(chain.ledger.needsTick()).as("rebalancing has ended").isFalse();
            keys.forEach(this::checkOwnGoods);
            keys.forEach(this::checkConvergence);
            assertThat(ModelChain.serialize(snapshot))
                    .as("a snapshot is frozen")
                    .isEqualTo(expectedSnapshot);
            assertThat(ModelChain.serialize(chain.followers.getFirst().captureSnapshot()))
                    .as("a restored replica stays equal")
                    .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
        }

        /** Ends each round of steps with one event that suppresses a pass, and checks the slices once it is over. */
        void runWithSuppressedPasses() {
            long key = keys.get(1);
            for (int round = 0; round < 8; round++) {
                ModelStore store = chain.stores.get(random.nextInt(chain.stores.size()));
                int kind = random.nextInt(3);
                chain.setBlocked(key, kind == 0);
                for (int step = 0; step < STEP_COUNT / 8; step++) {
                    runStep(chain.stores.get(random.nextInt(chain.stores.size())), key);
                }
                network.clear();
                chain.runUntilIdle();
                if (kind == 0) {
                    chain.setBlocked(key, false);
                } else if (kind == 1) {
                    chain.repairStore(store);
                } else {
                    chain.borrowWithoutSale(store, key, random.nextInt(1, 30));
                }
                chain.runUntilIdle();
                keys.forEach(this::checkOwnGoods);
            }
        }

        /** If the balance covers the positive stock records, every store could sell its own goods in a cut. */
        void checkOwnGoods(long key) {
            long located = chain.stores.stream()
                    .mapToLong(store -> Math.max(0, store.getStock(key)))
                    .sum();
            if (Keys.isItem(key) && getTrueBalance(key) >= located) {
                chain.stores.forEach(store -> assertThat(store.getSlice(key))
                        .as("the slice of key %d at store %d covers its stock record", key, store.number)
                        .isGreaterThanOrEqualTo(store.getStock(key)));
            }
        }

        void runStep(ModelStore store, long key) {
            int quantity = random.nextInt(1, 7);
            boolean isKnown = !Keys.isItem(key) || store.knowsItem(key);
            int draw = random.nextInt(1_000);
            if (draw < 15 && isKnown && Keys.isItem(key)) {
                changeRecord(store, key, quantity, draw % 3);
            }
            if (draw < 100 && isKnown) {
                store.spendOrBorrow(key, quantity);
            } else if (draw < 110 && isKnown && hasCredits) {
                store.credit(key, quantity, Keys.isItem(key));
            } else if (draw >= 110 && draw < 115 && !Keys.isItem(key) && store.isPartitioned()) {
                store.overdraw(key, quantity);
            } else if (draw == 115) {
                keys.add(chain.importItem(random.nextInt(200)));
            } else if (draw > 115 && draw < 120 && Keys.isItem(key) && !oversellLimits.containsKey(key)) {
                chain.adjustStock(key, hasCredits ? random.nextInt(-20, 20) : -quantity, "key-" + random.nextInt());
            } else if (draw >= 120 && draw < 200 && hasCuts) {
                injectTimeout(store, draw % 8);
            } else if (draw >= 200 && draw < 230) {
                store.beginRecovery();
            } else if (draw >= 230 && draw < 250) {
                chain.applyTick();
            } else if (draw >= 250 && draw < 430 && !store.isPartitioned()) {
                network.add(store.createReport(random.nextInt(4) == 0 ? 2 : Integer.MAX_VALUE));
            } else if (draw >= 430 && draw < 600) {
                network.add(chain.createReply(store));
            } else if (draw >= 600 && !network.isEmpty()) {
                deliverMessage();
            }
        }

        void changeRecord(ModelStore store, long key, int quantity, int kind) {
            if (kind == 0) {
                store.sellFound(key, quantity);
            } else if (kind == 1 && hasCredits && hasRemovals) {
                store.count(key, random.nextInt(20));
            } else if (hasCredits && hasRemovals) {
                chain.importStock(store.number, key, random.nextInt(20));
            }
        }

        void injectTimeout(ModelStore store, int kind) {
            switch (kind) {
                case 0 -> store.expireLease();
                case 1 -> chain.expireSession(store);
                default -> chain.allowReclaim(store);
            }
        }

        void deliverMessage() {
            int index = random.nextInt(network.size());
            Object message = random.nextInt(7) == 0 ? network.get(index) : network.remove(index);
            if (random.nextInt(10) == 0) {
                return;
            }
            if (message instanceof Report report) {
                assertThat(chain.mergeReport(report).getStatus()).isEqualTo(CommandResult.Status.STATUS_OK);
            } else if (message instanceof Reply reply) {
                chain.getStore(reply.getStore()).applyReply(reply);
            }
        }

        long getTrueBalance(long key) {
            long hubCredits = Keys.isItem(key)
                    ? chain.getItem(key).getImported() + chain.getItem(key).getAdjusted()
                    : chain.getBalance(key).getImported();
            return hubCredits
                    + chain.stores.stream()
                            .mapToLong(store -> store.balanceChanges.getOrDefault(key, 0L))
                            .sum();
        }

        void checkOversell(long key) {
            Excuses excuses = updateExcuses(key);
            if (oversellLimits.containsKey(key)) {
                long slices = chain.stores.stream()
                        .mapToLong(store -> store.getSlice(key))
                        .sum();
                assertThat(slices - getTrueBalance(key) - oversellLimits.get(key))
                        .as("all slices beyond the limit")
                        .isLessThanOrEqualTo(excuses.beyondLimit());
            }
            if (!hasCuts) {
                assertThat(-getTrueBalance(key)).as("P2 while connected").isLessThanOrEqualTo(excuses.belowZero());
            }
        }

        /** A count's loss and a cancelled find wait for no recall, so they excuse an excess until the recalls have ended it. */
        Excuses updateExcuses(long key) {
            if (!Keys.isItem(key)) {
                return new Excuses(0, 0, 0);
            }
            var item = chain.getItem(key);
            Excuses old = excusesByKey.getOrDefault(key, new Excuses(item.getAdjusted(), 0, 0));
            long decrease = Math.max(0, old.adjusted() - item.getAdjusted());
            long excess = item.getHeld() - item.getBalance() - oversellLimits.getOrDefault(key, 0L);
            Excuses excuses = new Excuses(
                    item.getAdjusted(),
                    Math.clamp(item.getExclusive() - item.getBalance(), 0, old.belowZero() + decrease),
                    Math.clamp(excess, 0, old.beyondLimit() + decrease));
            excusesByKey.put(key, excuses);
            return excuses;
        }

        LongStream streamDerivedQuantities(long key) {
            return chain.listAdjustments().stream()
                    .filter(adjustment ->
                            adjustment.hasDerivedTotal() && adjustment.getSku().equals("item-" + key))
                    .mapToLong(Adjustment::getQuantity);
        }

        void checkConvergence(long key) {
            long balance = getTrueBalance(key);
            long slices = chain.stores.stream()
                    .mapToLong(store -> store.getSlice(key))
                    .sum();
            long compensated = chain.getCompensations().stream()
                    .filter(compensation -> compensation.getKey() == key)
                    .mapToLong(Compensation::getQuantity)
                    .sum();
            boolean isItem = Keys.isItem(key);
            assertThat(chain.stores).allMatch(store -> store.mode == SessionMode.SESSION_MODE_CONNECTED);
            assertThat(
                            isItem
                                    ? chain.getItem(key).getBalance()
                                    : chain.getBalance(key).getBalance())
                    .isEqualTo(balance);
            assertThat(
                            isItem
                                    ? chain.getItem(key).getHeld()
                                    : chain.getBalance(key).getHeld())
                    .isEqualTo(slices);
            assertThat(chain.stores.stream()
                            .mapToLong(store -> store.getExclusive(key))
                            .sum())
                    .isLessThanOrEqualTo(Math.max(0, balance));
            if (!isItem) {
                assertThat(slices).isLessThanOrEqualTo(2 * Math.max(0, balance));
            } else {
                assertThat(slices)
                        .isLessThanOrEqualTo(Math.max(
                                0,
                                balance + Math.min(balance, chain.getItem(key).getOversellLimit())));
                assertThat(chain.getSlices(key)).allSatisfy(slice -> {
                    ModelStore store = chain.getStore(slice.getStore());
                    assertThat(slice.getExclusive()).isEqualTo(store.getExclusive(key));
                    assertThat(slice.getStock()).isEqualTo(store.getStock(key));
                });
            }
            long shortfall = isItem ? chain.getItem(key).getShortfall() : 0;
            assertThat(shortfall)
                    .as("the shortfall")
                    .isLessThanOrEqualTo(-streamDerivedQuantities(key)
                            .filter(quantity -> quantity < 0)
                            .sum());
            assertThat(compensated + shortfall).isGreaterThanOrEqualTo(-balance);
            // A find that adds units is a credit too.
            if (!hasCredits && streamDerivedQuantities(key).noneMatch(quantity -> quantity > 0)) {
                assertThat(compensated + shortfall).isEqualTo(Math.max(0, -balance));
            }
            if (balance > 0) {
                assertThat(chain.sellUnits(chain.getStore(1), key, balance))
                        .as("no unit is stranded")
                        .isTrue();
            }
        }
    }
}
