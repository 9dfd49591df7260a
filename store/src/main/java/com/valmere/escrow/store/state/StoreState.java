package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.wire.Divergence;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.log.LogFiles;
import com.valmere.escrow.store.wire.GiftCardSeed;
import com.valmere.escrow.store.wire.LogSnapshot;
import com.valmere.escrow.store.wire.PendingIntent;
import com.valmere.escrow.store.wire.Progress;
import com.valmere.escrow.store.wire.SessionSnapshot;
import com.valmere.escrow.store.wire.SpendingSnapshot;
import com.valmere.escrow.store.wire.StoreCommand;
import com.valmere.escrow.store.wire.StoreSnapshot;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** All of a store's replicated state. Confined to the event loop; only {@link StoreStateMachine} changes it. */
public final class StoreState {
    /** The shards must fit the bit set {@code Outcome.partitioned_shards}. */
    public static final int MAX_SHARD_COUNT = Long.SIZE;

    private final List<Session> sessions;
    private final List<UnreflectedSpending> spending;
    private final Catalog catalog;
    private final Slices slices;
    private final StockRecords stockRecords;
    private final PendingDeliveries pendingDeliveries;
    private final OpenOrders openOrders;
    private final PendingIntents intents;
    private final List<PendingIntent> salvagedIntents;
    private final ChargeQueue charges;
    private final CreditLimit creditLimit;
    private final BlockedBalances blockedBalances;
    private final LocalItemBlocks localItemBlocks;
    private final RecentVoids recentVoids;
    private final EventLog log;
    private final Effects effects;
    private final EventAppender appender;
    private final ImportReplays importReplays = new ImportReplays(this);
    private volatile int formatVersion;
    private long retentionTimeMs;
    private long archivedPosition;
    private final RestartPoint restartPoint;
    private final Set<Identity> voidedIdentities;
    private boolean isSuperseded;
    private boolean isRestarting;
    private Divergence divergence;
    private GiftCardSeed giftCardSeed;
    private long adjustmentStampMs;
    private RestartPoint partialRestartPoint;
    private long expiredStepPosition;

    private StoreState(StoreSnapshot snapshot, Catalog catalog, EventLog log) {
        this.sessions = snapshot.getSessionsList().stream().map(Session::new).toList();
        this.spending = snapshot.getSpendingList().stream()
                .map(UnreflectedSpending::new)
                .toList();
        this.catalog = catalog;
        // Each line of a sale updates these columns.
        List<ItemColumn> saleColumns = ItemColumn.createInterleavedColumns(4);
        this.slices = new Slices(saleColumns.getFirst());
        this.stockRecords = new StockRecords(saleColumns.get(1), saleColumns.get(2), saleColumns.get(3));
        this.pendingDeliveries = new PendingDeliveries(snapshot.getPendingDeliveryLinesList());
        this.openOrders = new OpenOrders(snapshot.getOpenOrdersList());
        this.intents = new PendingIntents(snapshot.getIntentsList());
        this.salvagedIntents = new ArrayList<>(snapshot.getSalvagedIntentsList());
        this.charges = new ChargeQueue(snapshot.getQueuedChargesList());
        this.creditLimit = new CreditLimit(snapshot.getOversizedCreditTotal());
        this.localItemBlocks = new LocalItemBlocks(snapshot.getLocallyBlockedKeysList(), snapshot.getSessionsCount());
        this.blockedBalances = new BlockedBalances(snapshot.getBlockedBalanceKeysList());
        this.recentVoids = new RecentVoids(snapshot.getRecentVoidsList());
        this.log = log;
        this.effects = new Effects(sessions.size());
        this.formatVersion = snapshot.getFormatVersion();
        this.retentionTimeMs = snapshot.getRetentionTimeMs();
        this.archivedPosition = snapshot.getArchivedPosition();
        this.restartPoint = snapshot.getRestartPoint();
        this.voidedIdentities = restartPoint.getVoidedIdentitiesList().stream()
                .map(voided -> new Identity(voided.getTill(), voided.getSequence()))
                .collect(Collectors.toSet());
        this.isSuperseded = snapshot.getIsSuperseded();
        this.isRestarting = snapshot.getIsRestarting();
        this.divergence = snapshot.getDivergence();
        this.giftCardSeed = snapshot.getGiftCardSeed();
        this.adjustmentStampMs = snapshot.getAdjustmentStampMs();
        this.partialRestartPoint = snapshot.getPartialRestartPoint();
        this.expiredStepPosition = snapshot.getExpiredStepPosition();
        this.appender = new EventAppender(this, log, new EffectApplier(slices, stockRecords, log));
    }

    static StoreState createEmpty(int shardCount, LogFiles files) throws IOException {
        return createEmpty(
                StoreSnapshot.newBuilder(), shardCount, new EventLog(files, LogSnapshot.getDefaultInstance()));
    }

    private static StoreState createEmpty(StoreSnapshot.Builder snapshot, int shardCount, EventLog log) {
        for (int shard = 1; shard <= shardCount; shard++) {
            snapshot.addSessions(SessionSnapshot.getDefaultInstance())
                    .addSpending(SpendingSnapshot.getDefaultInstance());
        }
        return new StoreState(snapshot.build(), new Catalog(shardCount), log);
    }

    static StoreState readFrom(InputStream stream, int shardCount, LogFiles files) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(stream);
        StoreSnapshot snapshot = input.readMessage(StoreSnapshot.parser(), ExtensionRegistryLite.getEmptyRegistry());
        if (snapshot.getFormatVersion() > FormatVersion.CURRENT || snapshot.getSessionsCount() != shardCount) {
            throw new IllegalStateException("expected a snapshot of at most version " + FormatVersion.CURRENT + " with "
                    + shardCount + " shards, got version " + snapshot.getFormatVersion() + " with "
                    + snapshot.getSessionsCount());
        }
        StoreState state =
                new StoreState(snapshot, Catalog.readFrom(input, shardCount), new EventLog(files, snapshot.getLog()));
        state.slices.readFrom(input, state.isUpgraded());
        if (state.isUpgraded()) {
            state.stockRecords.readFrom(input, state.getFormatVersion());
        }
        return state;
    }

    /** Returns the highest {@link FormatVersion} of the applied commands. Thread-safe. */
    public int getFormatVersion() {
        return formatVersion;
    }

    /** Returns whether a command of version 2 was applied. Until then, every effect is that of version 1. Thread-safe. */
    public boolean isUpgraded() {
        return formatVersion > FormatVersion.V1;
    }

    /** Returns whether commands have the effects that {@code version} introduced. Thread-safe. */
    public boolean isAtLeast(int version) {
        return formatVersion >= version;
    }

    /** Thread-safe. */
    public boolean supports(FormatFeature feature) {
        return feature.isSupportedBy(formatVersion);
    }

    public int getShardCount() {
        return sessions.size();
    }

    public int getShard(long key) {
        return Keys.getShard(key, sessions.size());
    }

    public Session getSession(int shard) {
        return sessions.get(shard - 1);
    }

    List<Session> getSessions() {
        return sessions;
    }

    public Session getSessionOfKey(long key) {
        return getSession(getShard(key));
    }

    public boolean isBlocked(long itemKey) {
        return getSessionOfKey(itemKey).blockedItems.containsKey(itemKey) || localItemBlocks.containsKey(itemKey);
    }

    public UnreflectedSpending getSpending(int shard) {
        return spending.get(shard - 1);
    }

    /** Returns the worst mode of the sessions. */
    public Mode getMode() {
        Mode worst = Mode.CONNECTED;
        for (Session session : sessions) {
            if (session.getMode().compareTo(worst) > 0) {
                worst = session.getMode();
            }
        }
        return worst;
    }

    /** Returns whether any shard has retired the store. */
    boolean isRetired() {
        for (Session session : sessions) {
            if (session.isRetired()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a bounded operation may spend standby parts, if necessary after a suspension of their sessions. */
    public boolean maySpendWholeSlices() {
        return getMode() == Mode.PARTITIONED && isAtLeast(FormatVersion.V3);
    }

    /** Returns the latest position at which a session that is now partitioned became so, or 0 if none is. */
    public long getPartitionPosition() {
        return sessions.stream()
                .filter(session -> !session.isLive())
                .mapToLong(Session::getPartitionPosition)
                .reduce(0, Math::max);
    }

    /** Returns the points that the store can redeem while it is cut off from the account's shard. */
    public long getPartitionedPoints(long accountKey, long allowance, long allowanceIndex) {
        long remaining = getSpending(getShard(accountKey)).getRemainingAllowance(accountKey, allowance, allowanceIndex);
        return Math.max(slices.getSlice(accountKey), remaining);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public Slices getSlices() {
        return slices;
    }

    public StockRecords getStockRecords() {
        return stockRecords;
    }

    public PendingDeliveries getPendingDeliveries() {
        return pendingDeliveries;
    }

    public OpenOrders getOpenOrders() {
        return openOrders;
    }

    RecentVoids getRecentVoids() {
        return recentVoids;
    }

    public LocalItemBlocks getLocalItemBlocks() {
        return localItemBlocks;
    }

    public BlockedBalances getBlockedBalances() {
        return blockedBalances;
    }

    public PendingIntents getIntents() {
        return intents;
    }

    /** Returns the intents that a salvage has counted as accepted. They have no outcome, and expire with their events. */
    public List<PendingIntent> listSalvagedIntents() {
        return List.copyOf(salvagedIntents);
    }

    public ChargeQueue getCharges() {
        return charges;
    }

    public EventLog getLog() {
        return log;
    }

    public Effects getEffects() {
        return effects;
    }

    public long getRetentionTimeMs() {
        return retentionTimeMs;
    }

    /** Returns a lower bound of the position that two hubs have archived. */
    public long getArchivedPosition() {
        return archivedPosition;
    }

    /** Returns where this store restarted after it lost its disks, or the default instance. */
    public RestartPoint getRestartPoint() {
        return restartPoint;
    }

    /** Returns null if there is no seed, or if it precedes revocation number {@code revocationCount}, so that a thief may have it. */
    public @Nullable GiftCardSeed findGiftCardSeed(int revocationCount) {
        return giftCardSeed.getValue().isEmpty() || giftCardSeed.getRevocationCount() < revocationCount
                ? null
                : giftCardSeed;
    }

    boolean isVoidedByRestartPoint(Identity identity) {
        return isUpgraded() && voidedIdentities.contains(identity);
    }

    /**
     * Returns whether a shard has ever accepted this store's position. Until then the store may be the empty successor
     * of a lost one, so it records nothing.
     */
    public boolean hasConnected() {
        for (Session session : sessions) {
            if (session.getEpoch() > restartPoint.getEpoch()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the hubs have a later state of this store, so that nothing it records could be merged. */
    public boolean isSuperseded() {
        return isSuperseded;
    }

    /** Returns the positions at which a shard may have other events than this old copy, or an empty range. */
    public Divergence getDivergence() {
        return divergence;
    }

    /**
     * Returns whether the store has adopted a restart point, and may still lack items and slices, so that a refusal
     * would be wrong.
     */
    public boolean isRestarting() {
        return isRestarting;
    }

    /** Returns whether the store is superseded and partitioned from every shard, so that its log is complete. */
    public boolean isLogFinal() {
        return isSuperseded && sessions.stream().noneMatch(Session::isLive);
    }

    /** Returns the state after a restart, which has {@code retained}, and this state's version, seed, times and log. */
    StoreState createSuccessor(StoreSnapshot.Builder retained, RestartPoint newRestartPoint) {
        retained.setFormatVersion(formatVersion).setGiftCardSeed(giftCardSeed).setAdjustmentStampMs(adjustmentStampMs);
        StoreState restarted = createEmpty(retained, sessions.size(), log);
        restarted.sessions.forEach(session -> session.restartSession(newRestartPoint));
        restarted.retentionTimeMs = retentionTimeMs;
        restarted.isRestarting = true;
        return restarted;
    }

    /** @param foreignCursor the cursor of a shard whose events are not this store's, or 0 */
    void markSuperseded(long foreignCursor) {
        isSuperseded = true;
        long afterPosition = divergence.getLastPosition() > 0
                ? divergence.getAfterPosition()
                : sessions.stream().mapToLong(Session::getMergedPosition).min().orElseThrow();
        long lastPosition = Math.min(foreignCursor, log.getPosition());
        if (lastPosition > Math.max(afterPosition, divergence.getLastPosition())) {
            divergence = Divergence.newBuilder()
                    .setAfterPosition(afterPosition)
                    .setLastPosition(lastPosition)
                    .build();
        }
    }

    RestartPoint getPartialRestartPoint() {
        return partialRestartPoint;
    }

    void setPartialRestartPoint(RestartPoint newPartialRestartPoint) {
        partialRestartPoint = newPartialRestartPoint;
    }

    /** Returns a {@code Progress.expired_step_position} that halves the retained positions, or 0 if none is due. It differs between the nodes. */
    public long findStepPositionToExpire() {
        long expiredPosition =
                Math.max(Math.max(expiredStepPosition, log.getStartPosition()), restartPoint.getPosition());
        return supports(FormatFeature.STEP_MEMORY_LIMIT)
                        && stockRecords.exceedsMemoryLimit()
                        && expiredPosition < log.getPosition()
                ? Math.ceilDiv(expiredPosition + log.getPosition(), 2)
                : 0;
    }

    /** Returns what the last request that this node has applied has added to the leader's wall time to get the hubs'. */
    public long getClockCorrectionMs() {
        return appender.getLastClockCorrectionMs();
    }

    EventAppender getAppender() {
        return appender;
    }

    long getAdjustmentStampMs() {
        return adjustmentStampMs;
    }

    CreditLimit getCreditLimit() {
        return creditLimit;
    }

    void advanceAdjustmentStamp(long stampMs) {
        adjustmentStampMs = Math.max(adjustmentStampMs, stampMs);
    }

    void clearArchivedPosition() {
        archivedPosition = 0;
    }

    void finishRestartIfConnected() {
        if (!isRestarting || getMode() != Mode.CONNECTED) {
            return;
        }
        isRestarting = false;
        // A connected store has applied every earlier decision, so no shard has decided these intents.
        for (PendingIntent intent : List.copyOf(intents.getIntents())) {
            if (intent.getPosition() < restartPoint.getPosition()) {
                intents.removeIntent(intent.getPosition());
                appender.appendIntent(intent.getOutcome());
            }
        }
    }

    public ImportReplays getImportReplays() {
        return importReplays;
    }

    void beginCommand(StoreCommand command) {
        boolean hasRestatedLines = supports(FormatFeature.RESTATED_PENDING_LINES);
        if (command.getFormatVersion() > formatVersion) {
            formatVersion = command.getFormatVersion();
        }
        if (command.hasGiftCardSeed()
                && findGiftCardSeed(command.getGiftCardSeed().getRevocationCount()) == null) {
            giftCardSeed = command.getGiftCardSeed();
        }
        appender.beginCommand(command);
        retentionTimeMs = Math.max(retentionTimeMs, command.getRetentionTimeMs());
        importReplays.removeIdleReplays(retentionTimeMs);
        if (!hasRestatedLines && supports(FormatFeature.RESTATED_PENDING_LINES) && !isSuperseded) {
            pendingDeliveries
                    .getLines()
                    .forEach(line -> appender.appendOperation(PendingLines.createRestatement(line)));
        }
    }

    void applyProgress(Progress progress) {
        long oldDeletablePosition = getDeletablePosition();
        archivedPosition = Math.max(archivedPosition, progress.getArchivedPosition());
        for (int i = 0; i < sessions.size(); i++) {
            sessions.get(i).advanceMergedPosition(progress.getMergedPositions(i));
            if (isAtLeast(FormatVersion.V3)) {
                spending.get(i)
                        .markMergedSeparately(
                                progress.getMergedPositions(i),
                                progress.getLedgerIndexes(i),
                                progress.getAllowanceIndexes(i));
            } else {
                spending.get(i).markMerged(progress.getMergedPositions(i), progress.getLedgerIndexes(i));
            }
            spending.get(i).forgetReflected(progress.getAllowanceIndexes(i));
        }
        if (isAtLeast(FormatVersion.V3)) {
            // A backup of the hubs from just before this acknowledgement lacks these segments, however old they are.
            log.restartRetention(retentionTimeMs, oldDeletablePosition, getDeletablePosition());
        }
        long oldStartPosition = log.getStartPosition();
        log.expireSegments(retentionTimeMs, getDeletablePosition());
        if (log.getStartPosition() > Math.max(oldStartPosition, expiredStepPosition)) {
            stockRecords.expireCounts(log.getStartPosition());
        }
        if (progress.getExpiredStepPosition() > Math.max(log.getStartPosition(), expiredStepPosition)) {
            expiredStepPosition = progress.getExpiredStepPosition();
            stockRecords.expireCounts(expiredStepPosition);
        }
        if (log.getStartPosition() > oldStartPosition) {
            sessions.forEach(session -> session.getCompensationLog().expireCopies(log.getStartPosition()));
        }
        salvagedIntents.removeIf(intent -> intent.getPosition() <= log.getStartPosition());
    }

    /** The hubs' positions do not cover an old copy's own events. */
    private long getDeletablePosition() {
        return divergence.getLastPosition() > 0
                ? 0
                : sessions.stream().mapToLong(Session::getMergedPosition).reduce(archivedPosition, Math::min);
    }

    /** Only clones arrays. Encoding runs too rarely to be compiled, so it is left to the snapshot's thread. */
    Snapshot captureSnapshot() {
        StoreSnapshot.Builder head = StoreSnapshot.newBuilder();
        if (restartPoint.getEpoch() > 0) {
            head.setRestartPoint(restartPoint);
        }
        if (partialRestartPoint.getEpoch() > 0) {
            head.setPartialRestartPoint(partialRestartPoint);
        }
        if (divergence.getLastPosition() > 0) {
            head.setDivergence(divergence);
        }
        if (!giftCardSeed.getValue().isEmpty()) {
            head.setGiftCardSeed(giftCardSeed);
        }
        head.setFormatVersion(formatVersion)
                .addAllPendingDeliveryLines(pendingDeliveries.getLines())
                .setRetentionTimeMs(retentionTimeMs)
                .setAdjustmentStampMs(adjustmentStampMs)
                .setExpiredStepPosition(expiredStepPosition)
                .setArchivedPosition(archivedPosition)
                .setIsSuperseded(isSuperseded)
                .setIsRestarting(isRestarting)
                .addAllOpenOrders(openOrders.listOrders())
                .addAllLocallyBlockedKeys(localItemBlocks.listKeys())
                .addAllRecentVoids(recentVoids.listVoids())
                .addAllIntents(intents.getIntents())
                .addAllBlockedBalanceKeys(blockedBalances.listKeys())
                .addAllSalvagedIntents(salvagedIntents)
                .addAllQueuedCharges(charges.getCharges())
                .setOversizedCreditTotal(creditLimit.getOversizedTotal());
        List<Supplier<SessionSnapshot>> sessionEncoders =
                sessions.stream().map(Session::captureSnapshot).toList();
        List<Supplier<SpendingSnapshot>> spendingEncoders =
                spending.stream().map(UnreflectedSpending::captureSnapshot).toList();
        Supplier<LogSnapshot> logEncoder = log.captureSnapshot();
        SnapshotPart body = SnapshotPart.concatenateParts(
                catalog.captureSnapshot(),
                slices.captureSnapshot(isUpgraded()),
                isUpgraded() ? stockRecords.captureSnapshot(formatVersion) : SnapshotPart.EMPTY);
        return new CapturedSnapshot(head, sessionEncoders, spendingEncoders, logEncoder, body);
    }
}
