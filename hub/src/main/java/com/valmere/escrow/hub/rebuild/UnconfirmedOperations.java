package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.UnconfirmedOperation;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.CardIssue;
import com.valmere.escrow.protocol.wire.LogPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Extends a store's list of {@link UnconfirmedOperation}s, which its home shard keeps. Used for one page. */
final class UnconfirmedOperations {
    /** The list is read and replaced in one message. */
    private static final int MAX_SIZE_BYTES = 2 << 20;

    static final String LEDGER_SOURCE = "the ledger's gift cards";

    private final MergedHistory history;
    private final long archivedPosition;
    private final Set<Long> knownIds = new HashSet<>();
    private final List<UnconfirmedOperation> additions = new ArrayList<>();
    private long sizeBytes;
    private int unlistedCount;

    UnconfirmedOperations(MergedHistory history, long archivedPosition) {
        this.archivedPosition = archivedPosition;
        this.history = history;
        for (UnconfirmedOperation operation : history.getUnconfirmedOperationsList()) {
            knownIds.add(operation.getId());
            sizeBytes += operation.getSerializedSize();
        }
        knownIds.addAll(history.getRejectedIdsList());
    }

    /**
     * Returns the entries of {@code merged} that are not rejected, and whose requests {@code archive} still lacks. It adds one for each
     * of {@code unacknowledgedIssues} that neither an entry nor {@code archive} has. Blocking.
     */
    static List<UnconfirmedOperation> listUndecided(
            MergedHistory merged, List<CardIssue> unacknowledgedIssues, ArchivedHistory archive) throws IOException {
        Map<Long, UnconfirmedOperation> entryById = new LinkedHashMap<>();
        merged.getUnconfirmedOperationsList().forEach(operation -> entryById.put(operation.getId(), operation));
        for (CardIssue issue : unacknowledgedIssues) {
            entryById.putIfAbsent(
                    computeIssueId(issue),
                    UnconfirmedOperation.newBuilder()
                            .setId(computeIssueId(issue))
                            .setStore(merged.getStore())
                            .setTill(issue.getTill())
                            .setSequence(issue.getSequence())
                            .setSource(LEDGER_SOURCE)
                            .setRecordedAtMs(issue.getAcceptedAtMs())
                            .setIssue(issue)
                            .setListedPosition(archive.getPosition())
                            .build());
        }
        Set<Long> decidedIds = new HashSet<>(merged.getRejectedIdsList());
        // A log's entry replaces the shard's, because it has the request.
        entryById.values().stream()
                .filter(operation ->
                        operation.hasIssue() && !operation.getBlock().isEmpty())
                .forEach(operation -> decidedIds.add(computeIssueId(operation.getIssue())));
        Set<Identity> identities = entryById.values().stream()
                .map(operation -> new Identity(operation.getTill(), operation.getSequence()))
                .collect(Collectors.toSet());
        archive.scanIdentities(identities, recorded -> {
            decidedIds.add(OperationFingerprints.computeRequestHash(recorded.request()));
            findIssue(recorded).ifPresent(issue -> decidedIds.add(computeIssueId(issue)));
        });
        return entryById.values().stream()
                .filter(operation -> !decidedIds.contains(operation.getId()))
                .toList();
    }

    private static Optional<CardIssue> findIssue(RecordedOperation recorded) {
        return recorded.request().operation() instanceof Operation.GiftCardIssue(Operation.GiftCardAmount card)
                ? Optional.of(CardIssue.newBuilder()
                        .setTill(recorded.request().identity().till())
                        .setSequence(recorded.request().identity().sequence())
                        .setKey(card.key())
                        .setAmount(card.amount())
                        .setRequestHash(OperationFingerprints.computeRequestHash(recorded.request()))
                        .build())
                : Optional.empty();
    }

    /** Returns the id of the entry for an issue that only a shard knows. */
    private static long computeIssueId(CardIssue issue) {
        return new Fingerprint()
                .addText(issue.getTill())
                .addLong(issue.getSequence())
                .addLong(issue.getKey())
                .getValue();
    }

    /** Returns the ids that the decision in {@code page} ends without adding an operation to the history. */
    List<Long> listDroppedIds(LogPage page) {
        if (page.hasRejectedId()) {
            Stream<Long> issueIds = findEntry(page.getRejectedId()).stream()
                    .filter(UnconfirmedOperation::hasIssue)
                    .map(UnconfirmedOperation::getIssue)
                    .flatMap(issue -> Stream.of(computeIssueId(issue), issue.getRequestHash()));
            return Stream.concat(Stream.of(page.getRejectedId()), issueIds)
                    .distinct()
                    .toList();
        }
        // A confirmed issue without a request only keeps its card.
        return findEntry(page.getConfirmedId())
                .filter(operation ->
                        page.hasConfirmedId() && operation.getBlock().isEmpty())
                .map(UnconfirmedOperation::getId)
                .stream()
                .toList();
    }

    /** Returns the issue that {@code page} rejects, unless it is known to be accepted, or pruned history may have its retry. Blocking. */
    Optional<CardIssue> findRejectedIssue(LogPage page, ArchivedHistory archive) throws IOException {
        Optional<UnconfirmedOperation> entry = findEntry(page.getRejectedId())
                .filter(operation -> page.hasRejectedId()
                        && operation.hasIssue()
                        && operation.getReason() == UnconfirmedOperation.Reason.REASON_NO_OUTCOME);
        return entry.isPresent() && archive.findPrunedPosition() <= entry.get().getListedPosition()
                ? entry.map(UnconfirmedOperation::getIssue)
                : Optional.empty();
    }

    private Optional<UnconfirmedOperation> findEntry(long id) {
        return history.getUnconfirmedOperationsList().stream()
                .filter(operation -> operation.getId() == id)
                .findAny();
    }

    /** Returns a page with the operation {@code id}, unless it is no longer listed. */
    Optional<LogPage> findPage(long id) {
        return findEntry(id)
                .filter(operation -> !operation.getBlock().isEmpty())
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
        UnconfirmedOperation.Builder entry = UnconfirmedOperation.newBuilder();
        findIssue(recorded).ifPresent(issue -> entry.setIssue(issue).setListedPosition(archivedPosition));
        addEntry(entry.setId(id)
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
