package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ImportAccounts;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.SessionEpoch;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Merges a storm's backlogs into one shard, checks the totals, and prints the CPU time. {@code -Dstorm.stores=1800} gives
 * the shard an eighth of the full chain.
 */
class StormMergeTest {
    private static final int STORE_COUNT = Integer.getInteger("storm.stores", 12);
    private static final int ROUND_COUNT = Integer.getInteger("storm.rounds", 1);
    private static final int ITEM_COUNT = 50_000;
    private static final int ACCOUNTS_PER_STORE = 833;
    private static final int CARRIED_ITEM_COUNT = 4_500;
    private static final int ROAMING_SALE_COUNT = 17_000;
    private static final long OPENING_POINTS = 400;

    private final Ledger ledger = ModelChain.createLedger(STORE_COUNT, new SimulatedDisk(0));
    private final Random random = new Random(1);
    private long expectedTotal;

    @Test
    void theBalancesEqualTheBacklogs() {
        createChain();
        for (int round = 0; round < ROUND_COUNT; round++) {
            int firstStore = 1 + round * STORE_COUNT / 6;
            List<Report> backlogs = IntStream.range(firstStore, firstStore + STORE_COUNT / 6)
                    .mapToObj(this::createBacklog)
                    .toList();
            backlogs.forEach(backlog -> apply(LedgerCommand.newBuilder()
                    .setExpireSession(SessionEpoch.newBuilder()
                            .setStore(backlog.getStore())
                            .setEpoch(1))));
            long startNs = getCpuTimeNs();
            for (Report backlog : backlogs) {
                apply(LedgerCommand.newBuilder().setMergeReport(backlog));
                apply(LedgerCommand.newBuilder()
                        .setMergeReport(
                                createReport(backlog.getStore()).setEpoch(2).setCatalogSize(ITEM_COUNT)));
            }
            long mergeNs = getCpuTimeNs() - startNs;
            int tickCount = runPasses();
            long entryCount = backlogs.stream()
                    .mapToLong(backlog -> backlog.getSums().getKeyCount())
                    .sum();
            System.out.printf(
                    "%d entries: %d ns each; then %d ticks of passes: %d ms%n",
                    entryCount, mergeNs / entryCount, tickCount, (getCpuTimeNs() - startNs - mergeNs) / 1_000_000);
        }

        long[] total = {0};
        try (LedgerView view = ledger.captureLedger()) {
            view.forEach((_, balance, _, _, _) -> total[0] += balance);
        }
        assertThat(total[0]).isEqualTo(expectedTotal);
    }

    private void createChain() {
        IntStream.rangeClosed(1, STORE_COUNT)
                .forEach(store -> apply(LedgerCommand.newBuilder()
                        .setMergeReport(createReport(store).setEpoch(1))));
        ImportItems.Builder items = ImportItems.newBuilder();
        IntStream.range(0, ITEM_COUNT).forEach(key -> items.addRowsBuilder().setSku("item-" + key));
        apply(LedgerCommand.newBuilder().setImportItems(items));
        long importNs = 0;
        for (int store = 1; store <= STORE_COUNT; store++) {
            ImportStock.Builder stock = ImportStock.newBuilder();
            int[] keys = listCarriedItems(store);
            for (int rank = 0; rank < keys.length; rank++) {
                long quantity = random.nextInt(1, 13) + getMeanSales(rank) * 3 / 2;
                stock.addStores(store).addSkus("item-" + keys[rank]).addQuantities(quantity);
                expectedTotal += quantity;
            }
            ImportAccounts.Builder accounts = ImportAccounts.newBuilder();
            for (int member = 0; member < ACCOUNTS_PER_STORE; member++) {
                accounts.addKeys(getAccountKey(store, member))
                        .addPoints(OPENING_POINTS)
                        .addHomeStores(store);
                expectedTotal += OPENING_POINTS;
            }
            importNs -= getCpuTimeNs();
            apply(LedgerCommand.newBuilder().setImportStock(stock));
            importNs += getCpuTimeNs();
            apply(LedgerCommand.newBuilder().setImportAccounts(accounts));
            apply(LedgerCommand.newBuilder().setMergeReport(createReport(store)));
        }
        System.out.printf(
                "stock import: %d ns a row, and %d ticks%n", importNs / STORE_COUNT / CARRIED_ITEM_COUNT, runPasses());
    }

    /** Returns the number of ticks. The stores then acknowledge their directives, and release nothing. */
    private int runPasses() {
        int tickCount = 0;
        for (; ledger.needsTick() && tickCount < 1_000; tickCount++) {
            apply(LedgerCommand.newBuilder().setTick(Tick.getDefaultInstance()));
        }
        IntStream.rangeClosed(1, STORE_COUNT)
                .forEach(store -> apply(LedgerCommand.newBuilder().setMergeReport(createReport(store))));
        return tickCount;
    }

    private Report createBacklog(int store) {
        KeySumsBuilder sums = new KeySumsBuilder();
        int[] keys = listCarriedItems(store);
        for (int rank = 0; rank < keys.length; rank++) {
            sums.addSpent(keys[rank], getMeanSales(rank));
            sums.addStockChange(keys[rank], -getMeanSales(rank));
        }
        for (int member = 0; member < ACCOUNTS_PER_STORE; member++) {
            sums.addCredited(getAccountKey(store, member), 1_000);
        }
        for (int sale = 0; sale < ROAMING_SALE_COUNT; sale++) {
            long key = getAccountKey(1 + random.nextInt(STORE_COUNT), random.nextInt(ACCOUNTS_PER_STORE));
            sums.addCredited(key, 20);
            sums.addOverdraft(key, random.nextInt(100) < 3 ? 200 : 0);
        }
        Report.Builder report =
                createReport(store).setIsPartial(true).setEndPosition(720_000).setSums(sums.build());
        KeySumsReader.forEach(report.getSums(), sum -> expectedTotal += sum.credited - sum.spent - sum.overdraft);
        return report.build();
    }

    private Report.Builder createReport(int store) {
        SessionView session = ledger.getSession(store);
        return Report.newBuilder()
                .setStore(store)
                .setShard(1)
                // These stores apply no directive, so the shard must apply their import rows.
                .setFormatVersion(FormatVersion.V3)
                .setEpoch(session.getEpoch())
                .setStartPosition(session.getCursor())
                .setEndPosition(session.getCursor())
                .setAppliedDirective(session.getLastDirective());
    }

    /** Stores share their best sellers, and differ in their slow ones. */
    private static int[] listCarriedItems(int store) {
        return new Random(store)
                .doubles()
                .mapToInt(draw -> (int) (Math.pow(draw, 4) * ITEM_COUNT))
                .distinct()
                .limit(CARRIED_ITEM_COUNT)
                .sorted()
                .toArray();
    }

    private static long getMeanSales(int rank) {
        return (long) (30_000 / Math.pow(rank + 1, 0.8));
    }

    private static long getAccountKey(int store, int member) {
        return Keys.ofAccount("7000000000") + 8L * ((long) store * ACCOUNTS_PER_STORE + member);
    }

    private void apply(LedgerCommand.Builder command) {
        long index = ledger.getAppliedIndex() + 1;
        CommandResult result = ledger.apply(
                index,
                command.setFormatVersion(FormatVersion.CURRENT).setTimeMs(index).build());
        assertThat(result.getStatus()).as(result.getDetail()).isEqualTo(CommandResult.Status.STATUS_OK);
    }

    private static long getCpuTimeNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
