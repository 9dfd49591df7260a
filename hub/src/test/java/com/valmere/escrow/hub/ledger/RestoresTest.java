package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.http.ActionDocuments;
import com.valmere.escrow.hub.ledger.records.ActionBacklog;
import com.valmere.escrow.hub.ledger.records.OpenActions;
import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.BeginIncarnation;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.hub.wire.UpdateAction;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The external actions of a shard after a lossy restore. */
class RestoresTest {
    private final ModelChain chain = new ModelChain(1);
    private final ModelStore store = chain.getStore(1);

    @Test
    void everyPendingActionOfTheBackupGetsAnOpenAttemptEvenIfItIsOnlyOnDisk() throws IOException {
        int chargeCount = ActionBacklog.MAX_LOADED_COUNT + 100;
        mergeCharges(chargeCount);
        recordRestore();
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
    void failedActionIsInDoubtUnlessItWasAbandoned() {
        mergeCharges(2);
        updateAction(listActions().getFirst(), State.STATE_FAILED, false);
        updateAction(listActions().getLast(), State.STATE_FAILED, true);

        recordRestore();

        assertThat(listActions()).map(OpenActions::getState).containsExactly(State.STATE_IN_DOUBT, State.STATE_FAILED);
    }

    @Test
    void onlyTheNoticeOfAReplayedOverrunIsInDoubt() {
        long account = Keys.ofAccount("7");
        chain.importAccount(account, 0, 0);
        chain.apply(LedgerCommand.newBuilder()
                .setUpdateSettings(LedgerSettings.newBuilder().setSendsCompensationNotices(true)));
        recordRestore();

        for (int i = 0; i < 2; i++) {
            chain.cutStore(store);
            store.overdraw(account, 5);
            chain.healStore(store);
            finishRestore();
        }

        assertThat(listActions()).map(OpenActions::getState).containsExactly(State.STATE_IN_DOUBT, State.STATE_PENDING);
    }

    @Test
    void replayedChargeThatWasStillQueuedHasNoOpenAttempt() {
        recordRestore();
        store.logCharge(SupplierCharge.newBuilder().setIsQueued(true));
        mergeCharges(1);

        assertThat(listOpenAttempts()).containsExactly(false, true);
    }

    @Test
    void recordOfAnotherTrustedNodeChangesNothing() {
        recordRestore();
        chain.runUntilConverged();
        mergeCharges(1);

        recordRestore();

        assertThat(listOpenAttempts()).containsExactly(false);
    }

    @Test
    void recordsAfterARestoreHaveOtherIdsThanThoseOfTheLostLedger() throws IOException {
        long account = Keys.ofAccount("7");
        chain.importAccount(account, 0, 0);
        mergeCharges(2);
        long lostId = listActions().getLast().getId() + 1;
        recordRestore();
        chain.followers.add(chain.restoreCopy());

        mergeCharges(2);
        chain.cutStore(store);
        store.overdraw(account, 5);
        chain.healStore(store);
        finishRestore();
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
        assertThat(ActionDocuments.getIdempotencyKey(replayCharge(5)))
                .isEqualTo(ActionDocuments.getIdempotencyKey(replayCharge(9)));
    }

    @Test
    void replayedChargeUnderAReusedIdentityIsInDoubt() {
        assertThat(replayInvoices())
                .map(OpenActions::getState)
                .containsExactly(State.STATE_PENDING, State.STATE_IN_DOUBT);
    }

    /** Merges a charge. After a restore, merges another under its identity, and both again. */
    private List<ExternalAction> replayInvoices() {
        Report.Builder report = createChargeReport(1);
        store.logCharge(SupplierCharge.newBuilder());
        SupplierCharge first = report.getSupplierCharges(0);
        SupplierCharge second = first.toBuilder().setReference("second").build();
        chain.mergeReport(report.build());
        recordRestore();
        chain.mergeReport(store.createReset(chain.createReply(store)));
        chain.mergeReport(report.setIncarnation(store.incarnation)
                .setEpoch(2)
                .setStartPosition(1)
                .setEndPosition(2)
                .addAllSupplierCharges(List.of(second, first, second))
                .build());
        return listActions();
    }

    private static ExternalAction replayCharge(long position) {
        RestoresTest test = new RestoresTest();
        test.recordRestore();
        test.chain.mergeReport(test.store.createReset(test.chain.createReply(test.store)));
        test.chain.mergeReport(createChargeReport(position)
                .setEpoch(3)
                .setIncarnation(test.store.incarnation)
                .build());
        return test.listActions().getFirst();
    }

    private static Report.Builder createChargeReport(long position) {
        Report.Builder report = Report.newBuilder()
                .setStore(1)
                .setShard(1)
                .setFormatVersion(FormatVersion.CURRENT)
                .setEpoch(1)
                .setEndPosition(position);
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

    private void recordRestore() {
        chain.apply(LedgerCommand.newBuilder()
                .setBeginIncarnation(BeginIncarnation.newBuilder().setMaxPreviousIncarnation(0)));
    }

    private void finishRestore() {
        chain.apply(LedgerCommand.newBuilder().setFinishRestore(Tick.getDefaultInstance()));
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
