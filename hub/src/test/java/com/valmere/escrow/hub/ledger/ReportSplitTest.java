package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A partitioned store's counts and finds have the same effect however its log is split into reports. */
class ReportSplitTest {
    private static final int SEEDS_PER_TEST = 100;
    private static final int EVENT_COUNT = 12;

    /** How the parts of the log reach the ledger. */
    private enum Transfer {
        /** Each part is merged, and its removals settle, before the next one. */
        SEPARATE_MERGES,
        STAGED_REPORTS,
        /** The store adds the sums of the parts, as it does for a long backlog. */
        ADDED_SUMS
    }

    /** The balance and the unlocated stock include the reserved units, which depend on the compensations. */
    private record StockState(long balance, long unlocated, long sold, long record, long foundUsage) {}

    private record Outcome(
            StockState stock, long compensated, long reserved, boolean isPlain, boolean hadUncoveredLoss) {}

    static IntStream listFirstSeeds() {
        return IntStream.range(0, 10).map(index -> index * SEEDS_PER_TEST);
    }

    @ParameterizedTest
    @MethodSource("listFirstSeeds")
    void everySplitEqualsMergingOneEventAtATime(int firstSeed) {
        for (int seed = firstSeed; seed < firstSeed + SEEDS_PER_TEST; seed++) {
            Outcome expected = mergeRandomLog(seed, Transfer.SEPARATE_MERGES, () -> 1);
            Outcome oneReport = mergeRandomLog(seed, Transfer.SEPARATE_MERGES, () -> Integer.MAX_VALUE);
            assertEqualExceptForBackorders(oneReport, expected, seed);
            Random random = new Random(seed);
            IntSupplier partSizes = () -> 1 + random.nextInt(5);
            assertEqualExceptForBackorders(mergeRandomLog(seed, Transfer.SEPARATE_MERGES, partSizes), expected, seed);
            for (Transfer transfer : List.of(Transfer.STAGED_REPORTS, Transfer.ADDED_SUMS)) {
                Outcome actual = mergeRandomLog(seed, transfer, partSizes);
                assertEqualExceptForBackorders(actual, expected, seed);
                // The sums do not say at which count a find was open, and a correction does not revise a reserve
                // upwards.
                if (transfer == Transfer.ADDED_SUMS || actual.isPlain()) {
                    assertThat(actual)
                            .as("seed %d, %s", seed, transfer)
                            .extracting(Outcome::compensated, Outcome::reserved)
                            .containsExactly(oneReport.compensated(), oneReport.reserved());
                }
            }
        }
    }

    /** A merge compensates an overrun that the next operation would have ended. A backlog also claims for its losses. */
    private static void assertEqualExceptForBackorders(Outcome actual, Outcome expected, int seed) {
        assertThat(actual.stock()).as("seed %d", seed).isEqualTo(expected.stock());
        if (!expected.hadUncoveredLoss()) {
            assertThat(actual.compensated()).as("seed %d", seed).isLessThanOrEqualTo(expected.compensated());
        }
    }

    @Test
    void aCountThatReleasesLessThanItsDecreaseHasOneFeedEntry() {
        ModelChain chain = new ModelChain(2);
        long key = chain.addDeliveredItem(30);
        chain.setOversellLimit(key, 0);
        chain.sellUnits(chain.getStore(2), key, 10);
        chain.cutStore(chain.getStore(1));
        chain.runUntilConverged();

        chain.getStore(1).count(key, 5);
        chain.healStore(chain.getStore(1));

        assertThat(chain.ledger
                        .query(LedgerQuery.newBuilder()
                                .setListFeed(ModelChain.FIRST_PAGE)
                                .build())
                        .getFeedEntriesList())
                .filteredOn(FeedEntry::hasAdjustment)
                .extracting(entry -> entry.getAdjustment().getQuantity())
                .containsExactly(-15L);
    }

    private static Outcome mergeRandomLog(int seed, Transfer transfer, IntSupplier partSizes) {
        Random random = new Random(seed * 7919L);
        ModelChain chain = new ModelChain(2);
        ModelStore store = chain.getStore(1);
        long key = chain.importItem(random.nextBoolean() ? 0 : random.nextInt(20));
        chain.stores.forEach(each -> chain.importStock(each.number, key, random.nextInt(15)));
        chain.runUntilConverged();
        chain.adjustStock(key, -random.nextInt(3), "loss");
        chain.runUntilConverged();
        chain.cutStore(store);
        chain.sellUnits(chain.getStore(2), key, random.nextInt(15));
        boolean isPlain = random.nextInt(3) == 0;
        logRandomEvents(store, key, random, isPlain);
        boolean hadUncoveredLoss = false;

        store.beginRecovery();
        if (transfer == Transfer.ADDED_SUMS) {
            chain.mergeReport(createAddedReport(store, partSizes));
        } else {
            hadUncoveredLoss = mergeParts(chain, key, transfer, partSizes);
        }
        store.expireLease();
        chain.healStore(store);

        ItemView item = chain.getItem(key);
        assertThat(item.getCompensated()).as("seed %d", seed).isGreaterThanOrEqualTo(item.getDebt());
        assertThat(Math.abs(item.getReserved())).as("seed %d", seed).isLessThanOrEqualTo(item.getSold());
        assertThat(item.getBalance() - item.getUnlocated())
                .as("seed %d", seed)
                .isEqualTo(store.getStock(key) + chain.getStore(2).getStock(key));
        return new Outcome(
                new StockState(
                        item.getBalance() + item.getReserved(),
                        item.getUnlocated() + item.getReserved(),
                        item.getSold(),
                        store.getStock(key),
                        store.foundUsage.getOrDefault(key, 0L)),
                item.getCompensated(),
                item.getReserved(),
                isPlain,
                hadUncoveredLoss);
    }

    /** @param isPlain whether to omit finds and corrections */
    private static void logRandomEvents(ModelStore store, long key, Random random, boolean isPlain) {
        long timeMs = 1;
        for (int i = 0; i < EVENT_COUNT; i++) {
            timeMs += random.nextInt(3_000_000) + (isPlain ? 4_000_000 : 0);
            store.timeMs++;
            switch (random.nextInt(4)) {
                case 0 -> store.spend(key, Math.min(store.getSlice(key), 1 + random.nextInt(10)));
                case 1 -> store.credit(key, 1 + random.nextInt(10), true);
                case 2 -> store.count(key, random.nextInt(15), timeMs);
                default -> {
                    store.spend(key, store.getSlice(key));
                    if (!isPlain) {
                        store.sellFound(key, 1 + random.nextInt(4));
                    }
                }
            }
        }
    }

    /** Returns whether a loss or a cancelled find has left the balance below zero, or a loss was taken for a handover. */
    private static boolean mergeParts(ModelChain chain, long key, Transfer transfer, IntSupplier partSizes) {
        ModelStore store = chain.getStore(1);
        boolean hadUncoveredLoss = false;
        Report part;
        do {
            ItemView before = chain.getItem(key);
            part = store.createReport(partSizes.getAsInt());
            boolean isStaged = transfer == Transfer.STAGED_REPORTS && part.getIsPartial();
            chain.mergeReport(part.toBuilder().setIsPartial(isStaged).build());
            // The store learns only the cursor, so its directives cannot add events to the log.
            store.applyReply(Reply.newBuilder().setCursor(part.getEndPosition()).build());
            if (!isStaged) {
                chain.cutStore(store);
                chain.runUntilConverged();
                store.beginRecovery();
                ItemView after = chain.getItem(key);
                hadUncoveredLoss |= after.getBalance() < 0 && after.getAdjusted() < before.getAdjusted();
                hadUncoveredLoss |= after.getReserved() < before.getReserved();
            }
        } while (part.getIsPartial());
        return hadUncoveredLoss;
    }

    private static Report createAddedReport(ModelStore store, IntSupplier partSizes) {
        Report whole = store.createReport(Integer.MAX_VALUE);
        KeySumsBuilder sums = new KeySumsBuilder();
        Report part;
        do {
            part = store.createReport(partSizes.getAsInt());
            sums.addAll(part.getSums());
            store.applyReply(Reply.newBuilder().setCursor(part.getEndPosition()).build());
        } while (part.getIsPartial());
        return whole.toBuilder().setSums(sums.build()).build();
    }
}
