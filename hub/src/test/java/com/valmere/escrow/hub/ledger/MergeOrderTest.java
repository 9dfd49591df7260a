package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.SliceView;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The same store logs and adjustments give the same balance, in whatever order and parts the shard merges them. */
class MergeOrderTest {
    private static final int STORE_COUNT = 3;
    private static final int EVENT_COUNT = 40;
    private static final int SEEDS_PER_TEST = 50;
    private static final int ORDER_COUNT = 4;
    /** Exceeds the time that the commands of one history take. */
    private static final long HISTORY_START_MS = 1_000_000;

    private record TimedAdjustment(long quantity, long stampMs) {}

    static IntStream listFirstSeeds() {
        return IntStream.range(0, 6).map(index -> index * SEEDS_PER_TEST);
    }

    @ParameterizedTest
    @MethodSource("listFirstSeeds")
    void everyOrderGivesTheSameBalanceAndRecords(int firstSeed) {
        for (int seed = firstSeed; seed < firstSeed + SEEDS_PER_TEST; seed++) {
            List<Long> expected = mergeHistory(seed, new Random(0));
            for (int order = 1; order < ORDER_COUNT; order++) {
                assertThat(mergeHistory(seed, new Random(order * 7_919L + seed)))
                        .as("seed %d, order %d", seed, order)
                        .isEqualTo(expected);
            }
        }
    }

    /** Release 0.3.0 stopped the loss at a balance of zero if it was merged first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLossAndAnotherStoresDeliveryCommute(boolean isLossFirst) {
        ModelChain chain = new ModelChain(2);
        long key = chain.addDeliveredItem(10);
        assertThat(chain.sellUnits(chain.getStore(2), key, 7)).isTrue();
        chain.stores.forEach(chain::cutStore);
        chain.getStore(1).count(key, 0);
        chain.getStore(2).credit(key, 10, true);

        (isLossFirst ? chain.stores : chain.stores.reversed()).forEach(chain::healStore);

        // After the delivery, the loss need not be the handover. The seller's count shows that it was.
        assertThat(chain.getItem(key).getBalance()).isEqualTo(isLossFirst ? 10 : 3);
        chain.getStore(2).count(key, 10);
        chain.runUntilConverged();
        assertThat(chain.getItem(key).getBalance()).isEqualTo(10);
    }

    /** Returns the balance with the reserved units, and each record. */
    private static List<Long> mergeHistory(int seed, Random orderRandom) {
        Random random = new Random(seed * 7_919L);
        ModelChain chain = new ModelChain(STORE_COUNT);
        long key = chain.importItem(random.nextInt(3) * 20L);
        chain.runUntilIdle();
        chain.stores.forEach(chain::cutStore);
        List<TimedAdjustment> adjustments = logHistory(chain, key, random);
        chain.advanceClock(2 * HISTORY_START_MS);

        List<ModelStore> unmerged = new ArrayList<>(chain.stores);
        while (!unmerged.isEmpty() || !adjustments.isEmpty()) {
            int index = orderRandom.nextInt(unmerged.size() + (adjustments.isEmpty() ? 0 : 1));
            if (index == unmerged.size()) {
                TimedAdjustment adjustment = adjustments.remove(orderRandom.nextInt(adjustments.size()));
                CommandResult result = chain.adjustStockAt(
                        key, adjustment.quantity(), "at-" + adjustment.stampMs(), adjustment.stampMs());
                assertThat(result.getStatus()).isEqualTo(CommandResult.Status.STATUS_CREATED);
            } else if (!mergePart(chain, unmerged.get(index), 1 + orderRandom.nextInt(6))) {
                unmerged.remove(index);
            }
        }
        chain.stores.forEach(chain::healStore);

        ItemView item = chain.getItem(key);
        assertThat(Math.abs(item.getReserved())).isLessThanOrEqualTo(item.getSold());
        assertThat(item.getDebt())
                .as("seed %d: every missing unit is settled", seed)
                .isLessThanOrEqualTo(item.getCompensated());
        List<Long> records =
                chain.getSlices(key).stream().map(SliceView::getStock).toList();
        assertThat(records)
                .isEqualTo(
                        chain.stores.stream().map(store -> store.getStock(key)).toList());
        return Stream.concat(Stream.of(item.getBalance() + item.getReserved()), records.stream())
                .toList();
    }

    /** Returns the adjustments between the stores' events. They are positive, because a negative one can be refused. */
    private static List<TimedAdjustment> logHistory(ModelChain chain, long key, Random random) {
        List<TimedAdjustment> adjustments = new ArrayList<>();
        Map<ModelStore, List<Identity>> countsByStore = new HashMap<>();
        for (int event = 0; event < EVENT_COUNT; event++) {
            ModelStore store = chain.stores.get(random.nextInt(STORE_COUNT));
            List<Identity> counts = countsByStore.computeIfAbsent(store, _ -> new ArrayList<>());
            store.timeMs = HISTORY_START_MS + event;
            int quantity = 1 + random.nextInt(8);
            switch (random.nextInt(8)) {
                case 0 -> store.credit(key, quantity, true);
                case 1 -> store.sellFound(key, quantity, random.nextInt(2));
                case 2, 3 -> counts.add(store.count(key, Math.max(0, random.nextInt(30) - 10)));
                case 4 -> {
                    if (!counts.isEmpty()) {
                        store.correctCount(key, counts.get(random.nextInt(counts.size())), random.nextInt(15));
                    }
                }
                case 5 -> adjustments.add(new TimedAdjustment(quantity, store.timeMs));
                default -> store.spend(key, Math.min(quantity, store.getSlice(key)));
            }
        }
        return adjustments;
    }

    /** Merges one backlog, after which the store is cut off again. Returns whether it has more events. */
    private static boolean mergePart(ModelChain chain, ModelStore store, int eventCount) {
        store.beginRecovery();
        Report part = store.createReport(eventCount);
        chain.mergeReport(part.toBuilder().setIsPartial(false).build());
        store.applyReply(Reply.newBuilder().setCursor(part.getEndPosition()).build());
        chain.cutStore(store);
        return part.getIsPartial();
    }
}
