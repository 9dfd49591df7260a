package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Measures all commands that follow from one event, until the shard is idle again. Except for a claim, a sixth of the stores are cut off. A
 * visit of all stores allocates a list of them, so allocated bytes show one without a clock. They leave out the ticks, whose
 * passes have a budget.
 *
 * <p>{@code -Dcost.stores=450,1800,6000,18000 -Dcost.repeats=100 -DenableAssertions=false} prints the CPU times of
 * journal/ledger-scale.md.
 */
class LedgerCostTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int REPEAT_COUNT = Integer.getInteger("cost.repeats", 5);
    private static final int ITEM_COUNT = 5;

    private record Cost(long timeUs, long tickTimeUs, long allocatedBytes) {}

    @Test
    void aLateAcknowledgementOfATrimDoesNotVisitEveryStore() {
        assertThat(measureTrimAcknowledgementBytes(2_400)).isLessThan(2 * measureTrimAcknowledgementBytes(300));
    }

    /** Returns the mean over all stores, whose standby units exceed a lowered oversell limit. */
    private static long measureTrimAcknowledgementBytes(int storeCount) {
        ModelChain chain = new ModelChain(storeCount);
        long key = chain.addDeliveredItem(
                LongStream.generate(() -> 10).limit(storeCount).toArray());
        chain.runUntilIdle();
        assertThat(chain.getItem(key).getHeld()).isGreaterThan(10L * storeCount);
        chain.setOversellLimit(key, 0);
        // The recalls become overdue, as at an overloaded shard.
        for (int tick = 0; tick < 5; tick++) {
            chain.applyTick();
        }

        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        chain.stores.forEach(chain::runRoundTrip);
        chain.stores.forEach(chain::runRoundTrip);
        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(chain.getItem(key).getHeld()).isLessThanOrEqualTo(10L * storeCount);
        return allocatedBytes / storeCount;
    }

    @Test
    void theCostOfAnEventDoesNotGrowWithTheNumberOfStores() {
        int[] storeCounts = Arrays.stream(
                        System.getProperty("cost.stores", "450,3600").split(",", -1))
                .mapToInt(Integer::parseInt)
                .toArray();
        List<Map<String, Cost>> costs = Arrays.stream(storeCounts)
                .mapToObj(storeCount -> new Measurement(storeCount).measureEvents())
                .toList();

        costs.getFirst()
                .forEach((event, smallChainCost) -> assertThat(
                                costs.getLast().get(event).allocatedBytes())
                        .as("bytes allocated for a %s", event)
                        .isLessThan(2 * smallChainCost.allocatedBytes()));
    }

    private static final class Measurement {
        private final ModelChain chain;
        private final long[] keys = new long[ITEM_COUNT];
        private final Map<String, Cost> costs = new TreeMap<>();
        private int nextStoreIndex;
        private long timeNs;
        private long tickTimeNs;
        private long allocatedBytes;

        /** Odd stores have 3 units of each item, and even ones 20. */
        Measurement(int storeCount) {
            chain = new ModelChain(storeCount);
            long[] quantities = LongStream.range(0, storeCount)
                    .map(index -> index % 2 == 0 ? 3 : 20)
                    .toArray();
            Arrays.setAll(keys, _ -> chain.addDeliveredItem(quantities));
            chain.runDirectivesUntilIdle();
            chain.commandRunner = (command, task) -> {
                long startBytes = THREADS.getCurrentThreadAllocatedBytes();
                long startNs = THREADS.getCurrentThreadCpuTime();
                var result = task.get();
                long durationNs = THREADS.getCurrentThreadCpuTime() - startNs;
                if (command.hasTick()) {
                    tickTimeNs += durationNs;
                } else {
                    timeNs += durationNs;
                    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
                }
                return result;
            };
        }

        Map<String, Cost> measureEvents() {
            measureEvent("claim", (store, key) -> {
                chain.cutStore(store);
                store.sellWithoutSlice(key, store.getExclusive(key) + Math.max(0, getPool(key)) + 2);
                chain.restoreTraffic(store);
                chain.runRoundTrip(store);
                assertThat(chain.ledger.getSession(store.number).getOpenClaimCount())
                        .isEqualTo(1);
            });
            int storeCount = chain.stores.size();
            chain.stores.subList(storeCount * 5 / 6, storeCount).forEach(chain::cutStore);
            measureEvent("sale", (store, key) -> sellUnits(store, key, 1));
            measureEvent("refill", (store, key) -> sellUnits(store, key, store.getExclusive(key)));
            measureEvent("borrow", (store, key) -> {
                long quantity = store.getExclusive(key) + Math.max(0, getPool(key)) + 2;
                sellUnits(store, key, quantity);
            });
            measureEvent("denial", (store, key) -> {
                store.spendOrBorrow(key, chain.getItem(key).getBalance() + 1);
                chain.runRoundTrip(store);
                assertThat(store.denials).containsKey(key);
            });
            measureContendedBorrows();
            System.out.printf("%d stores: %s%n", storeCount, costs);
            return costs;
        }

        /** Each store holds one unit, and a third of them borrow a second one at once. Records the mean of those borrows. */
        private void measureContendedBorrows() {
            long key = chain.addEvenlySplitItem(chain.stores.size() * 5L / 6);
            List<ModelStore> borrowers = chain.stores.subList(0, chain.stores.size() / 3);
            timeNs = 0;
            tickTimeNs = 0;
            allocatedBytes = 0;
            borrowers.forEach(store -> store.spendOrBorrow(key, 2));
            borrowers.forEach(chain::runRoundTrip);
            chain.runDirectivesUntilIdle();
            assertThat(chain.getItem(key).getSold()).isEqualTo(2L * borrowers.size());
            costs.put(
                    "contended borrow",
                    new Cost(
                            timeNs / 1_000 / borrowers.size(),
                            tickTimeNs / 1_000 / borrowers.size(),
                            allocatedBytes / borrowers.size()));
        }

        private long getPool(long key) {
            return chain.getItem(key).getBalance() - chain.getItem(key).getExclusive();
        }

        private void sellUnits(ModelStore store, long key, long quantity) {
            long oldChange = store.balanceChanges.get(key);
            store.spendOrBorrow(key, quantity);
            chain.runRoundTrip(store);
            chain.runDirectivesUntilIdle();
            assertThat(store.balanceChanges.get(key)).isEqualTo(oldChange - quantity);
        }

        /** Records the median of {@link #REPEAT_COUNT} events, each at another store with 20 units. */
        private void measureEvent(String name, ObjLongConsumer<ModelStore> event) {
            long[] timesNs = new long[REPEAT_COUNT];
            long[] tickTimesNs = new long[REPEAT_COUNT];
            long[] sizesBytes = new long[REPEAT_COUNT];
            for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
                timeNs = 0;
                tickTimeNs = 0;
                allocatedBytes = 0;
                nextStoreIndex = (nextStoreIndex + 2) % (chain.stores.size() / 12 * 10);
                event.accept(chain.stores.get(nextStoreIndex + 1), keys[repeat % ITEM_COUNT]);
                chain.runDirectivesUntilIdle();
                timesNs[repeat] = timeNs;
                tickTimesNs[repeat] = tickTimeNs;
                sizesBytes[repeat] = allocatedBytes;
            }
            costs.put(
                    name, new Cost(getMedian(timesNs) / 1_000, getMedian(tickTimesNs) / 1_000, getMedian(sizesBytes)));
        }

        private static long getMedian(long[] values) {
            return Arrays.stream(values).sorted().toArray()[values.length / 2];
        }
    }
}
