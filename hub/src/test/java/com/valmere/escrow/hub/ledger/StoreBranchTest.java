package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.UnconfirmedReport;
import com.valmere.escrow.hub.wire.UnconfirmedReportQuery;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard records about the branch of a store's log that it has merged. */
class StoreBranchTest extends RestoreFixture {
    private static final long HASH = 0x1234_5678_9abc_def0L;

    private long item;

    @BeforeEach
    void importItem() throws IOException {
        item = importItem(3_000);
    }

    @Test
    void reportOfAnotherBranchIsIgnored() throws IOException {
        mergeSale(report -> report.setEndHash(HASH));
        addReplicaFromSnapshot();
        assertThat(chain.createReply(first).getCursorHash()).isEqualTo(HASH);
        assertThat(listUndoLog()).map(UnconfirmedReport::getEndHash).containsExactly(HASH);

        // The two hashes have the same fingerprint.
        Report forked = mergeSale(report -> report.setStartHash(HASH + (1L << 40)));
        assertThat(ledger.changesState(forked)).isFalse();
        assertThat(chain.getItem(item).getSold()).isOne();

        chain.mergeReport(forked.toBuilder().setStartHash(HASH).build());
        assertThat(chain.getItem(item).getSold()).isEqualTo(2);
    }

    @Test
    void undoLogKeepsEachReportUntilTheStoreConfirmsItsEnd() throws IOException {
        Report oldest = mergeSale(report -> report.addRequestHashes(11));
        Report staged = mergeSale(report -> report.addRequestHashes(12).setIsPartial(true));
        addReplicaFromSnapshot();
        assertThat(listUndoLog())
                .map(UnconfirmedReport::getSums, UnconfirmedReport::getRequestHashesList)
                .containsExactly(tuple(oldest.getSums(), List.of(11)), tuple(staged.getSums(), List.of(12)));
        assertThat(getBranches().getConfirmedPosition()).isZero();

        first.spend(item, 1);
        mergeSale(report -> report.setConfirmedPosition(3));

        assertThat(listUndoLog())
                .map(UnconfirmedReport::getStartPosition, UnconfirmedReport::getEndPosition)
                .containsExactly(tuple(2L, 4L));
        assertThat(getBranches().getConfirmedPosition()).isEqualTo(2);
    }

    @Test
    void renewalOfAnIdleStoreEndsItsUndoLog() {
        mergeSale(_ -> {});
        chain.runUntilConverged();
        Report renewal = first.createReport(9);
        assertThat(ledger.changesState(renewal)).isFalse();
        Report confirmation = renewal.toBuilder()
                .setConfirmedPosition(renewal.getEndPosition())
                .build();

        assertThat(ledger.changesState(confirmation)).isTrue();
        chain.mergeReport(confirmation);

        assertThat(listUndoLog()).isEmpty();
        assertThat(ledger.changesState(confirmation)).isFalse();
    }

    @Test
    void version3StoreHasNoUndoLog() {
        mergeSale(report -> report.setFormatVersion(FormatVersion.V3));

        assertThat(listUndoLog()).isEmpty();
        assertThat(getBranches().getConfirmedPosition()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"40000, 4000000", "4000000, 40000"})
    void fullUndoLogLosesItsOldestEntriesAndRefusesNoReport(long storeLimitBytes, long shardLimitBytes) {
        chain.apply(LedgerCommand.newBuilder()
                .setUpdateSettings(LedgerSettings.newBuilder()
                        .setStoreMemoryLimitBytes(storeLimitBytes)
                        .setShardMemoryLimitBytes(shardLimitBytes)));
        for (int i = 0; i < 100; i++) {
            mergeSale(_ -> {});
        }

        assertThat(chain.getItem(item).getSold()).isEqualTo(100);
        assertThat(listUndoLog()).hasSizeBetween(5, 40);
        assertThat(listUndoLog().getLast().getEndPosition())
                .isEqualTo(ledger.getSession(1).getCursor());
    }

    @Test
    void rebuildKeepsUnconfirmedSalesInTheBalanceAndEmptiesTheUndoLog() throws IOException {
        mergeSale(_ -> {});
        mergeSale(report -> report.setIsPartial(true));
        chain.cutStore(first);
        addReplicaFromSnapshot();

        assertThat(executeStaged(chain.apply(createRebuild(first))).getStatus()).isEqualTo(Status.STATUS_OK);

        assertThat(chain.getItem(item).getBalance()).isEqualTo(2_998);
        assertThat(listUndoLog()).isEmpty();
        assertThat(getBranches().getConfirmedPosition())
                .isEqualTo(ledger.getSession(1).getCursor());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingImportRowCountsOnceAfterARebuild(boolean isLogged) {
        chain.importStock(1, item, 40);
        if (isLogged) {
            first.applyReply(chain.createReply(first));
        }
        chain.expireSession(first);
        Report finalReport =
                first.createReport(9).toBuilder().clearAppliedDirective().build();
        LedgerCommand.Builder command = LedgerCommand.newBuilder();
        command.getRebuildStoreBuilder()
                .setFinalReport(finalReport)
                .getRestartPointBuilder()
                .setEpoch(9)
                .setPosition(finalReport.getEndPosition());
        assertThat(executeStaged(chain.apply(command)).getStatus()).isEqualTo(Status.STATUS_OK);
        first.restartInEpoch(9);
        first.applyReply(chain.createReply(first));
        chain.runUntilIdle();

        assertThat(first.getStock(item)).isEqualTo(40);
        assertItemMatchesStores(item);
    }

    @Test
    void rebuildFromAnOutdatedMergedHistoryIsRefused() {
        chain.cutStore(first);
        List<Status> statuses = new ArrayList<>();
        for (long revision : List.of(0L, 0L, 1L)) {
            LedgerCommand.Builder command = createRebuild(first);
            command.getRebuildStoreBuilder().getMergedHistoryBuilder().setRevision(revision);
            statuses.add(executeStaged(chain.apply(command)).getStatus());
        }

        assertThat(statuses).containsExactly(Status.STATUS_OK, Status.STATUS_CONFLICT, Status.STATUS_OK);
        assertThat(getBranches().getMergedHistory().getRevision()).isEqualTo(2);
    }

    @Test
    void latestAcceptedIssueOfEachTillIsKeptWithItsKey() throws IOException {
        for (long sequence = 1; sequence <= 2; sequence++) {
            first.logIntent(Keys.ofGiftCard(sequence << 8), 500);
            Report.Builder report = first.createReport(9).toBuilder();
            report.getIntentsBuilder(0).getIssueBuilder().setTill("t").setMaxSequence(sequence);
            chain.mergeReport(report.build());
            first.applyReply(chain.createReply(first));
            addReplicaFromSnapshot();
        }

        assertThat(getBranches().getAcceptedIssuesList())
                .map(Intent::getKey, intent -> intent.getIssue().getMaxSequence())
                .containsExactly(tuple(Keys.ofGiftCard(2 << 8), 2L));
    }

    @Test
    void deferralOfChargesIsReplicatedAndBeginsAtAnExpiry() throws IOException {
        chain.mergeReport(
                first.createReport(9).toBuilder().setDefersCharges(true).build());
        chain.expireSession(second);

        Ledger replica = chain.restoreCopy();
        assertThat(List.of(1, 2, 3))
                .map(store -> replica.getSession(store).getDefersCharges())
                .containsExactly(true, true, false);

        assertThat(ledger.changesState(first.createReport(9))).isTrue();
        chain.runUntilConverged();
        assertThat(List.of(1, 2, 3)).noneMatch(store -> ledger.getSession(store).getDefersCharges());
    }

    private Report mergeSale(Consumer<Report.Builder> editor) {
        assertThat(first.spend(item, 1)).isTrue();
        Report.Builder report = first.createReport(9).toBuilder();
        editor.accept(report);
        chain.mergeReport(report.build());
        first.applyReply(chain.createReply(first));
        return report.build();
    }

    private MergedBranches getBranches() {
        return ledger.query(LedgerQuery.newBuilder().setGetBranches(1).build()).getBranches();
    }

    private List<UnconfirmedReport> listUndoLog() {
        return ledger.query(LedgerQuery.newBuilder()
                        .setListUnconfirmedReports(
                                UnconfirmedReportQuery.newBuilder().setStore(1))
                        .build())
                .getUnconfirmedReportsList();
    }
}
