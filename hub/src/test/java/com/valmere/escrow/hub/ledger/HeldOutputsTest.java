package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupStall;
import com.valmere.escrow.hub.wire.BeginIncarnation;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.hub.wire.RetireStore;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.StoreKey;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What stores must not see before it is backed up, and what never waits. */
class HeldOutputsTest extends RestoreFixture {
    private static final long ACCOUNT = Keys.ofAccount("7");
    private static final long CARD = Keys.ofGiftCard(7);

    @Test
    void itemIsCreatedOnlyOnceItsCommandIsBackedUp() throws IOException {
        CommandResult staged = putItem("tea");
        addReplicaFromSnapshot();
        chain.apply(
                LedgerCommand.newBuilder().setConfirmBackup(staged.getStaged().getLedgerIndex() - 1));
        chain.runUntilConverged();
        assertThat(first.knowsItem(0)).isFalse();
        assertThat(ledger.needsBackupConfirmation()).isTrue();

        assertThat(executeStaged(staged).getStatus()).isEqualTo(Status.STATUS_CREATED);
        chain.runUntilConverged();

        assertThat(first.knowsItem(0)).isTrue();
        assertThat(ledger.needsBackupConfirmation()).isFalse();
        assertThat(putItem("tea").getStatus()).as("an edit").isEqualTo(Status.STATUS_OK);
    }

    @Test
    void stagedCommandsRunInLogOrderAndKeepTheirResults() throws IOException {
        CommandResult creation = putItem("tea");
        CommandResult edit = putItem("tea");

        assertThat(executeStaged(edit).getStatus()).isEqualTo(Status.STATUS_OK);
        addReplicaFromSnapshot();
        assertThat(executeStaged(creation).getStatus()).isEqualTo(Status.STATUS_CREATED);
        assertThat(ledger.getItemCount()).isOne();
    }

    @Test
    void commandsOfOneRaftEntryKeepTheirOwnResults() throws IOException {
        long index = ledger.getAppliedIndex() + 1;
        List<CommandResult> staged = Stream.of("tea", "")
                .map(name -> LedgerCommand.newBuilder()
                        .setFormatVersion(FormatVersion.CURRENT)
                        .setPutItem(PutItem.newBuilder().setSku("tea").setName(name)))
                .map(command -> ledger.apply(index, command.build().toByteString()))
                .toList();

        assertThat(staged)
                .map(result -> ledger.apply(
                                index + 1,
                                LedgerCommand.newBuilder()
                                        .setFormatVersion(FormatVersion.CURRENT)
                                        .setExecuteStaged(result.getStaged())
                                        .build()
                                        .toByteString())
                        .getStatus())
                .containsExactly(Status.STATUS_CREATED, Status.STATUS_OK);
    }

    @Test
    void retirementAndRestartPointWaitForTheBackup() throws IOException {
        chain.cutStore(second);
        chain.apply(LedgerCommand.newBuilder()
                .setRetireStore(RetireStore.newBuilder().setStore(1)));
        chain.apply(createRebuild(second));
        assertThat(ledger.getSession(1).getIsRetiring()).isFalse();
        assertThat(chain.createReply(second).hasRestartPoint()).isFalse();

        backUp();

        assertThat(ledger.getSession(1).getIsRetiring()).isTrue();
        assertThat(chain.createReply(second).hasRestartPoint()).isTrue();
    }

    @Test
    void heldDecisionDelaysNoBorrowOrBlock() throws IOException {
        long item = importItem(300);
        first.logIntent(CARD, 500);
        second.logIntent(CARD, 500);

        assertThat(chain.sellUnits(first, item, 250)).isTrue();
        chain.setBlocked(item, true);
        chain.runUntilConverged();
        assertThat(first.blockedKeys).containsExactly(item);
        assertThat(List.of(first.decisions, second.decisions)).allMatch(List::isEmpty);
        assertThat(first.getSlice(CARD)).isZero();
        assertThat(ledger.query(LedgerQuery.newBuilder()
                                .setListSessions(ModelChain.FIRST_PAGE)
                                .build())
                        .getSessionsList())
                .map(SessionView::getAwaitsIntentOutcome)
                .containsExactly(true, false, false);

        addReplicaFromSnapshot();
        backUp();
        chain.runUntilConverged();

        assertThat(first.decisions).containsExactly(Decision.Result.RESULT_ACCEPTED);
        assertThat(second.decisions).containsExactly(Decision.Result.RESULT_ALREADY_EXISTS);
    }

    @Test
    void cardPaysOnlyOnceItsIssueIsBackedUp() throws IOException {
        first.logIntent(CARD, 500);
        chain.runUntilConverged();
        addReplicaFromSnapshot();

        assertThat(chain.sellUnits(second, CARD, 300)).isFalse();
        assertThat(existsForStores(CARD)).isFalse();

        backUp();
        chain.runUntilConverged();

        assertThat(chain.sellUnits(second, CARD, 300)).isTrue();
        assertThat(existsForStores(CARD)).isTrue();
        assertThat(chain.getBalance(CARD).getBalance()).isEqualTo(200);
    }

    @Test
    void signupAdoptsParkedPointsOnlyOnceItIsBackedUp() throws IOException {
        second.credit(ACCOUNT, 50, false);
        chain.runUntilConverged();
        first.logIntent(ACCOUNT, 0);
        chain.runUntilConverged();

        assertThat(chain.sellUnits(third, ACCOUNT, 30)).isFalse();
        assertThat(existsForStores(ACCOUNT)).isFalse();

        backUp();
        chain.runUntilConverged();

        assertThat(chain.sellUnits(third, ACCOUNT, 30)).isTrue();
    }

    @Test
    void restoreCreatesTheCardOfAHeldAcceptance() throws IOException {
        first.logIntent(CARD, 500);
        chain.runUntilConverged();
        saveBackup();

        restoreBackup(false);
        chain.runUntilConverged();

        assertThat(first.decisions).containsExactly(Decision.Result.RESULT_ACCEPTED);
        assertThat(chain.getBalance(CARD).getBalance()).isEqualTo(500);
    }

    @Test
    void importSkipsTheCardOfAHeldAcceptance() throws IOException {
        CommandResult staged = chain.importAccount(CARD, 70, 0);
        first.logIntent(CARD, 500);
        chain.runUntilConverged();

        assertThat(executeStaged(staged).getSkippedCount()).isOne();
        assertThat(existsForStores(CARD)).isFalse();
        backUp();
        assertThat(chain.getBalance(CARD).getBalance()).isEqualTo(500);
    }

    /** A store sends this query for a look-up, a load or a transfer. */
    private boolean existsForStores(long key) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setGetStoreBalance(
                        StoreKey.newBuilder().setStore(second.number).setKey(key))
                .build();
        return ledger.query(query).getBalancesList().stream().anyMatch(balance -> !balance.getIsParked());
    }

    @Test
    void heldDecisionOutlastsACut() throws IOException {
        first.logIntent(ACCOUNT, 0);
        chain.runUntilConverged();
        chain.cutStore(first);
        backUp();
        chain.healStore(first);

        assertThat(first.decisions).containsExactly(Decision.Result.RESULT_ACCEPTED);
    }

    @Test
    void stalledBackupRefusesSignupsAndNewItemsButNoCompensation() throws IOException {
        long debtor = Keys.ofAccount("8");
        chain.importAccount(debtor, 0, 0);
        chain.apply(LedgerCommand.newBuilder().setMarkBackupStalled(BackupStall.getDefaultInstance()));
        addReplicaFromSnapshot();
        first.logIntent(ACCOUNT, 0);
        chain.cutStore(second);
        second.overdraw(debtor, 5);
        chain.healStore(second);

        assertThat(first.decisions).containsExactly(Decision.Result.RESULT_EXPIRED);
        assertThat(putItem("tea").getStatus()).isEqualTo(Status.STATUS_UNAVAILABLE);
        assertThat(chain.getCompensations()).map(Compensation::getQuantity).containsExactly(5L);

        backUp();
        first.logIntent(ACCOUNT, 0);
        chain.runUntilConverged();
        backUp();
        chain.runUntilConverged();
        assertThat(first.decisions).endsWith(Decision.Result.RESULT_ACCEPTED);
        assertThat(ledger.getItemCount()).isZero();
    }

    @Test
    void disablingTheBackupReleasesEverything() {
        first.logIntent(ACCOUNT, 0);
        chain.runUntilConverged();
        putItem("tea");
        chain.apply(LedgerCommand.newBuilder().setMarkBackupStalled(BackupStall.getDefaultInstance()));

        configureBackup(BackupConfiguration.Mode.MODE_DISABLED);
        first.logIntent(CARD, 5);
        chain.runUntilConverged();

        assertThat(first.decisions).containsExactly(Decision.Result.RESULT_ACCEPTED, Decision.Result.RESULT_ACCEPTED);
        assertThat(first.knowsItem(0)).isTrue();
        assertThat(putItem("milk").getStatus()).isEqualTo(Status.STATUS_CREATED);
    }

    @Test
    void repeatedRequestGetsItsFirstResult() throws IOException {
        LedgerCommand.Builder command = LedgerCommand.newBuilder()
                .setRequestId(9)
                .setImportItems(ImportItems.newBuilder()
                        .addRows(ImportItems.Row.newBuilder().setSku("tea").setStock(5)));
        CommandResult staged = chain.apply(command);
        assertThat(chain.apply(command).getStaged().getLedgerIndex())
                .isEqualTo(staged.getStaged().getLedgerIndex());
        assertThat(executeStaged(staged).getAppliedCount()).isOne();
        addReplicaFromSnapshot();

        assertThat(chain.apply(command).getAppliedCount()).isOne();
        assertThat(executeStaged(chain.apply(command.setRequestId(10))).getSkippedCount())
                .isOne();
    }

    @Test
    void supersededShardChangesNothingUntilItIsRestored() throws IOException {
        long item = importItem(300);
        chain.apply(LedgerCommand.newBuilder().setMarkSuperseded(Tick.getDefaultInstance()));
        addReplicaFromSnapshot();
        first.spend(item, 1);
        chain.runUntilConverged();

        assertThat(ledger.changesState(first.createReport(9))).isFalse();
        assertThat(chain.createReply(first).getMode()).isEqualTo(SessionMode.SESSION_MODE_PARTITIONED);
        assertThat(chain.adjustStock(item, 5, "a").getStatus()).isEqualTo(Status.STATUS_UNAVAILABLE);
        assertThat(chain.getItem(item).getBalance()).isEqualTo(300);

        chain.apply(LedgerCommand.newBuilder().setBeginIncarnation(BeginIncarnation.getDefaultInstance()));
        chain.runUntilConverged();
        assertThat(chain.getItem(item).getBalance()).isEqualTo(299);
    }
}
