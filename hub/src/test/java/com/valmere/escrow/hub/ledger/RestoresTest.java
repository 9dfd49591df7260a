package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.http.ActionDocuments;
import com.valmere.escrow.hub.ledger.records.ActionBacklog;
import com.valmere.escrow.hub.ledger.records.OpenActions;
import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.OpenStore;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.hub.wire.RecordRestore;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.hub.wire.UpdateAction;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.LedgerWatermark;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The external actions of a shard that was restored from a backup. */
class RestoresTest {
    private final ModelChain chain = new ModelChain(1);
    private final ModelStore store = chain.getStore(1);

    @Test
    void everyPendingActionOfTheBackupGetsAnOpenAttemptEvenIfItIsOnlyOnDisk() throws IOException {
        int chargeCount = ActionBacklog.MAX_LOADED_COUNT + 100;
        mergeCharges(chargeCount);
        recordRestore(1);
        Ledger follower = chain.restoreCopy();
        chain.followers.add(follower);
        chain.runUntilConverged();
        mergeCharges(1);

        for (int i = 0; i <= chargeCount; i++) {
            ExternalAction action =
                    chain.ledger.getPendingActions().firstEntry().getValue();
            assertThat(action.getProgress().getIsAttemptOpen()).isEqualTo(i < chargeCount);
            updateAction(action, State.STATE_DONE, false);
        }
        assertThat(ModelChain.serialize(follower.captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
        assertThat(chain.ledger.getSession(1).getMemoryUsageBytes()).isZero();
    }

    @Test
    void everyActionOfADivergedReplicaIsInDoubtUntilItIsResolved() throws IOException {
        int doneCount = 100;
        int chargeCount = ActionBacklog.MAX_LOADED_COUNT + 3 * doneCount;
        mergeCharges(chargeCount);
        for (int i = 0; i < doneCount; i++) {
            updateAction(chain.ledger.getPendingActions().firstEntry().getValue(), State.STATE_DONE, false);
        }

        chain.apply(LedgerCommand.newBuilder()
                .setRecordRestore(RecordRestore.newBuilder().setTrustedAtMs(1).setIsDiverged(true)));
        Ledger follower = chain.restoreCopy();
        chain.followers.add(follower);

        assertThat(chain.ledger.getPendingActions()).isEmpty();
        assertThat(listActions().getFirst().getProgress().getDetail()).contains("its state done may be");
        for (long id = 1; id <= chargeCount; id++) {
            ExternalAction action = chain.ledger
                    .query(LedgerQuery.newBuilder().setGetAction(id).build())
                    .getActions(0);
            assertThat(OpenActions.getState(action)).isEqualTo(State.STATE_IN_DOUBT);
            updateAction(action, State.STATE_DONE, true);
        }
        assertThat(chain.ledger.getSession(1).getMemoryUsageBytes()).isZero();
        chain.runUntilConverged();
        mergeCharges(1);
        assertThat(chain.ledger.getPendingActions()).hasSize(1);
        assertThat(ModelChain.serialize(follower.captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    @Test
    void failedActionIsInDoubtUnlessItWasAbandoned() {
        mergeCharges(2);
        updateAction(listActions().getFirst(), State.STATE_FAILED, false);
        updateAction(listActions().getLast(), State.STATE_FAILED, true);

        recordRestore(1);

        assertThat(listActions()).map(OpenActions::getState).containsExactly(State.STATE_IN_DOUBT, State.STATE_FAILED);
    }

    @Test
    void onlyTheNoticeOfAReplayedOverrunIsInDoubt() {
        long account = Keys.ofAccount("7");
        chain.importAccount(account, 0, 0);
        chain.apply(LedgerCommand.newBuilder()
                .setUpdateSettings(LedgerSettings.newBuilder().setSendsCompensationNotices(true)));
        recordRestore(1);

        for (int i = 0; i < 2; i++) {
            chain.cutStore(store);
            store.overdraw(account, 5);
            chain.healStore(store);
        }

        assertThat(listActions()).map(OpenActions::getState).containsExactly(State.STATE_IN_DOUBT, State.STATE_PENDING);
    }

    @Test
    void replayedChargeThatWasStillQueuedHasNoOpenAttempt() {
        recordRestore(1);
        store.logCharge(SupplierCharge.newBuilder().setIsQueued(true));
        mergeCharges(1);

        assertThat(listOpenAttempts()).containsExactly(false, true);
    }

    @Test
    void recordOfAnotherTrustedNodeChangesNothing() {
        recordRestore(1);
        chain.runUntilConverged();
        mergeCharges(1);

        recordRestore(2);

        assertThat(listOpenAttempts()).containsExactly(false);
    }

    @Test
    void storeRevealsARollbackThatNoNodeRecorded() {
        store.logCharge(SupplierCharge.newBuilder());
        Report report = store.createReport(Integer.MAX_VALUE);

        chain.mergeReport(report.toBuilder()
                .setAcknowledgedPosition(report.getEndPosition())
                .build());
        mergeCharges(1);

        assertThat(listOpenAttempts()).containsExactly(true, false);
    }

    @Test
    void rollbackThatAStoreRevealsOpensAnAttemptOfEachPendingAction() {
        mergeCharges(1);
        store.logCharge(SupplierCharge.newBuilder());
        Report report = store.createReport(Integer.MAX_VALUE);

        chain.mergeReport(report.toBuilder()
                .setAcknowledgedPosition(report.getEndPosition())
                .build());
        mergeCharges(1);

        assertThat(listOpenAttempts()).containsExactly(true, true, false);
    }

    @Test
    void recordsAfterARestoreHaveOtherIdsThanThoseOfTheLostLedger() throws IOException {
        long account = Keys.ofAccount("7");
        chain.importAccount(account, 0, 0);
        mergeCharges(2);
        long lostId = listActions().getLast().getId() + 1;
        recordRestore(1);
        chain.followers.add(chain.restoreCopy());

        mergeCharges(2);
        chain.cutStore(store);
        store.overdraw(account, 5);
        chain.healStore(store);

        List<ExternalAction> actions = listActions();
        assertThat(actions).map(ExternalAction::getId).hasSize(4).isSorted().doesNotContain(lostId);
        actions.forEach(action -> updateAction(action, State.STATE_DONE, false));
        for (Ledger ledger : List.of(chain.ledger, chain.followers.getLast(), chain.restoreCopy())) {
            assertThat(listActions(ledger))
                    .hasSize(4)
                    .allMatch(action -> OpenActions.getState(action) == State.STATE_DONE);
            assertThat(ledger.query(LedgerQuery.newBuilder()
                                    .setGetAction(lostId)
                                    .build())
                            .getActionsList())
                    .isEmpty();
            for (ExternalAction action : actions) {
                assertThat(ledger.query(LedgerQuery.newBuilder()
                                        .setGetAction(action.getId())
                                        .build())
                                .getActionsList())
                        .hasSize(1);
            }
            assertThat(ledger.query(LedgerQuery.newBuilder()
                                    .setListCompensations(ModelChain.FIRST_PAGE)
                                    .build())
                            .getCompensationsList())
                    .singleElement()
                    .matches(compensation -> compensation.getId() > 1);
        }
    }

    @Test
    void replayedChargeHasTheSameKeyAtAnyPosition() {
        assertThat(ActionDocuments.getIdempotencyKey(replayCharge(FormatVersion.CURRENT, 5)))
                .isEqualTo(ActionDocuments.getIdempotencyKey(replayCharge(FormatVersion.CURRENT, 9)));
    }

    @Test
    void replayedChargeIsInDoubtOnlyIfTheBackupPrecedesTheUpgrade() {
        assertThat(OpenActions.getState(replayCharge(FormatVersion.V1, 5))).isEqualTo(State.STATE_IN_DOUBT);
        assertThat(OpenActions.getState(replayCharge(FormatVersion.CURRENT, 5))).isEqualTo(State.STATE_PENDING);
    }

    @Test
    void replayedChargeUnderAReusedIdentityIsInDoubt() {
        assertThat(replayInvoices(FormatVersion.CURRENT))
                .map(OpenActions::getState)
                .containsExactly(State.STATE_PENDING, State.STATE_IN_DOUBT);
    }

    @Test
    void chargeThatReusesAnIdentityFromBeforeTheUpgradeIsKept() {
        assertThat(replayInvoices(FormatVersion.V2)).hasSize(2);
    }

    /** Merges a charge at {@code firstVersion}. After a restore, merges another under its identity, and both again. */
    private static List<ExternalAction> replayInvoices(int firstVersion) {
        Ledger ledger = ModelChain.createLedger(1, new SimulatedDisk(0));
        LedgerCommand.Builder command = LedgerCommand.newBuilder().setTimeMs(1).setFormatVersion(firstVersion);
        Report.Builder report = createChargeReport(1);
        SupplierCharge first = report.getSupplierCharges(0);
        SupplierCharge second = first.toBuilder().setReference("second").build();
        ledger.apply(1, command.setMergeReport(report).build());
        command.setFormatVersion(FormatVersion.CURRENT);
        ledger.apply(
                2,
                command.setRecordRestore(RecordRestore.newBuilder().setTrustedAtMs(1))
                        .build());
        report.setEpoch(2).setStartPosition(1).setEndPosition(2).addAllSupplierCharges(List.of(second, first, second));
        ledger.apply(3, command.setMergeReport(report).build());
        return listActions(ledger);
    }

    private static ExternalAction replayCharge(int backupVersion, long position) {
        Ledger ledger = ModelChain.createLedger(1, new SimulatedDisk(0));
        LedgerCommand.Builder command = LedgerCommand.newBuilder().setTimeMs(1);
        ledger.apply(
                1,
                command.setFormatVersion(backupVersion)
                        .setTick(Tick.getDefaultInstance())
                        .build());
        command.setFormatVersion(FormatVersion.CURRENT);
        ledger.apply(
                2,
                command.setRecordRestore(RecordRestore.newBuilder().setTrustedAtMs(1))
                        .build());
        ledger.apply(3, command.setMergeReport(createChargeReport(position)).build());
        return listActions(ledger).getFirst();
    }

    private static Report.Builder createChargeReport(long position) {
        Report.Builder report =
                Report.newBuilder().setStore(1).setShard(1).setEpoch(1).setEndPosition(position);
        report.addSupplierChargesBuilder()
                .setPosition(position)
                .setTill("t")
                .setSequence(1)
                .setSupplier("dairy")
                .setAmount(10);
        return report;
    }

    private void mergeCharges(int count) {
        for (int i = 0; i < count; i++) {
            store.logCharge(SupplierCharge.newBuilder());
        }
        chain.runUntilConverged();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "3, 1"})
    void stockImportIsAcceptedForAStoreThatWasUpgradedAfterTheBackup(int storeVersion, int expectedCount) {
        long key = chain.importItem(0);
        chain.apply(
                LedgerCommand.newBuilder().setOpenStore(OpenStore.newBuilder().setStore(2)));
        Report.Builder report = Report.newBuilder().setStore(2).setShard(1).setEpoch(1);
        chain.apply(LedgerCommand.newBuilder().setMergeReport(report));
        recordRestore(1);

        chain.apply(LedgerCommand.newBuilder()
                .setMergeReport(report.setIsPartial(true)
                        .setFormatVersion(storeVersion)
                        .setWatermark(LedgerWatermark.getDefaultInstance())));

        assertThat(chain.importStock(2, key, 10).getAppliedCount()).isEqualTo(expectedCount);
    }

    @Test
    void moveWithACutOffStoreAcceptsNewItems() {
        assertThat(createItemAfterMove(3)).isEqualTo(CommandResult.Status.STATUS_CREATED);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void moveWithACutOffStoreAcceptsNewItemsAlthoughAnotherIsAtVersion2() {
        assertThat(createItemAfterMove(2)).isEqualTo(CommandResult.Status.STATUS_CREATED);
    }

    /** Only store 2 reports, at {@code storeVersion}. */
    private CommandResult.Status createItemAfterMove(int storeVersion) {
        chain.apply(
                LedgerCommand.newBuilder().setOpenStore(OpenStore.newBuilder().setStore(2)));
        recordRestore(1);
        Report.Builder report =
                Report.newBuilder().setStore(2).setShard(1).setIsPartial(true).setFormatVersion(storeVersion);
        if (storeVersion >= 3) {
            report.setWatermark(LedgerWatermark.getDefaultInstance());
        }
        chain.apply(LedgerCommand.newBuilder().setMergeReport(report));
        for (int second = 0; second < 20; second++) {
            chain.advanceClock(1_000);
            chain.applyTick();
        }
        return chain.apply(LedgerCommand.newBuilder()
                        .setPutItem(PutItem.newBuilder().setSku("tea")))
                .getStatus();
    }

    private void recordRestore(long trustedAtMs) {
        chain.apply(LedgerCommand.newBuilder()
                .setRecordRestore(RecordRestore.newBuilder().setTrustedAtMs(trustedAtMs)));
    }

    private void updateAction(ExternalAction action, State state, boolean isResolved) {
        chain.apply(LedgerCommand.newBuilder()
                .setUpdateAction(UpdateAction.newBuilder()
                        .setId(action.getId())
                        .setExpectedRevision(action.getRevision())
                        .setProgress(ActionProgress.newBuilder().setState(state).setIsResolved(isResolved))));
    }

    private List<Boolean> listOpenAttempts() {
        return listActions().stream()
                .map(action -> action.getProgress().getIsAttemptOpen())
                .toList();
    }

    private List<ExternalAction> listActions() {
        return listActions(chain.ledger);
    }

    private static List<ExternalAction> listActions(Ledger ledger) {
        return ledger.query(LedgerQuery.newBuilder()
                        .setListActions(ModelChain.FIRST_PAGE)
                        .build())
                .getActionsList();
    }
}
