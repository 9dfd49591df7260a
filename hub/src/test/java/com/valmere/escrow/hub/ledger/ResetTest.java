package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.RetireStore;
import com.valmere.escrow.hub.wire.SliceView;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Fragment;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.Reset;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard loses the end of its log, and each store resets its session. */
class ResetTest extends RestoreFixture {
    private static final long ACCOUNT = Keys.ofAccount("7");
    private static final long CARD = Keys.ofGiftCard(7);

    static LongStream listSeeds() {
        return LongStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void balancesAndSlicesAreExactAfterRestoresAmidRandomOperations(long seed) throws IOException {
        Random random = new Random(seed);
        List<Long> items = List.of(importItem(0), importItem(90), importItem(2_000));
        chain.importAccount(ACCOUNT, 3_000, 1);
        backUp();
        for (int step = 0; step < 300; step++) {
            ModelStore store = chain.stores.get(random.nextInt(3));
            long item = items.get(random.nextInt(3));
            switch (random.nextInt(20)) {
                case 0, 1, 2, 3 -> store.spendOrBorrow(item, random.nextLong(1, 40));
                case 4 -> store.spendOrBorrow(ACCOUNT, random.nextLong(1, 400));
                case 5, 6 -> store.credit(item, random.nextLong(1, 40), true);
                case 7 -> store.credit(ACCOUNT, random.nextLong(1, 40), false);
                case 8 -> chain.applyTick();
                case 9 -> backUp();
                case 10 -> {
                    store.expireLease();
                    chain.expireSession(store);
                    chain.allowReclaim(store);
                }
                case 11 ->
                    chain.mergeReport(
                            store.createReport(1).toBuilder().setIsPartial(true).build());
                case 12 -> {
                    if (random.nextInt(4) == 0) {
                        restoreBackup(false);
                        backUp();
                    }
                }
                default -> chain.exchangeMessages(store);
            }
        }
        chain.runUntilIdle();

        for (long item : items) {
            assertItemMatchesStores(item);
            ItemView view = chain.getItem(item);
            assertThat(view.getBalance()).isEqualTo(view.getImported() + sumBalanceChanges(item));
            assertThat(view.getExclusive()).isLessThanOrEqualTo(Math.max(0, view.getBalance()));
            assertThat(view.getCompensated()).isGreaterThanOrEqualTo(-view.getBalance());
        }
        assertThat(chain.getBalance(ACCOUNT).getBalance()).isEqualTo(3_000 + sumBalanceChanges(ACCOUNT));
        assertThat(chain.getBalance(ACCOUNT).getHeld())
                .isEqualTo(chain.stores.stream()
                        .mapToLong(store -> store.getSlice(ACCOUNT))
                        .sum());
        assertThat(chain.stores).allMatch(store -> store.mode == SessionMode.SESSION_MODE_CONNECTED);
    }

    @Test
    void restoreRepeatsTheItemsAndDecisionsThatTheLostLedgerReleased() throws IOException {
        first.logIntent(CARD, 500);
        chain.runUntilConverged();
        long item = chain.importItem(300);
        backUp();
        chain.runUntilConverged();
        assertThat(chain.sellUnits(first, item, 200)).isTrue();
        assertThat(chain.sellUnits(first, CARD, 100)).isTrue();

        restoreBackup(false);
        chain.runUntilIdle();

        assertThat(chain.getItem(item).getBalance()).isEqualTo(100);
        assertThat(chain.getBalance(CARD).getBalance()).isEqualTo(400);
        assertThat(first.decisions).containsOnly(Decision.Result.RESULT_ACCEPTED);
        assertItemMatchesStores(item);
        assertThat(chain.getCompensations()).isEmpty();
    }

    @Test
    void importRowThatTheStoreHasAppliedCountsOnce() throws IOException {
        long item = importItem(0);
        chain.importStock(1, item, 40);
        chain.importStock(2, item, 7);
        backUp();
        chain.exchangeMessages(first);
        chain.exchangeMessages(first);

        restoreBackup(false);
        chain.runUntilIdle();

        assertThat(chain.getItem(item).getBalance()).isEqualTo(47);
        assertItemMatchesStores(item);
    }

    @Test
    void reportsAreIgnoredBeforeTheResetAndInAnotherIncarnation() throws IOException {
        long item = importItem(300);
        backUp();
        restoreBackup(false);
        first.spend(item, 1);
        first.beginRecovery();
        Report oldReport = first.createReport(9);
        Report newReport =
                oldReport.toBuilder().setIncarnation(ledger.getIncarnation()).build();

        chain.mergeReport(newReport);
        assertThat(getBackupView().getStoresAwaitingResetList()).containsExactly(1, 2, 3);
        Report reset = createReset(first);
        assertThat(ledger.changesState(reset.toBuilder().clearIncarnation().build()))
                .isFalse();
        chain.mergeReport(reset);
        chain.mergeReport(oldReport);
        assertThat(chain.getItem(item).getBalance()).isEqualTo(300);
        assertThat(getBackupView().getStoresAwaitingResetList()).containsExactly(2, 3);

        chain.mergeReport(newReport);
        assertThat(chain.getItem(item).getBalance()).isEqualTo(299);
        assertThat(ledger.changesState(reset)).as("a delayed copy of the reset").isFalse();
    }

    @Test
    void fragmentsApplyInOrderAndClearTheKeysBetweenThem() throws IOException {
        List<Long> items = List.of(importItem(300), importItem(300), importItem(300), importItem(300));
        chain.importAccount(ACCOUNT, 900, 1);
        backUp();
        restoreBackup(false);
        Report reset = createReset(first);
        Report head = createFragment(reset, 0, items.get(1), 11);
        Report tail = createFragment(reset, 1, items.get(2), 12);

        assertThat(ledger.changesState(tail)).isFalse();
        chain.mergeReport(head);
        addReplicaFromSnapshot();
        assertThat(chain.createReply(first).getResetRequest().getStagedFragment())
                .isEqualTo(head.getReset().getFragment());
        assertThat(ledger.changesState(head)).isFalse();
        chain.mergeReport(tail);

        assertThat(items)
                .map(item -> chain.getSlices(item).getFirst().getHeld())
                .containsExactly(0L, 11L, 12L, 0L);
        assertThat(chain.getBalance(ACCOUNT).getHeld()).isZero();
        assertThat(chain.createReply(first).hasResetRequest()).isFalse();
    }

    private static Report createFragment(Report reset, int index, long key, long slice) {
        return reset.toBuilder()
                .setReset(Reset.newBuilder()
                        .setFragment(Fragment.newBuilder()
                                .setIndex(index)
                                .setCount(2)
                                .setChecksum(5))
                        .addKeys(key)
                        .addSlices(slice)
                        .addStandbyParts(0))
                .build();
    }

    @Test
    void invalidResetChangesNothing() throws IOException {
        long item = importItem(300);
        backUp();
        restoreBackup(false);
        Report reset = createReset(first);
        List<SliceView> oldSlices = chain.getSlices(item);
        List<Consumer<Report.Builder>> defects = List.of(
                report -> report.getResetBuilder().setKeys(0, item + 1),
                report -> report.getResetBuilder().setSlices(0, -1),
                report -> report.getResetBuilder().setStandbyParts(0, 10_000),
                report -> report.getResetBuilder().clearSlices(),
                report -> report.getResetBuilder().addKeys(item).addSlices(1).addStandbyParts(0),
                report -> report.setAppliedDirective(-1),
                report -> report.setCatalogSize(2),
                // It also begins a lossy incarnation, which would ignore the other reports.
                report -> report.getResetBuilder()
                        .getCatalogPageBuilder()
                        .setFirstIndex(1)
                        .addSkus("tea"));

        long incarnation = ledger.getIncarnation();
        for (Consumer<Report.Builder> defect : defects) {
            assertThat(ledger.getIncarnation()).isEqualTo(incarnation);
            Report.Builder report = reset.toBuilder();
            defect.accept(report);
            assertThat(chain.mergeReport(report.build()).getStatus()).isEqualTo(Status.STATUS_CONFLICT);
        }

        assertThat(chain.getSlices(item)).isEqualTo(oldSlices);
        assertThat(ledger.getSession(1).getAwaitsReset()).isTrue();
        assertThat(ledger.getItemCount()).isOne();
    }

    @Test
    void saleOfAMissingStoresDeliveryIsNotCompensated() throws IOException {
        long item = sellLostDelivery();

        assertThat(chain.getItem(item).getBalance()).isEqualTo(-30);
        assertThat(first.mode).isEqualTo(SessionMode.SESSION_MODE_CONNECTED);
        addReplicaFromSnapshot();
        chain.healStore(second);

        assertThat(chain.getItem(item).getBalance()).isEqualTo(20);
        assertThat(chain.getCompensations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deferredClaimIsCompensatedOnceTheMissingStoreIsRebuiltOrRetired(boolean isRetired) throws IOException {
        sellLostDelivery();
        assertThat(chain.getCompensations()).isEmpty();

        executeStaged(chain.apply(
                isRetired
                        ? LedgerCommand.newBuilder()
                                .setRetireStore(
                                        RetireStore.newBuilder().setStore(2).setIsForced(true))
                        : createRebuild(second)));
        chain.runUntilConverged();

        assertThat(chain.getCompensations()).map(Compensation::getQuantity).containsExactly(30L);
        assertThat(getBackupView().getStoresAwaitingResetList()).isEmpty();
    }

    @Test
    void missingStoreDefersNoClaimOfALaterCut() throws IOException {
        chain.importAccount(ACCOUNT, 0, 0);
        sellLostDelivery();

        chain.cutStore(first);
        first.overdraw(ACCOUNT, 5);
        chain.healStore(first);

        assertThat(chain.getCompensations()).map(Compensation::getKey).containsExactly(ACCOUNT);
    }

    /** The first store sells 30 units that the second has received after the backup. The second stays cut off after the restore. */
    private long sellLostDelivery() throws IOException {
        long item = importItem(0);
        backUp();
        second.credit(item, 50, true);
        chain.runUntilConverged();
        assertThat(chain.sellUnits(first, item, 30)).isTrue();
        restoreBackup(false);
        chain.dropTraffic(second);
        chain.runUntilConverged();
        return item;
    }

    @Test
    void restoresOfOneBackupReuseNoIncarnationOrCompensationId() throws IOException {
        chain.importAccount(ACCOUNT, 0, 0);
        backUp();
        chain.advanceClock(1_800_000_000_000L);
        chain.cutStore(first);
        first.overdraw(ACCOUNT, 5);
        List<Long> incarnations = new ArrayList<>();
        List<Long> ids = new ArrayList<>();

        for (int i = 0; i < 3; i++) {
            chain.healStore(first);
            assertThat(chain.getCompensations()).hasSize(1);
            ids.add(chain.getCompensations().getFirst().getId());
            incarnations.add(ledger.getIncarnation());
            restoreBackup(false);
        }

        assertThat(List.of(incarnations, ids))
                .allSatisfy(values -> assertThat(values).isSorted().doesNotHaveDuplicates());
    }

    @Test
    void pendingChargeHasNoAttemptAfterARestoreThatLostNoOutput() throws IOException {
        first.logCharge(SupplierCharge.newBuilder());
        chain.runUntilConverged();
        backUp();
        first.logCharge(SupplierCharge.newBuilder());
        chain.runUntilConverged();

        restoreBackup(false);
        chain.runUntilConverged();

        assertThat(ledger.getPendingActions().values())
                .hasSize(2)
                .noneMatch(action -> action.getProgress().getIsAttemptOpen());
    }
}
