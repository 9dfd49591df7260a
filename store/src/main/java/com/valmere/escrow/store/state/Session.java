package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.RepositoryChanges;
import com.valmere.escrow.protocol.wire.ItemBlock;
import com.valmere.escrow.protocol.wire.RepositoryChange;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.store.wire.IncarnationChange;
import com.valmere.escrow.store.wire.ItemCredit;
import com.valmere.escrow.store.wire.PointsReversal;
import com.valmere.escrow.store.wire.SessionSnapshot;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * The store's replicated state of its session with one shard. It starts partitioned, in epoch 0. These are all the
 * transitions, and a leader election is none of them:
 *
 * <pre>
 * PARTITIONED -> RECOVERY      the shard answers again; the epoch rises by one
 * RECOVERY    -> CONNECTED     the shard has closed the claims, and the log is archived up to the epoch's start
 * RECOVERY    -> PARTITIONED   the lease lapses, or the shard has expired the session or was restored
 * CONNECTED   -> PARTITIONED   likewise
 * </pre>
 */
public final class Session {
    /** Bounds the memory of {@link #itemCredits}. A recall may release the units of a credit that it has dropped. */
    private static final int MAX_ITEM_CREDIT_COUNT = 8_192;

    final SoldOutMarkers soldOutMarkers;

    final BlockedItems blockedItems;

    /** The reversals of the present epoch that the shard is not known to have merged, oldest first. */
    final List<PointsReversal> pointsReversals;

    private final ArrayDeque<ItemCredit> itemCredits;
    private final CompensationLog compensationLog;
    private Mode mode;
    private long epoch;
    private long epochStartPosition;
    private long partitionPosition;
    private long appliedDirective;
    private long appliedDirectiveEpoch;
    private long appliedDirectiveTimeMs;
    private long reconnectionIndex;
    private long backedUpIndex;
    private long backedUpIncarnation;
    private long mergedPosition;
    private long incarnation;
    private RepositoryChange repositoryChange;
    private boolean isRetired;
    private OptionalLong retirementPosition;

    Session(SessionSnapshot snapshot) {
        this.mode = ModeCodec.decodeMode(snapshot.getMode());
        this.epoch = snapshot.getEpoch();
        this.epochStartPosition = snapshot.getEpochStartPosition();
        this.partitionPosition = snapshot.getPartitionPosition();
        this.appliedDirective = snapshot.getAppliedDirective();
        this.appliedDirectiveEpoch = snapshot.getAppliedDirectiveEpoch();
        this.appliedDirectiveTimeMs = snapshot.getAppliedDirectiveTimeMs();
        this.reconnectionIndex = snapshot.getReconnectionIndex();
        this.backedUpIndex = snapshot.getBackedUpIndex();
        this.backedUpIncarnation = snapshot.getBackedUpIncarnation();
        this.mergedPosition = snapshot.getMergedPosition();
        this.incarnation = snapshot.getIncarnation();
        this.repositoryChange = snapshot.getRepositoryChange();
        this.soldOutMarkers = new SoldOutMarkers(snapshot);
        this.blockedItems = new BlockedItems(snapshot);
        this.pointsReversals = new ArrayList<>(snapshot.getPointsReversalsList());
        this.itemCredits = new ArrayDeque<>(snapshot.getItemCreditsList());
        this.compensationLog = new CompensationLog(snapshot);
        this.isRetired = snapshot.getIsRetired();
        this.retirementPosition = snapshot.hasRetirementPosition()
                ? OptionalLong.of(snapshot.getRetirementPosition())
                : OptionalLong.empty();
    }

    public Mode getMode() {
        return mode;
    }

    public boolean isLive() {
        return mode != Mode.PARTITIONED;
    }

    public long getEpoch() {
        return epoch;
    }

    public long getEpochStartPosition() {
        return epochStartPosition;
    }

    /** Returns the position at which the session was last partitioned. No report of that epoch ends after it. */
    public long getPartitionPosition() {
        return partitionPosition;
    }

    public long getAppliedDirective() {
        return appliedDirective;
    }

    /** Returns the epoch in which the last directive was applied, or 0 if that was in version 1. */
    public long getAppliedDirectiveEpoch() {
        return appliedDirectiveEpoch;
    }

    /** Returns the default instance if the shard has announced none. */
    public RepositoryChange getRepositoryChange() {
        return repositoryChange;
    }

    void advanceRepositoryChange(RepositoryChange change) {
        repositoryChange = RepositoryChanges.selectLater(repositoryChange, change);
    }

    /** Returns the last directive's {@code issued_at_ms}, by which a shard can tell that it has lost that directive. */
    public long getAppliedDirectiveTimeMs() {
        return appliedDirectiveTimeMs;
    }

    void setAppliedDirectiveTimeMs(long timeMs) {
        appliedDirectiveTimeMs = timeMs;
    }

    public long getReconnectionIndex() {
        return reconnectionIndex;
    }

    public long getBackedUpIndex() {
        return backedUpIndex;
    }

    public long getBackedUpIncarnation() {
        return backedUpIncarnation;
    }

    void recordBackedUpIndex(long ledgerIndex) {
        backedUpIndex = ledgerIndex;
        backedUpIncarnation = incarnation;
    }

    void advanceReconnectionIndex(long ledgerIndex) {
        reconnectionIndex = Math.max(reconnectionIndex, ledgerIndex);
    }

    /** Returns a lower bound of the position that the shard has merged. */
    public long getMergedPosition() {
        return mergedPosition;
    }

    /** Returns the shard's incarnation, in which the merged position counts. */
    public long getIncarnation() {
        return incarnation;
    }

    public CompensationLog getCompensationLog() {
        return compensationLog;
    }

    public boolean isRetired() {
        return isRetired;
    }

    /** Returns the position after which no event changes a balance of this shard. Version 1 did not record it. */
    public OptionalLong getRetirementPosition() {
        return retirementPosition;
    }

    public LongStream streamBlockedKeys() {
        return blockedItems.streamKeys();
    }

    public List<ItemBlock> listBlocks() {
        return blockedItems.listBlocks();
    }

    /** Returns whether a borrow of {@code key} could succeed. */
    public boolean canBorrow(long key) {
        return isLive() && !soldOutMarkers.hasMarker(key);
    }

    /** Makes the transition to {@code target} if the session is still in {@code expectedEpoch} and it is legal. */
    void changeMode(long expectedEpoch, Mode target, long position) {
        boolean isLegal = switch (mode) {
            case PARTITIONED -> target == Mode.RECOVERY;
            case RECOVERY -> target != Mode.RECOVERY;
            case CONNECTED -> target == Mode.PARTITIONED;
        };
        if (!isLegal || epoch != expectedEpoch) {
            return;
        }
        mode = target;
        if (target == Mode.RECOVERY) {
            epoch++;
            epochStartPosition = position;
            soldOutMarkers.clearMarkers();
        } else if (target == Mode.PARTITIONED) {
            partitionPosition = position;
            pointsReversals.clear();
            itemCredits.clear();
        }
    }

    /** Counts a directive as applied, and returns true, if it is the next one and the fence has not cancelled it. */
    boolean admitDirective(long directiveEpoch, long number, boolean isUpgraded) {
        boolean isAdmitted = isLive() && directiveEpoch == epoch && number == appliedDirective + 1;
        if (isAdmitted) {
            appliedDirective = number;
            appliedDirectiveEpoch = isUpgraded ? epoch : 0;
        }
        return isAdmitted;
    }

    /** Ignores a partitioned session's credit, which the shard merges before it issues a directive of the next epoch. */
    void addItemCredit(long key, long quantity, long position) {
        if (!isLive()) {
            return;
        }
        if (itemCredits.size() == MAX_ITEM_CREDIT_COUNT) {
            itemCredits.removeFirst();
        }
        itemCredits.addLast(ItemCredit.newBuilder()
                .setKey(key)
                .setQuantity(quantity)
                .setPosition(position)
                .build());
    }

    /** Returns the units that operations after {@code position} have credited, by item, account or gift-card key. */
    Long2LongMap sumItemCreditsAfter(long position) {
        Long2LongOpenHashMap quantities = new Long2LongOpenHashMap();
        for (ItemCredit credit : itemCredits.reversed()) {
            if (credit.getPosition() <= position) {
                break;
            }
            quantities.addTo(credit.getKey(), credit.getQuantity());
        }
        return quantities;
    }

    void advanceMergedPosition(long position) {
        // A recall in flight may precede the merge of position, so a credit stays until the next call.
        itemCredits.removeIf(credit -> credit.getPosition() <= mergedPosition);
        mergedPosition = Math.max(mergedPosition, position);
        pointsReversals.removeIf(reversal -> reversal.getPosition() <= mergedPosition);
    }

    /** Keeps the slices, the epoch and the applied directive, which the restored shard takes from the store's reset. */
    void adoptIncarnation(IncarnationChange change, long position) {
        changeMode(epoch, Mode.PARTITIONED, position);
        incarnation = change.getIncarnation();
        mergedPosition = Math.min(mergedPosition, change.getMergedPosition());
    }

    void restartSession(RestartPoint restartPoint) {
        epoch = restartPoint.getEpoch();
        mergedPosition = restartPoint.getPosition();
        partitionPosition = restartPoint.getPosition();
    }

    /** Every epoch repeats the directive, so only the first call counts. */
    void markRetired(long position) {
        if (retirementPosition.isEmpty()) {
            retirementPosition = OptionalLong.of(position);
        }
        isRetired = true;
    }

    /** Makes a retired store report its log through {@code position}. */
    void extendRetirement(long position) {
        if (isRetired) {
            retirementPosition = OptionalLong.of(position);
        }
    }

    Supplier<SessionSnapshot> captureSnapshot() {
        Supplier<SessionSnapshot.Builder> markersEncoder = soldOutMarkers.captureSnapshot();
        BlockedItems blocked = new BlockedItems(blockedItems);
        SessionSnapshot.Builder scalars = SessionSnapshot.newBuilder()
                .setMode(ModeCodec.encodeMode(mode))
                .setEpoch(epoch)
                .setEpochStartPosition(epochStartPosition)
                .setPartitionPosition(partitionPosition)
                .setAppliedDirective(appliedDirective)
                .setAppliedDirectiveEpoch(appliedDirectiveEpoch)
                .setAppliedDirectiveTimeMs(appliedDirectiveTimeMs)
                .setReconnectionIndex(reconnectionIndex)
                .setBackedUpIndex(backedUpIndex)
                .setBackedUpIncarnation(backedUpIncarnation)
                .setMergedPosition(mergedPosition)
                .addAllPointsReversals(pointsReversals)
                .addAllItemCredits(itemCredits)
                .setIncarnation(incarnation)
                .setIsRetired(isRetired);
        compensationLog.saveTo(scalars);
        if (repositoryChange.getNumber() > 0) {
            scalars.setRepositoryChange(repositoryChange);
        }
        retirementPosition.ifPresent(scalars::setRetirementPosition);
        return () ->
                blocked.saveTo(markersEncoder.get().mergeFrom(scalars.build())).build();
    }
}
