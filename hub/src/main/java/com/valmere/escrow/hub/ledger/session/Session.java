package com.valmere.escrow.hub.ledger.session;

import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Holder;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.SessionImage;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The shard's record of one store. It starts PARTITIONED in epoch 0, and is <em>live</em> in the other two modes. These
 * are all the legal transitions of its mode, and of its retirement:
 *
 * <pre>
 * any                    -> RECOVERY     {@link #beginEpoch}: a complete report, a fence or a rebuild of a higher epoch
 * RECOVERY               -> CONNECTED    {@link #finishRecoveryIfSettled}: no open claim, and the fence is applied
 * RECOVERY or CONNECTED  -> PARTITIONED  {@link #expire}: a timeout, a quota, a restore, a fence or a rebuild
 * any, while retiring    -> PARTITIONED  {@link #expire}: a forced retirement
 * PARTITIONED            -> reclaimable  {@link #allowReclaim}: the reclaim delay; until the next epoch
 *
 * open                   -> retiring     {@link #beginRetirement}
 * retiring or retired    -> retired      {@link #finishRetirement}: each epoch acknowledges the directive again
 * </pre>
 *
 * Commands are validated before they change a session, so any other transition is a bug, and halts the node.
 */
public final class Session implements Holder {
    private final int store;
    private final HolderIndex holderIndex;
    private final DirectiveQueue directives;
    private final SessionMemory memory;
    private final BitSet sharedItems = new BitSet();

    /** The indexes of the items in which the store has a cell. Derived, so not part of a snapshot. */
    private final BitSet cellItems = new BitSet();

    private final BitSet recountItems = new BitSet();
    private final StagedFragments fragments;
    private final ReportCursor cursor;

    private SessionMode mode = SessionMode.SESSION_MODE_PARTITIONED;
    private long epoch;
    private long lastFenceDirective;
    private long partitionedAtMs;
    private long firstConnectedAtMs;
    private boolean hasStockRecords;
    private int firstStaleFoundLimit;
    private boolean isReclaimable;
    private boolean isRetiring;
    private boolean isRetired;
    private boolean hasMissedDirective;
    private boolean awaitsReset;
    private boolean defersCharges;
    private LocalBlockSet localBlocks = LocalBlockSet.EMPTY;
    private int formatVersion;
    private int openClaimCount;
    private int deferredClaimCount;
    private int accountSliceCount;

    /** @param sizeListener gets each change of {@link SessionMemory#getRetainedSizeBytes} */
    Session(int store, HolderIndex holderIndex, DirectiveQueue directives, UndoLog undoLog, LongConsumer sizeListener) {
        this.memory = new SessionMemory(directives, sizeListener);
        this.fragments = new StagedFragments(memory::addRetainedSize);
        this.cursor = new ReportCursor(memory::addRetainedSize, undoLog);
        this.store = store;
        this.holderIndex = holderIndex;
        this.directives = directives;
    }

    @Override
    public int getStore() {
        return store;
    }

    @Override
    public BitSet getSharedItems() {
        return sharedItems;
    }

    @Override
    public void handleSliceChange(long key) {
        if (!isLive()) {
            holderIndex.invalidateKey(key);
        }
    }

    @Override
    public void handleNewItemCell(int itemIndex) {
        cellItems.set(itemIndex);
    }

    @Override
    public boolean mayHaveItemCell(int itemIndex) {
        return cellItems.get(itemIndex);
    }

    public StagedFragments getFragments() {
        return fragments;
    }

    public DirectiveQueue getDirectives() {
        return directives;
    }

    public SessionMode getMode() {
        return mode;
    }

    public long getEpoch() {
        return epoch;
    }

    public boolean isLive() {
        return mode != SessionMode.SESSION_MODE_PARTITIONED;
    }

    public boolean acceptsGrants() {
        return isLive() && !isRetiring;
    }

    public void beginEpoch(long newEpoch) {
        checkTransition(newEpoch > epoch, "begin epoch " + newEpoch);
        changeMode(SessionMode.SESSION_MODE_RECOVERY, false);
        epoch = newEpoch;
    }

    /** Keeps the wall time of the first call. The store can have recorded nothing before it. */
    public void recordConnection(long wallTimeMs) {
        if (firstConnectedAtMs == 0) {
            firstConnectedAtMs = wallTimeMs;
        }
    }

    /** Makes the end of recovery wait for the directives issued so far. */
    public void markFenceDirectives() {
        lastFenceDirective = directives.getLastNumber();
    }

    public void clearMissedDirective() {
        hasMissedDirective = false;
    }

    /** Records a block or a retirement that a partitioned store gets only with the fence of its next epoch. */
    public void missDirectiveIfPartitioned() {
        hasMissedDirective |= !isLive() && !isRetired;
    }

    /** Returns whether the store was retired by force, and has not acknowledged that. */
    public boolean awaitsFinalReport() {
        return isRetired && hasMissedDirective;
    }

    public boolean hasAppliedDirectives() {
        return !hasMissedDirective && directives.getPending().isEmpty();
    }

    public boolean hasAppliedFenceDirectives() {
        return directives.getAppliedNumber() >= lastFenceDirective;
    }

    /** Returns whether the mode changed. */
    boolean finishRecoveryIfSettled() {
        boolean isSettled = openClaimCount == deferredClaimCount && hasAppliedFenceDirectives();
        if (mode != SessionMode.SESSION_MODE_RECOVERY || !isSettled) {
            return false;
        }
        mode = SessionMode.SESSION_MODE_CONNECTED;
        return true;
    }

    /** Call before a new epoch. If the session is still live, the store's cut was too short for it to expire. */
    public void recordUndetectedCut(long nowMs) {
        partitionedAtMs = isLive() ? nowMs : partitionedAtMs;
    }

    public void expire(long nowMs) {
        checkTransition(isLive() || (isRetiring && !isRetired), "expire");
        changeMode(SessionMode.SESSION_MODE_PARTITIONED, isReclaimable);
        partitionedAtMs = nowMs;
        defersCharges = true;
    }

    /** Returns whether the shard was restored, and does not know the store's slices yet. */
    public boolean awaitsReset() {
        return awaitsReset;
    }

    public void setAwaitsReset(boolean value) {
        checkTransition(!value || !isLive(), "await a reset");
        awaitsReset = value;
    }

    /** Returns the format version of the store's last complete report, or 0. */
    public int getFormatVersion() {
        return formatVersion;
    }

    /** Returns whether the store is sent a copy of each of its compensations. */
    public boolean keepsCompensations() {
        return FormatFeature.COMPENSATION_COPIES.isSupportedBy(formatVersion) && !isRetired;
    }

    public boolean keepsBlockVersions() {
        return FormatFeature.BLOCK_VERSIONS.isSupportedBy(formatVersion);
    }

    /** Returns whether {@link #recordStatus} would change nothing. */
    public boolean hasStatusOf(Report report) {
        return formatVersion == report.getFormatVersion()
                && defersCharges == report.getDefersCharges()
                && (!report.hasLocalBlocks() || report.getLocalBlocks().getHash() == localBlocks.hash());
    }

    /** Records what the complete {@code report} says about its sender. */
    public void recordStatus(Report report, int itemCount) {
        formatVersion = report.getFormatVersion();
        defersCharges = report.getDefersCharges();
        if (report.hasLocalBlocks()) {
            localBlocks = LocalBlockSet.decodeBlocks(report.getLocalBlocks(), itemCount);
        }
    }

    public LocalBlockSet getLocalBlocks() {
        return localBlocks;
    }

    public long getPartitionedAtMs() {
        return partitionedAtMs;
    }

    public boolean isReclaimable() {
        return isReclaimable;
    }

    public void allowReclaim() {
        checkTransition(!isLive(), "become reclaimable");
        changeMode(mode, true);
    }

    private void changeMode(SessionMode newMode, boolean becomesReclaimable) {
        holderIndex.setSessionIncluded(this, false);
        mode = newMode;
        isReclaimable = becomesReclaimable;
        holderIndex.setSessionIncluded(this, true);
    }

    public boolean isRetiring() {
        return isRetiring;
    }

    void beginRetirement() {
        checkTransition(!isRetiring, "begin a second retirement");
        isRetiring = true;
    }

    public boolean isRetired() {
        return isRetired;
    }

    public void finishRetirement() {
        checkTransition(isRetiring, "finish a retirement that has not begun");
        isRetired = true;
    }

    private void checkTransition(boolean isLegal, String transition) {
        if (!isLegal) {
            throw new IllegalStateException("the session of store " + store + " is " + mode + " in epoch " + epoch
                    + ", and cannot " + transition);
        }
    }

    public boolean hasOpenClaims() {
        return openClaimCount > 0;
    }

    public void addOpenClaims(int count) {
        checkTransition(openClaimCount + count >= 0, "close a claim that is not open");
        openClaimCount += count;
    }

    /** Counts open claims that do not keep the session in recovery. Derived from the claims, so not part of the image. */
    public void addDeferredClaims(int count) {
        deferredClaimCount += count;
    }

    /** Returns the number of accounts of which the store holds a slice. */
    public int getAccountSliceCount() {
        return accountSliceCount;
    }

    /** Returns whether the store has been sent its stock records and found limits. */
    public boolean hasStockRecords() {
        return hasStockRecords;
    }

    public void setHasStockRecords(boolean value) {
        hasStockRecords = value;
        firstStaleFoundLimit = 0;
    }

    /** Records that the store may lack the found limits of the items from {@code firstIndex} on. */
    public void markFoundLimitsStale(int firstIndex) {
        firstStaleFoundLimit = Math.min(firstStaleFoundLimit, firstIndex);
    }

    public int takeFirstStaleFoundLimit() {
        int firstIndex = firstStaleFoundLimit;
        firstStaleFoundLimit = Integer.MAX_VALUE;
        return firstIndex;
    }

    /** Returns the indexes of the items whose stock record at this store is known to be wrong. */
    public BitSet getRecountItems() {
        return recountItems;
    }

    public boolean holdsSlice(Escrow escrow) {
        return escrow.getHeld(this) > 0 || escrow.getStandby(this) != 0;
    }

    /** Changes the store's slice by {@code quantity}, and its standby part by {@code standbyQuantity}. */
    public void changeSlice(Escrow escrow, long quantity, long standbyQuantity) {
        long oldStandby = escrow.getStandby(this);
        if (oldStandby == 0 && standbyQuantity == 0) {
            addHeld(escrow, quantity);
            return;
        }
        // The shard may have dropped the slice that the store reports on, and then no promotion is in flight.
        boolean isDropped = isRetired || escrow.getHeld(this) + quantity < 0;
        addHeld(escrow, quantity);
        long minStandby = isDropped ? 0 : -Quantities.LIMIT;
        escrow.setStandby(this, Math.clamp(oldStandby + standbyQuantity, minStandby, escrow.getHeld(this)));
    }

    /** A release never takes the slice below 0. */
    private void addHeld(Escrow escrow, long quantity) {
        long oldHeld = escrow.getHeld(this);
        long held = Math.max(0, Quantities.add(oldHeld, quantity));
        if (held == oldHeld) {
            return;
        }
        escrow.setHeld(this, held);
        if (escrow.isAccount()) {
            accountSliceCount += Long.signum(held) - Long.signum(oldHeld);
        }
    }

    public SessionMemory getMemory() {
        return memory;
    }

    public ReportCursor getReportCursor() {
        return cursor;
    }

    public long getMergedPosition() {
        return cursor.getMergedPosition();
    }

    /** Returns where the next report must start. */
    public long getCursor() {
        return cursor.getPosition();
    }

    /** Moves the merged position to the cursor, and returns the reports in between, which the caller merges. */
    public List<Report> takeStagedReports() {
        memory.releaseReservation();
        return cursor.takeStagedReports();
    }

    public SessionView toView() {
        return SessionView.newBuilder()
                .setStore(store)
                .setMode(mode)
                .setEpoch(epoch)
                .setMergedPosition(getMergedPosition())
                .setCursor(getCursor())
                .setAppliedDirective(directives.getAppliedNumber())
                .setLastDirective(directives.getLastNumber())
                .setIsReclaimable(isReclaimable)
                .setIsRetiring(isRetiring)
                .setIsRetired(isRetired)
                .setAwaitsReset(awaitsReset)
                .setDefersCharges(defersCharges)
                .setOpenClaimCount(openClaimCount)
                .setFirstConnectedAtMs(firstConnectedAtMs)
                .setStagedEntryCount(cursor.getStagedEntryCount())
                .setMemoryUsageBytes(Math.max(memory.getUsageBytes(), directives.getSizeBytes()))
                .build();
    }

    SessionImage toImage() {
        SessionImage.Builder image = SessionImage.newBuilder();
        cursor.saveTo(image);
        memory.saveTo(image);

        return image.setView(toView().toBuilder().setMemoryUsageBytes(memory.getUsageBytes()))
                .setLastFenceDirective(lastFenceDirective)
                .setPartitionedAtMs(partitionedAtMs)
                .setHasMissedDirective(hasMissedDirective)
                .setHasStockRecords(hasStockRecords)
                .setStoreFormatVersion(formatVersion)
                .setLocalBlockHash(localBlocks.hash())
                .setLocallyBlockedItems(UnsafeByteOperations.unsafeWrap(
                        localBlocks.itemIndexes().toByteArray()))
                .setFirstStaleFoundLimit(firstStaleFoundLimit)
                .setRecountItems(UnsafeByteOperations.unsafeWrap(recountItems.toByteArray()))
                .setAccountSliceCount(accountSliceCount)
                .setSharedItems(UnsafeByteOperations.unsafeWrap(sharedItems.toByteArray()))
                .addAllStagedFragments(fragments.getReports())
                .addAllPendingDirectives(directives.getPending())
                .build();
    }

    void restore(SessionImage image) {
        SessionView view = image.getView();
        changeMode(view.getMode(), view.getIsReclaimable());
        epoch = view.getEpoch();
        isRetiring = view.getIsRetiring();
        isRetired = view.getIsRetired();
        openClaimCount = view.getOpenClaimCount();
        firstConnectedAtMs = view.getFirstConnectedAtMs();
        lastFenceDirective = image.getLastFenceDirective();
        partitionedAtMs = image.getPartitionedAtMs();
        hasMissedDirective = image.getHasMissedDirective();
        awaitsReset = view.getAwaitsReset();
        defersCharges = view.getDefersCharges();
        formatVersion = image.getStoreFormatVersion();
        localBlocks = new LocalBlockSet(
                image.getLocalBlockHash(),
                BitSet.valueOf(image.getLocallyBlockedItems().asReadOnlyByteBuffer()));
        accountSliceCount = image.getAccountSliceCount();
        sharedItems.or(BitSet.valueOf(image.getSharedItems().asReadOnlyByteBuffer()));
        hasStockRecords = image.getHasStockRecords();
        firstStaleFoundLimit = image.getFirstStaleFoundLimit();
        recountItems.or(BitSet.valueOf(image.getRecountItems().asReadOnlyByteBuffer()));
        fragments.setReports(image.getStagedFragmentsList());
        cursor.restoreFrom(image);
        memory.restoreFrom(image);
        directives.restore(view.getAppliedDirective(), image.getPendingDirectivesList());
    }
}
