package com.valmere.escrow.hub.ledger;

import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Holder;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.SessionImage;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The shard's record of one store. Its legal transitions are:
 *
 * <pre>
 * any                    -> RECOVERY     {@link #beginEpoch}: the first complete report of a higher epoch
 * RECOVERY               -> CONNECTED    {@link #finishRecoveryIfSettled}
 * RECOVERY or CONNECTED  -> PARTITIONED  {@link #expire}: the leader's session timeout
 * </pre>
 *
 * A session starts PARTITIONED in epoch 0. It is <em>live</em> in the other two modes.
 */
final class Session implements Holder {
    private final int store;
    private final DirectiveQueue directives;
    private final BitSet sharedItems = new BitSet();
    private final List<Report> stagedReports = new ArrayList<>();

    private SessionMode mode = SessionMode.SESSION_MODE_PARTITIONED;
    private long epoch;
    private long mergedPosition;
    private int cursorFingerprint;
    private long lastFenceDirective;
    private long partitionedAtMs;
    private long firstConnectedAtMs;
    private boolean isReclaimable;
    private boolean isRetiring;
    private boolean isRetired;
    private boolean hasMissedDirective;
    private int openClaimCount;
    private int accountSliceCount;
    private long chargedSizeBytes;
    private long reservedSizeBytes;

    Session(int store, DirectiveQueue directives) {
        this.store = store;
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

    DirectiveQueue getDirectives() {
        return directives;
    }

    SessionMode getMode() {
        return mode;
    }

    long getEpoch() {
        return epoch;
    }

    boolean isLive() {
        return mode != SessionMode.SESSION_MODE_PARTITIONED;
    }

    boolean acceptsGrants() {
        return isLive() && !isRetiring;
    }

    void beginEpoch(long newEpoch) {
        mode = SessionMode.SESSION_MODE_RECOVERY;
        epoch = newEpoch;
        isReclaimable = false;
    }

    /** Keeps the wall time of the first call. The store can have recorded nothing before it. */
    void recordConnection(long wallTimeMs) {
        if (firstConnectedAtMs == 0) {
            firstConnectedAtMs = wallTimeMs;
        }
    }

    /** Makes the end of recovery wait for the directives issued so far. */
    void markFenceDirectives() {
        lastFenceDirective = directives.getLastNumber();
        hasMissedDirective = false;
    }

    /** Records a block or a retirement that a partitioned store gets only with the fence of its next epoch. */
    void missDirectiveIfPartitioned() {
        hasMissedDirective |= !isLive() && !isRetired;
    }

    boolean hasAppliedDirectives() {
        return !hasMissedDirective && directives.getPending().isEmpty();
    }

    /** Returns whether the mode changed. */
    boolean finishRecoveryIfSettled() {
        boolean isSettled = openClaimCount == 0 && directives.getAppliedNumber() >= lastFenceDirective;
        if (mode != SessionMode.SESSION_MODE_RECOVERY || !isSettled) {
            return false;
        }
        mode = SessionMode.SESSION_MODE_CONNECTED;
        return true;
    }

    void expire(long nowMs) {
        mode = SessionMode.SESSION_MODE_PARTITIONED;
        partitionedAtMs = nowMs;
    }

    long getPartitionedAtMs() {
        return partitionedAtMs;
    }

    boolean isReclaimable() {
        return isReclaimable;
    }

    void allowReclaim() {
        isReclaimable = true;
    }

    boolean isRetiring() {
        return isRetiring;
    }

    void beginRetirement() {
        isRetiring = true;
    }

    boolean isRetired() {
        return isRetired;
    }

    void finishRetirement() {
        isRetired = true;
    }

    boolean hasOpenClaims() {
        return openClaimCount > 0;
    }

    void addOpenClaims(int count) {
        openClaimCount += count;
    }

    /** Returns the number of accounts of which the store holds a slice. */
    int getAccountSliceCount() {
        return accountSliceCount;
    }

    /** Changes the store's slice. A release never takes it below 0. */
    void addHeld(Escrow escrow, long quantity) {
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

    /** Returns what counts against the store's limit in {@link StoreQuotas}. */
    long getMemoryUsageBytes() {
        return chargedSizeBytes
                + reservedSizeBytes
                + (long) directives.getPending().size() * StoreQuotas.DIRECTIVE_SIZE_BYTES;
    }

    void chargeMemory(long sizeBytes) {
        chargedSizeBytes += sizeBytes;
    }

    /** Charges memory until the staged reports are taken. */
    void reserveMemory(long sizeBytes) {
        reservedSizeBytes += sizeBytes;
    }

    long getMergedPosition() {
        return mergedPosition;
    }

    /** Returns where the next report must start. */
    long getCursor() {
        return stagedReports.isEmpty()
                ? mergedPosition
                : stagedReports.getLast().getEndPosition();
    }

    /** Returns the store's fingerprint of its event at the cursor, or 0. */
    int getCursorFingerprint() {
        return cursorFingerprint;
    }

    private int getStagedEntryCount() {
        int count = 0;
        for (Report report : stagedReports) {
            count += report.getSums().getKeyCount();
        }
        return count;
    }

    void stageReport(Report report) {
        if (report.getEndPosition() != getCursor()) {
            cursorFingerprint = report.getEndFingerprint();
        }
        stagedReports.add(report);
    }

    /** Moves the merged position to the cursor, and returns the reports in between, which the caller merges. */
    List<Report> takeStagedReports() {
        mergedPosition = getCursor();
        List<Report> reports = List.copyOf(stagedReports);
        stagedReports.clear();
        reservedSizeBytes = 0;
        return reports;
    }

    SessionView toView() {
        return SessionView.newBuilder()
                .setStore(store)
                .setMode(mode)
                .setEpoch(epoch)
                .setMergedPosition(mergedPosition)
                .setCursor(getCursor())
                .setAppliedDirective(directives.getAppliedNumber())
                .setLastDirective(directives.getLastNumber())
                .setIsReclaimable(isReclaimable)
                .setIsRetiring(isRetiring)
                .setIsRetired(isRetired)
                .setOpenClaimCount(openClaimCount)
                .setFirstConnectedAtMs(firstConnectedAtMs)
                .setStagedEntryCount(getStagedEntryCount())
                .setMemoryUsageBytes(getMemoryUsageBytes())
                .build();
    }

    SessionImage toImage() {
        return SessionImage.newBuilder()
                .setView(toView())
                .setCursorFingerprint(cursorFingerprint)
                .setLastFenceDirective(lastFenceDirective)
                .setPartitionedAtMs(partitionedAtMs)
                .setHasMissedDirective(hasMissedDirective)
                .setAccountSliceCount(accountSliceCount)
                .setChargedSizeBytes(chargedSizeBytes)
                .setReservedSizeBytes(reservedSizeBytes)
                .setSharedItems(UnsafeByteOperations.unsafeWrap(sharedItems.toByteArray()))
                .addAllStagedReports(stagedReports)
                .addAllPendingDirectives(directives.getPending())
                .build();
    }

    void restore(SessionImage image) {
        SessionView view = image.getView();
        mode = view.getMode();
        epoch = view.getEpoch();
        mergedPosition = view.getMergedPosition();
        isReclaimable = view.getIsReclaimable();
        isRetiring = view.getIsRetiring();
        isRetired = view.getIsRetired();
        openClaimCount = view.getOpenClaimCount();
        firstConnectedAtMs = view.getFirstConnectedAtMs();
        cursorFingerprint = image.getCursorFingerprint();
        lastFenceDirective = image.getLastFenceDirective();
        partitionedAtMs = image.getPartitionedAtMs();
        hasMissedDirective = image.getHasMissedDirective();
        if (!image.hasHasMissedDirective()) {
            missDirectiveIfPartitioned();
        }
        accountSliceCount = image.getAccountSliceCount();
        chargedSizeBytes = image.getChargedSizeBytes();
        reservedSizeBytes = image.getReservedSizeBytes();
        sharedItems.or(BitSet.valueOf(image.getSharedItems().asReadOnlyByteBuffer()));
        stagedReports.addAll(image.getStagedReportsList());
        directives.restore(view.getAppliedDirective(), image.getPendingDirectivesList());
    }
}
