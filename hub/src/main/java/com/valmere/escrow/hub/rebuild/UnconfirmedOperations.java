package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.UnconfirmedOperation;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.LogPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Extends a store's list of {@link UnconfirmedOperation}s, which its home shard keeps. Used for one page. */
final class UnconfirmedOperations {
    /** The list is read and replaced in one message. */
    private static final int MAX_SIZE_BYTES = 2 << 20;

    private final MergedHistory history;
    private final Set<Long> knownIds = new HashSet<>();
    private final List<UnconfirmedOperation> additions = new ArrayList<>();
    private long sizeBytes;
    private int unlistedCount;

    UnconfirmedOperations(MergedHistory history) {
        this.history = history;
        for (UnconfirmedOperation operation : history.getUnconfirmedOperationsList()) {
            knownIds.add(operation.getId());
            sizeBytes += operation.getSerializedSize();
        }
        knownIds.addAll(history.getRejectedIdsList());
    }

    /** Returns the entries of {@code merged} that are not rejected, and whose requests {@code archive} still lacks. Blocking. */
    static List<UnconfirmedOperation> listUndecided(MergedHistory merged, ArchivedHistory archive) throws IOException {
        Set<Identity> identities = merged.getUnconfirmedOperationsList().stream()
                .map(operation -> new Identity(operation.getTill(), operation.getSequence()))
                .collect(Collectors.toSet());
        Set<Long> decidedIds = new HashSet<>(merged.getRejectedIdsList());
        archive.scanIdentities(
                identities, recorded -> decidedIds.add(OperationFingerprints.computeRequestHash(recorded.request())));
        return merged.getUnconfirmedOperationsList().stream()
                .filter(operation -> !decidedIds.contains(operation.getId()))
                .toList();
    }

    /** Returns a page with the operation {@code id}, unless it is no longer listed. */
    Optional<LogPage> findPage(long id) {
        return history.getUnconfirmedOperationsList().stream()
                .filter(operation ->
                        operation.getId() == id && !operation.getBlock().isEmpty())
                .findAny()
                .map(operation -> LogPage.newBuilder()
                        .setBlock(operation.getBlock())
                        .setPredecessorPosition(operation.getPredecessorPosition())
                        .setIsInDoubt(true)
                        .setIsLatestBranch(operation.getReason() == UnconfirmedOperation.Reason.REASON_NO_OUTCOME)
                        .setConfirmedId(id)
                        .build());
    }

    /** Returns whether {@code recorded} is listed or rejected, or may not have fit the list. */
    boolean mayBeUnbooked(RecordedOperation recorded) {
        return history.getHasUnlistedOperations()
                || knownIds.contains(OperationFingerprints.computeRequestHash(recorded.request()));
    }

    /** Returns false if the operator has rejected {@code recorded}. */
    boolean addOperation(
            RecordedOperation recorded, UnconfirmedOperation.Reason reason, String source, long predecessorPosition) {
        BlockEncoder encoder = new BlockEncoder(history.getStore(), recorded.position() - 1);
        encoder.add(recorded);
        long id = OperationFingerprints.computeRequestHash(recorded.request());
        addEntry(UnconfirmedOperation.newBuilder()
                .setId(id)
                .setTill(recorded.request().identity().till())
                .setSequence(recorded.request().identity().sequence())
                .setReason(reason)
                .setSource(source)
                .setRecordedAtMs(recorded.recordedAtMs())
                .setBlock(encoder.finish(recorded.position()).getBytes())
                .setPredecessorPosition(predecessorPosition));
        return !history.getRejectedIdsList().contains(id);
    }

    void addUnreadableFile(String source, long wallTimeMs) {
        addEntry(UnconfirmedOperation.newBuilder()
                .setId(new Fingerprint().addText(source).getValue())
                .setReason(UnconfirmedOperation.Reason.REASON_UNREADABLE_FILE)
                .setSource(source)
                .setRecordedAtMs(wallTimeMs));
    }

    List<UnconfirmedOperation> getAdditions() {
        return additions;
    }

    /** Returns how many entries did not fit the list. */
    int getUnlistedCount() {
        return unlistedCount;
    }

    private void addEntry(UnconfirmedOperation.Builder entry) {
        if (!knownIds.add(entry.getId())) {
            return;
        }
        if (sizeBytes >= MAX_SIZE_BYTES) {
            unlistedCount++;
            return;
        }
        additions.add(entry.setStore(history.getStore()).build());
        sizeBytes += additions.getLast().getSerializedSize();
    }
}
