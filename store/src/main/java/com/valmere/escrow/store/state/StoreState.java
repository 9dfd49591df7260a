package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.Divergence;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.log.LogFiles;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.GiftCardSeed;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.LogSnapshot;
import com.valmere.escrow.store.wire.Outcome;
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
    private final EventLog log;
    private final Effects effects;
    private final EffectApplier effectApplier;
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

    /** The wall time of the command that is being applied. */
    private long wallTimeMs;

    /** The {@code term_start_ms} of that command. */
    private long termStartMs;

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
        this.localItemBlocks = new LocalItemBlocks(snapshot.getLocallyBlockedKeysList());
        this.blockedBalances = new BlockedBalances(snapshot.getBlockedBalanceKeysList());
        this.log = log;
        this.effects = new Effects(sessions.size());
        this.effectApplier = new EffectApplier(slices, stockRecords, log);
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
            state.stockRecords.readFrom(input, state.supports(FormatFeature.COUNT_DIFFERENCES));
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

    /** A store that has records accepts only a restart point that is meant for it, and that loses none of them. */
    public boolean acceptsRestartPoint(RestartPoint offered) {
        return sessions.stream().allMatch(session -> offered.getEpoch() > session.getEpoch())
                && (!hasConnected()
                        || (isLogFinal()
                                && offered.getTarget() == RestartPoint.Target.TARGET_RUNNING_STORE
                                && isCoveredBy(offered)));
    }

    /** The history of another branch may end at the same position as this log. */
    private boolean isCoveredBy(RestartPoint offered) {
        boolean isArchived = offered.getArchivedPosition() == log.getPosition();
        return isUpgraded()
                ? (isArchived && divergence.getLastPosition() == 0) || log.isSalvagedBy(offered)
                : isArchived;
    }

    /** Returns the pending intents that a restart keeps. Those of an old copy are in doubt, so the salvage accepts them. */
    public List<PendingIntent> listRetainedIntents() {
        return isAtLeast(FormatVersion.V3) && divergence.getLastPosition() == 0
                ? List.copyOf(intents.getIntents())
                : List.of();
    }

    /** Returns a state without slices or items that continues at {@code newRestartPoint}. It takes over the log. */
    StoreState restartFrom(RestartPoint newRestartPoint) {
        boolean isSoleBranch = isAtLeast(FormatVersion.V3)
                && log.hasSalvageStatement(newRestartPoint, RestartPoints::formatSoleBranchId);
        boolean hasOtherBranch = divergence.getLastPosition() > 0
                || (newRestartPoint.getArchivedPosition() != log.getPosition() && !isSoleBranch);
        boolean hasAllReversals = !hasOtherBranch
                || (isAtLeast(FormatVersion.V3)
                        && divergence.getLastPosition() == 0
                        && log.hasSalvageStatement(newRestartPoint, RestartPoints::formatNoForeignReversalId));
        List<PendingIntent> allSalvagedIntents = new ArrayList<>(salvagedIntents);
        if (isAtLeast(FormatVersion.V3)
                && divergence.getLastPosition() > 0
                && log.hasSalvageStatement(newRestartPoint, RestartPoints::formatAcceptedDoubtsId)) {
            allSalvagedIntents.addAll(intents.getIntents());
        }
        if (isAtLeast(FormatVersion.V3)) {
            log.addForkedIdentities(newRestartPoint);
        }
        log.restartLog(newRestartPoint, retentionTimeMs, isUpgraded(), !hasAllReversals);
        if (isAtLeast(FormatVersion.V3)) {
            newRestartPoint
                    .getIssueTillsList()
                    .forEach(issue -> log.reserveIdentity(new Identity(issue.getTill(), issue.getMaxSequence())));
        }
        StoreSnapshot.Builder retained = StoreSnapshot.newBuilder()
                .setFormatVersion(formatVersion)
                .setGiftCardSeed(giftCardSeed)
                .setAdjustmentStampMs(adjustmentStampMs)
                .setRestartPoint(newRestartPoint.toBuilder()
                        .clearTills()
                        .clearPendingDeliveryLines()
                        .clearResolutionRanges()
                        .clearOpenOrders()
                        .clearLocallyBlockedKeys())
                .addAllLocallyBlockedKeys(newRestartPoint.getLocallyBlockedKeysList())
                .addAllOpenOrders(newRestartPoint.getOpenOrdersList())
                .addAllIntents(listRetainedIntents())
                .addAllBlockedBalanceKeys(blockedBalances.listKeys())
                .addAllSalvagedIntents(allSalvagedIntents)
                .addAllPendingDeliveryLines(
                        isSoleBranch && !hasOtherBranch && hasConnected()
                                ? pendingDeliveries.getLines()
                                : listLinesAfterRestart(newRestartPoint));
        StoreState restarted = createEmpty(retained, sessions.size(), log);
        restarted.sessions.forEach(session -> session.restartSession(newRestartPoint));
        restarted.retentionTimeMs = retentionTimeMs;
        restarted.isRestarting = true;
        return restarted;
    }

    /** A restart point lacks the lines of deliveries that release 0.2.0 has pruned. */
    private List<PendingDeliveryLine> listLinesAfterRestart(RestartPoint newRestartPoint) {
        return isAtLeast(FormatVersion.V3)
                ? pendingDeliveries.mergeLines(newRestartPoint)
                : newRestartPoint.getPendingDeliveryLinesList();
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

    CreditLimit getCreditLimit() {
        return creditLimit;
    }

    /** Logs an event, and applies its effects to the slices and the stock records. */
    LogRecord appendRecord(LogRecord.Builder builder) {
        if (!builder.hasOutcome()) {
            builder.setRecordedAtMs(wallTimeMs);
        }
        LogRecord record = log.appendRecord(builder, retentionTimeMs);
        effects.forEachSum(
                record,
                Effects.hasStockEffects(record.getOutcome())
                        ? effectApplier::applySliceEffect
                        : effectApplier::applySliceAndStockEffect);
        return record;
    }

    /** Logs {@code outcome} as part of {@code record}, and applies it. */
    LogRecord appendOutcome(LogRecord.Builder record, Outcome.Builder outcome) {
        if (Effects.hasStockEffects(outcome) && !outcome.hasRefusal()) {
            Movements.applyOutcome(stockRecords, openOrders, log.getPosition() + 1, outcome);
        }
        LogRecord appended = appendRecord(record.setOutcome(outcome));
        if (outcome.getRequest().getIsOrder() || outcome.getVoidedSale().getIsOrder()) {
            RequestCodec.decodeAccepted(appended).ifPresent(openOrders::applyOperation);
        }
        return appended;
    }

    /** Logs an operation of the store's own as accepted. */
    void appendOperation(TillRequest request) {
        appendOutcome(LogRecord.newBuilder(), createOutcome(RequestCodec.encodeRequest(request)));
    }

    /** Logs the intent of the request of {@code outcome}, which is recorded when the shard has decided it. */
    void appendIntent(Outcome outcome) {
        long key = Evaluation.getIntentKey(outcome.getRequest());
        long position = log.getPosition() + 1;
        EncodedRequest request = outcome.getRequest();
        Intent.Builder intent = Intent.newBuilder()
                .setPosition(position)
                .setEpoch(getSessionOfKey(key).getEpoch())
                .setKey(key)
                .setAmount(request.getGiftCard().getAmount())
                .setIsPreprinted(request.getIsPreprinted());
        if (request.hasGiftCard() && isAtLeast(FormatVersion.V3)) {
            intent.getIssueBuilder().setTill(request.getTill()).setMaxSequence(request.getSequence());
        }
        if (request.hasGiftCard() ? supports(FormatFeature.PREPRINTED_GIFT_CARDS) : isAtLeast(FormatVersion.V3)) {
            intent.setSignupHash(OperationFingerprints.computeRequestHash(RequestCodec.decodeRequest(request)));
        }
        appendRecord(LogRecord.newBuilder().setIntent(intent));
        intents.addIntent(PendingIntent.newBuilder()
                .setPosition(position)
                .setOutcome(outcome)
                .build());
    }

    /** Logs a delivery for each pending line whose item is in the catalog. */
    void bookPendingLines() {
        pendingDeliveries.bookKnownLines(catalog).forEach(this::appendOperation);
    }

    /** Returns the start of an outcome of {@code request} in the command that is being applied. */
    Outcome.Builder createOutcome(EncodedRequest request) {
        return Outcome.newBuilder()
                .setRequest(request)
                .setRecordedAtMs(wallTimeMs)
                .setMode(ModeCodec.encodeMode(getMode()))
                .setFormatVersion(isUpgraded() ? formatVersion : 0);
    }

    /** Gives the {@code outcome} of a count the monotonic time of the command that is being applied, if that has one. */
    void setMonotonicTime(Outcome.Builder outcome) {
        if (termStartMs != 0) {
            outcome.getMonotonicTimeBuilder().setTermStartMs(termStartMs).setTimeMs(retentionTimeMs);
        }
    }

    CountTime getCountTime() {
        return new CountTime(wallTimeMs, termStartMs, retentionTimeMs);
    }

    /** Returns the stamp of a count in the command that is being applied. A slow clock cannot put it before a known adjustment. */
    long getCountStampMs() {
        return Math.max(wallTimeMs, adjustmentStampMs);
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
                appendIntent(intent.getOutcome());
            }
        }
    }

    void releaseChargesIfConnected() {
        if (getMode() == Mode.CONNECTED) {
            releaseCharges();
        }
    }

    void releaseCharges() {
        charges.drainCharges()
                .forEach(charge -> appendRecord(LogRecord.newBuilder().setReleasedCharge(charge)));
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
        wallTimeMs = command.getWallTimeMs();
        termStartMs = command.getTermStartMs();
        retentionTimeMs = Math.max(retentionTimeMs, command.getRetentionTimeMs());
        if (!hasRestatedLines && supports(FormatFeature.RESTATED_PENDING_LINES) && !isSuperseded) {
            pendingDeliveries.getLines().forEach(line -> appendOperation(PendingLines.createRestatement(line)));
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
        if (log.getStartPosition() > oldStartPosition) {
            stockRecords.expireCounts(log.getStartPosition());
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
                .setArchivedPosition(archivedPosition)
                .setIsSuperseded(isSuperseded)
                .setIsRestarting(isRestarting)
                .addAllOpenOrders(openOrders.listOrders())
                .addAllLocallyBlockedKeys(localItemBlocks.listKeys())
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
                isUpgraded()
                        ? stockRecords.captureSnapshot(supports(FormatFeature.COUNT_DIFFERENCES))
                        : SnapshotPart.EMPTY);
        return new CapturedSnapshot(head, sessionEncoders, spendingEncoders, logEncoder, body);
    }
}
