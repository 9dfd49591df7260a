package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupView;
import com.valmere.escrow.hub.wire.BeginIncarnation;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.SliceView;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RestartPoint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Three model stores, and a shard with a backup. A replica that restores a snapshot at each step must stay equal to the shard. */
abstract class RestoreFixture {
    final ModelChain chain = new ModelChain(3);
    final Ledger ledger = chain.ledger;
    final ModelStore first = chain.getStore(1);
    final ModelStore second = chain.getStore(2);
    final ModelStore third = chain.getStore(3);
    private byte[] backup = {};

    @BeforeEach
    void enableBackup() {
        configureBackup(BackupConfiguration.Mode.MODE_ENABLED);
    }

    @AfterEach
    void assertReplicasAreEqual() throws IOException {
        for (Ledger follower : chain.followers) {
            assertThat(ModelChain.serialize(follower.captureSnapshot()))
                    .isEqualTo(ModelChain.serialize(ledger.captureSnapshot()));
        }
    }

    void addReplicaFromSnapshot() throws IOException {
        chain.followers.add(chain.restoreCopy());
    }

    void configureBackup(BackupConfiguration.Mode mode) {
        chain.apply(LedgerCommand.newBuilder()
                .setConfigureBackup(BackupConfiguration.newBuilder().setMode(mode)));
    }

    /** Saves the state that {@link #restoreBackup} returns to. */
    void saveBackup() throws IOException {
        backup = ModelChain.serialize(ledger.captureSnapshot());
    }

    /** Saves the backup, and then confirms it. */
    void backUp() throws IOException {
        saveBackup();
        chain.apply(LedgerCommand.newBuilder().setConfirmBackup(ledger.getAppliedIndex()));
    }

    long importItem(long stock) throws IOException {
        long key = chain.importItem(stock);
        backUp();
        chain.runUntilConverged();
        return key;
    }

    void restoreBackup(boolean isLossy) throws IOException {
        assertReplicasAreEqual();
        chain.followers.clear();
        ledger.restoreSnapshot(new ByteArrayInputStream(backup));
        addReplicaFromSnapshot();
        chain.apply(LedgerCommand.newBuilder()
                .setBeginIncarnation(BeginIncarnation.newBuilder().setIsLossy(isLossy)));
        addReplicaFromSnapshot();
        chain.stores.forEach(ModelStore::expireLease);
    }

    Report createReset(ModelStore store) {
        return store.createReset(chain.createReply(store));
    }

    CommandResult putItem(String sku) {
        return chain.apply(
                LedgerCommand.newBuilder().setPutItem(PutItem.newBuilder().setSku(sku)));
    }

    CommandResult finishRestore() {
        return chain.apply(LedgerCommand.newBuilder().setFinishRestore(Tick.getDefaultInstance()));
    }

    CommandResult executeStaged(CommandResult staged) {
        assertThat(staged.hasStaged()).isTrue();
        return chain.apply(LedgerCommand.newBuilder().setExecuteStaged(staged.getStaged()));
    }

    BackupView getBackupView() {
        return ledger.query(LedgerQuery.newBuilder()
                        .setGetBackup(Tick.getDefaultInstance())
                        .build())
                .getBackup();
    }

    /** Returns a rebuild of the partitioned {@code store} whose history adds nothing. */
    LedgerCommand.Builder createRebuild(ModelStore store) {
        SessionView session = ledger.getSession(store.number);
        RestartPoint.Builder restartPoint = Generations.createNextRestartPoint(session.getCursor(), session.getEpoch())
                .setArchivedPosition(session.getCursor());
        return LedgerCommand.newBuilder()
                .setRebuildStore(RebuildStore.newBuilder()
                        .setRestartPoint(restartPoint)
                        .setFinalReport(Report.newBuilder()
                                .setStore(store.number)
                                .setStartPosition(session.getCursor())
                                .setEndPosition(restartPoint.getPosition())));
    }

    void assertItemMatchesStores(long key) {
        for (SliceView slice : chain.getSlices(key)) {
            ModelStore store = chain.getStore(slice.getStore());
            assertThat(List.of(slice.getHeld(), slice.getExclusive(), slice.getStock()))
                    .as("the slice, exclusive part and stock of item %d at store %d", key, store.number)
                    .containsExactly(store.getSlice(key), store.getExclusive(key), store.getStock(key));
        }
    }

    long sumBalanceChanges(long key) {
        return chain.stores.stream()
                .mapToLong(store -> store.balanceChanges.getOrDefault(key, 0L))
                .sum();
    }
}
