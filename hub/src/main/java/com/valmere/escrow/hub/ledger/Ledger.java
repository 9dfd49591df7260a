package com.valmere.escrow.hub.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.ledger.accounts.AllowanceListener;
import com.valmere.escrow.hub.ledger.accounts.AllowanceView;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupStall;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.RecordFileImage;
import com.valmere.escrow.hub.wire.ReplicaTotals;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RepositoryChange;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.StateFileVerifier;
import com.valmere.escrow.replication.StateMachine;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard of the master ledger: a pure state machine over {@link LedgerCommand}s, with no clock, thread or
 * randomness, and no I/O but its {@link RecordFile}. Confined to the node's event loop.
 */
public final class Ledger implements StateMachine<CommandResult> {

    public static final long TICK_INTERVAL_MS = LedgerClock.TICK_INTERVAL_MS;

    private final int shardNumber;
    private final int shardCount;
    private final int initialStoreCount;
    private final RecordFile recordFile;
    private final RecentTotals recentTotals = new RecentTotals();
    private AllowanceListener allowanceListener = AllowanceListener.NONE;
    private IntConsumer urgentDirectiveListener = _ -> {};
    private IntConsumer unrenewableStoreListener = _ -> {};
    private Runnable commandStartListener = () -> {};
    private Shard shard;
    private LedgerStockReader stockReader;

    /** Creates an empty shard with sessions for stores 1 to {@code initialStoreCount}. */
    public Ledger(int shardNumber, int shardCount, int initialStoreCount, RecordFile recordFile) {
        this.shardNumber = shardNumber;
        this.shardCount = shardCount;
        this.initialStoreCount = initialStoreCount;
        this.recordFile = recordFile;
        this.shard = createInitialShard();
        this.stockReader = new LedgerStockReader(shard);
    }

    @Override
    public CommandResult apply(long index, ByteString bytes) {
        commandStartListener.run();
        LedgerCommand command;
        try {
            command = LedgerCommand.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the ledger command at index " + index + " is malformed", e);
        }
        if (command.getFormatVersion() != FormatVersion.CURRENT) {
            throw new IllegalStateException("the ledger command at index " + index + " "
                    + LedgerSnapshot.describeUnsupportedVersion(command.getFormatVersion()));
        }
        return apply(index, command);
    }

    public CommandResult apply(long index, LedgerCommand command) {
        long oldIncarnation = getIncarnation();
        long oldCap = shard.settings.getRoamingAllowanceCap();
        stockReader.getLock().beginWrite();
        CommandResult result = shard.dispatcher.apply(index, command);
        stockReader.getLock().endWrite();
        recentTotals.addTotals(shard);
        shard.sessions.drainUnrenewableStores(unrenewableStoreListener);
        shard.sessions.drainUrgentStores(urgentDirectiveListener);
        if (command.hasImportAccounts()) {
            allowanceListener.onAccountsImported();
        }
        if (shard.settings.getRoamingAllowanceCap() != oldCap || getIncarnation() != oldIncarnation) {
            allowanceListener.onAllowancesReplaced();
        }
        return result;
    }

    @Override
    public int getMaxFormatVersion() {
        return FormatVersion.CURRENT;
    }

    /** Returns the version of every command that the shard applies. */
    public int getFormatVersion() {
        return FormatVersion.CURRENT;
    }

    /** Returns 0 in a new chain. Each restore raises it. */
    public long getIncarnation() {
        return shard.restores.getIncarnation();
    }

    public BackupConfiguration getBackupConfiguration() {
        return shard.backup.getConfiguration();
    }

    /** Returns the highest index that a {@code confirm_backup} or an {@code execute_staged} has named. */
    public long getBackedUpIndex() {
        return shard.backup.getBackedUpIndex();
    }

    /** Returns whether a decision or a staged command waits for a {@code confirm_backup}. */
    public boolean needsBackupConfirmation() {
        return shard.intents.hasHeldDecision()
                || !shard.stagedCommands.isEmpty()
                || shard.restores.getReconnections().hasUnconfirmedStore();
    }

    /** Returns the default instance if the shard has made none. */
    public RepositoryChange getLastRepositoryChange() {
        return shard.backup.getRepositoryHistory().getLastChange();
    }

    /** Returns the Raft index of {@link #getLastRepositoryChange}, or 0. */
    public long getLastRepositoryChangeIndex() {
        return shard.backup.getRepositoryHistory().getLedgerIndex();
    }

    /** Returns whether a {@code compare_repository_change} with {@code change} would supersede the shard. */
    public boolean lacksRepositoryChange(RepositoryChange change) {
        return shard.backup.isSupersededBy(change);
    }

    public boolean isBackupStalled() {
        return shard.backup.isStalled();
    }

    public BackupStall getLastBackupStall() {
        return shard.backup.getLastStall();
    }

    /** Returns whether the repository has another branch of the log, so that this state must not be served. */
    public boolean isSuperseded() {
        return shard.backup.isSuperseded();
    }

    /** Returns the store that has shown that this shard, without a repository, runs on old disks, or 0. A restore clears it. */
    public int getRollbackReportingStore() {
        return shard.restores.getRollbackReportingStore();
    }

    /** The same for a shard with a repository. */
    public int getLostReportsStore() {
        return shard.restores.getLostReportsStore();
    }

    public QueryResult query(LedgerQuery query) {
        QueryResult result = LedgerQueries.answerQuery(shard, query);
        return query.hasListCompensations()
                ? new CompensationPages(shard).annotatePage(query.getListCompensations(), result)
                : result;
    }

    /** Returns false if merging {@code report} now would change nothing, so that it needs no Raft command. */
    public boolean changesState(Report report) {
        if (shard.backupCommands.revealsRollback(report)) {
            return true;
        }
        return shard.dispatcher.isCurrent(report)
                && (shard.divergences.hasNewDivergence(report)
                        || (report.hasReset()
                                ? shard.resets.acceptsFragment(report)
                                : shard.reportMerger.changesState(report)));
    }

    /** Returns the session's state, with the directives after {@code afterDirective} until they reach a size. */
    public Reply.Builder createReply(int store, long afterDirective, int maxDirectiveBytes) {
        return new Replies(shard)
                .createReply(shard.sessions.get(store), afterDirective, maxDirectiveBytes)
                .setShard(shardNumber);
    }

    /** Returns whether a reply to {@code store} would list a blocked item, account or gift card. */
    public boolean hasPendingBlock(int store) {
        return shard.sessions.get(store).getDirectives().hasPendingBlock();
    }

    /** Sets the listener for each store that a command leaves partitioned or with a pending block. It runs before the result is returned. */
    public void setUnrenewableStoreListener(IntConsumer listener) {
        unrenewableStoreListener = listener;
    }

    public long getAwaitedDirective(int store) {
        return shard.sessions.get(store).getDirectives().getAwaitedNumber();
    }

    /** Returns the stores that have a new mode, or new directives that are not routine, since the last call. */
    public int[] drainUpdatedStores() {
        return shard.sessions.drainUpdatedStores();
    }

    public @Nullable SessionView getSession(int store) {
        Session session = shard.sessions.find(store);
        return session == null ? null : session.toView();
    }

    /** Returns, by store, the lowest generation of history that the archive may take from its nodes. Omits 0. */
    public Map<Integer, Long> getMinHistoryGenerations() {
        return shard.rebuilds.getMinHistoryGenerations();
    }

    public int getItemCount() {
        return shard.table.getItemCount();
    }

    public int[] getStores() {
        return shard.sessions.getAll().stream().mapToInt(Session::getStore).toArray();
    }

    /** Returns whether a borrow or an adjustment waits, so that the leader should send ticks. */
    public boolean needsTick() {
        return !isSuperseded() && shard.reviews.needsTick();
    }

    /** Returns a live view of the oldest pending actions of each receiver, by id. */
    public Long2ObjectSortedMap<ExternalAction> getPendingActions() {
        return shard.records.actions.getOpenActions().getPendingActions();
    }

    /** Returns the end of the latest {@code Retry-After} of the supplier or else the webhook, also if its action has failed. */
    public long getAddedPendingActionCount() {
        return shard.records.actions.getOpenActions().getAddedPendingCount();
    }

    public long getMaxRetryAtMs(boolean isSupplier) {
        return shard.records.actions.getOpenActions().getMaxRetryAtMs(isSupplier);
    }

    /** Returns whether a {@code load_charges} command with {@code deferredCount} would load any. */
    public boolean canLoadCharges(int deferredCount) {
        return shard.records.actions.getOpenActions().canLoadCharges(deferredCount);
    }

    /** Returns the Raft index of the last command. */
    public long getAppliedIndex() {
        return shard.clock.getLedgerIndex();
    }

    /** Returns null unless {@code ledgerIndex} is that of a recent command. */
    public @Nullable ReplicaTotals findTotals(long ledgerIndex) {
        return recentTotals.findTotals(ledgerIndex);
    }

    public void setAllowanceListener(AllowanceListener listener) {
        allowanceListener = listener;
        shard.accounts.setAllowanceListener(listener);
    }

    /** After each command, {@code listener} gets the stores to which it sent an answer to a borrow, or a recall for one. */
    public void setUrgentDirectiveListener(IntConsumer listener) {
        urgentDirectiveListener = listener;
    }

    /** Lets {@code listener} time the commands, for which this class has no clock. */
    public void setCommandStartListener(Runnable listener) {
        commandStartListener = listener;
    }

    public AllowanceView captureAllowances() {
        return new AllowanceView(shard.table, shard.settings.getRoamingAllowanceCap(), getAppliedIndex());
    }

    /** Returns the reader of the current state, for other threads. */
    public LedgerStockReader getStockReader() {
        return stockReader;
    }

    public LedgerView captureLedger() {
        return new LedgerView(shardNumber, shard);
    }

    /** Returns true while the shard merges a storm. */
    @Override
    public boolean isBusy() {
        return shard.stormDetector.isStorm();
    }

    @Override
    public Snapshot captureSnapshot() {
        return new LedgerSnapshot(shard);
    }

    @Override
    public void restoreSnapshot(InputStream input) throws IOException {
        Shard restored = new Shard(shardNumber, shardCount, recordFile);
        LedgerSnapshot.restore(restored, input);
        replaceShard(restored);
    }

    @Override
    public StateFileVerifier getFileVerifier() {
        return recordFile;
    }

    @Override
    public void reset() throws IOException {
        recordFile.restoreImage(RecordFileImage.getDefaultInstance());
        replaceShard(createInitialShard());
    }

    private Shard createInitialShard() {
        Shard initial = new Shard(shardNumber, shardCount, recordFile);
        for (int store = 1; store <= initialStoreCount; store++) {
            initial.sessions.add(store);
        }
        return initial;
    }

    private void replaceShard(Shard replacement) {
        shard = replacement;
        stockReader.invalidate();
        stockReader = new LedgerStockReader(shard);
        recentTotals.addTotals(shard);
        shard.accounts.setAllowanceListener(allowanceListener);
        allowanceListener.onAllowancesReplaced();
    }
}
