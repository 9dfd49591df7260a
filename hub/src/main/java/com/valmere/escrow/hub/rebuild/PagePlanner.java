package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.http.GiftCardPair;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.DuplicateIssue;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.StageSalvage;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.hub.wire.UnconfirmedOperation.Reason;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.protocol.wire.CardIssue;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.TillRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides what one page adds to a store's history, and what each shard must record before that. Blocking; used once. */
final class PagePlanner {
    /** @param commands in shard order */
    record Plan(List<StageSalvage> commands, @Nullable Block block, SalvagedPage result) {}

    private final List<MergedBranches> shards = new ArrayList<>();
    private final MergedBranches homeShard;
    private final ArchivedHistory history;
    private final UnconfirmedOperations unconfirmed;
    private final DecodedPage page;
    private final int store;
    private final List<Set<Long>> lostHashesByShard;
    private int unconfirmedCount;

    /** {@code shards} are in shard order. */
    PagePlanner(LogPage request, List<MergedBranches> shards, ArchivedHistory history) throws IOException {
        this.history = history;
        lostHashesByShard = shards.stream().map(MergedRanges::listLostHashes).toList();
        store = shards.getFirst().getSession().getStore();
        int homeIndex = Keys.getHomeShard(store, shards.size()) - 1;
        unconfirmed = new UnconfirmedOperations(shards.get(homeIndex).getMergedHistory(), history.getPosition());
        page = DecodedPage.decodePage(
                request.hasConfirmedId()
                        ? unconfirmed.findPage(request.getConfirmedId()).orElse(request)
                        : request);
        for (MergedBranches shard : shards) {
            this.shards.add(MergedRanges.addVersion1Events(shard, page, history));
        }
        homeShard = this.shards.get(homeIndex);
    }

    /** Returns the items of {@code shard} whose stock records {@link #createPlan} needs. */
    List<Long> listRecordKeys(int shard) {
        return page.operations().stream()
                .filter(_ -> page.lacksOutcome())
                .flatMap(recorded -> recorded.getLines().stream())
                .map(Line::itemKey)
                .filter(key -> Keys.getShard(key, shards.size()) == shard)
                .distinct()
                .toList();
    }

    Plan createPlan(long wallTimeMs, List<StockRecordView> records) throws IOException {
        if (page.source().getIsUnreadable()) {
            unconfirmed.addUnreadableFile(page.source().getSource(), wallTimeMs);
        }
        long sharedPosition = findSharedPosition();
        PageComparison comparison = new PageComparison(page, history, sharedPosition);
        OperationOrder order = new OperationOrder(homeShard.getMergedHistory());
        long predecessorPosition = findPredecessorPosition(comparison.getPredecessorPosition(), order);
        List<RecordedOperation> booked = selectBookedOperations(comparison, predecessorPosition);
        if (page.lacksOutcome() && !booked.isEmpty()) {
            try {
                booked = List.of(
                        new ConfirmedRequest(booked.getFirst(), shards, records, history, order).deriveOutcome());
            } catch (ConfirmedRequest.UnderivableException e) {
                Identity identity = booked.getFirst().request().identity();
                return new Plan(
                        List.of(),
                        null,
                        SalvagedPage.ofRefusal(identity.till() + "/" + identity.sequence()
                                + " cannot be confirmed, because " + e.getMessage()));
            }
        }
        List<RecordedOperation> missing =
                new PendingLineScanner().dropNeedlessResolutions(booked, history.storage(), history.extents());
        Appendix appendix = new Appendix(
                VoidMatcher.matchVoids(missing, history.storage(), history.extents()),
                page,
                predecessorPosition,
                homeShard,
                history);
        Block block = appendix.encodeBlock();
        RepeatedOperations repeated = new RepeatedOperations(page, comparison, appendix);
        repeated.findRepetitions(history, order, position -> findPredecessorPosition(position, order));

        MergedHistory.Builder additions = MergedHistory.newBuilder()
                .addAllRefusedTills(listRefusedTills())
                .addAllPrunedPendingLines(
                        PendingLineScanner.selectPrunedLines(page.source().getPendingLines(), shards, history))
                .addAllSupersededResolutions(comparison.getSupersededResolutions().stream()
                        .filter(sequence -> !homeShard
                                .getMergedHistory()
                                .getSupersededResolutionsList()
                                .contains(sequence))
                        .toList());
        Set<RecordedOperation> missingSet = new HashSet<>(missing);
        booked.stream()
                .filter(recorded -> !missingSet.contains(recorded))
                .forEach(recorded -> additions.addSupersededHashes(ReportHashes.computeHash(recorded)));
        List<DuplicateIssue> duplicateIssues = comparison.listDuplicateIssues(missing);
        Optional<CardIssue> rejectedIssue = unconfirmed.findRejectedIssue(page.source(), history);
        List<StageSalvage> commands = new ArrayList<>();
        for (int shard = 1; shard <= shards.size(); shard++) {
            MergedHistory.Builder shardAdditions = createShardAdditions(shard, additions.clone());
            shardAdditions.addAllSalvagedRanges(appendix.createRanges(shards.get(shard - 1)));
            shardAdditions.addAllPendingMoves(
                    repeated.listMoves(new OperationOrder(shards.get(shard - 1).getMergedHistory())));
            if (rejectedIssue.isPresent() && Keys.getShard(rejectedIssue.get().getKey(), shards.size()) == shard) {
                shardAdditions.addRejectedIssues(rejectedIssue.get());
            }
            commands.add(createCommand(shard, missing, shardAdditions.build())
                    .addAllDuplicateIssues(shard == 1 ? duplicateIssues : List.of())
                    .build());
        }
        long lastPosition = page.header().getLastPosition();
        long lastArchivedPosition = block == null
                ? findPredecessorPosition(comparison.getLastArchivedPosition(), order)
                : appendix.getLastLoggedPosition();
        // The pages that the history already has are skipped, so only two pages of an intact log are transferred.
        long skipPosition = findSkipPosition(sharedPosition);
        return new Plan(
                commands,
                block,
                new SalvagedPage(
                        missing.size(),
                        comparison.countReusedIdentities(missing),
                        unconfirmedCount,
                        unconfirmed.getUnlistedCount(),
                        duplicateIssues.stream().map(GiftCardPair::ofIssue).toList(),
                        List.of(),
                        skipPosition,
                        skipPosition > lastPosition ? skipPosition : lastArchivedPosition));
    }

    /** Lists the page's other missing operations as unconfirmed. */
    private List<RecordedOperation> selectBookedOperations(PageComparison comparison, long predecessorPosition) {
        if (page.source().hasConfirmedId()) {
            return Stream.concat(
                            comparison.getMissingOperations().stream(), comparison.getIncomparableOperations().stream())
                    .toList();
        }
        BiConsumer<RecordedOperation, Reason> listOperation = (recorded, reason) -> {
            Reason listedReason = page.source().getIsInDoubt() ? Reason.REASON_NO_OUTCOME : reason;
            if (unconfirmed.addOperation(recorded, listedReason, page.source().getSource(), predecessorPosition)) {
                unconfirmedCount++;
            }
        };
        comparison
                .getIncomparableOperations()
                .forEach(recorded -> listOperation.accept(recorded, Reason.REASON_PRUNED_HISTORY));
        List<RecordedOperation> booked = new ArrayList<>();
        for (RecordedOperation recorded : comparison.getMissingOperations()) {
            if (page.source().getIsInDoubt() || isInUnprovenGap(recorded)) {
                listOperation.accept(recorded, Reason.REASON_SEALED_GAP);
            } else if (page.source().getIsFromArchive()) {
                listOperation.accept(recorded, Reason.REASON_DISCARDED_ARCHIVE);
            } else {
                booked.add(recorded);
            }
        }
        return booked;
    }

    private boolean isInUnprovenGap(RecordedOperation recorded) {
        return IntStream.range(0, shards.size())
                .anyMatch(index -> MergedRanges.isInSealedGap(shards.get(index), recorded.position())
                        && !isProvenMerged(shards.get(index), recorded)
                        && !lostHashesByShard.get(index).contains(ReportHashes.computeLongHash(recorded)));
    }

    /** A store's restart, and its later reports, prove nothing about the operations that its salvage only listed. */
    private boolean isProvenMerged(MergedBranches shard, RecordedOperation recorded) {
        return unconfirmed.mayBeUnbooked(recorded)
                ? MergedRanges.wasReported(shard, page, recorded.position())
                : recorded.position() <= MergedRanges.findProvenPosition(shard, page);
    }

    /** Returns a position through which the history has, or has pruned, every operation of the page's log. */
    private long findSharedPosition() {
        long position = 0;
        for (MergedRange range : listIntactRanges()) {
            // A store uploads only the branch that its home shard has merged.
            if (MergedRanges.hasLastEvent(range, page)) {
                position = Math.max(position, range.getArchivedPosition());
            }
            EventStamp lastOperation = range.getLastOperation();
            if (page.findStamp(lastOperation.getPosition())
                    .filter(stamp -> stamp.getRecordedAtMs() == lastOperation.getRecordedAtMs())
                    .isPresent()) {
                position = Math.max(position, lastOperation.getPosition());
            }
        }
        return position;
    }

    /** Stays within the page's generation, whose unarchived end an earlier salvage may have given other positions. */
    private long findSkipPosition(long sharedPosition) {
        long lastPosition = page.header().getLastPosition();
        return listIntactRanges().stream()
                .filter(range -> Generations.isSameGeneration(range.getLastPosition(), lastPosition))
                .mapToLong(range -> Math.min(range.getArchivedPosition(), sharedPosition))
                .reduce(lastPosition, Math::max);
    }

    private List<MergedRange> listIntactRanges() {
        List<MergedRange> ranges = MergedRanges.listRanges(homeShard);
        return ranges.stream().anyMatch(MergedRange::getIsHistoryChanged) ? List.of() : ranges;
    }

    /** Returns the history's position that precedes the log's missing operations, given that of a shared one or 0. */
    private long findPredecessorPosition(long archivedPosition, OperationOrder order) {
        long afterPosition = page.header().getAfterPosition();
        long previousPosition = page.source().getPredecessorPosition();
        long position =
                archivedPosition != 0 ? archivedPosition : previousPosition != 0 ? previousPosition : afterPosition;
        long generationStart = Generations.getGenerationStart(afterPosition);
        return order.getAnchor(position) < generationStart ? generationStart : position;
    }

    /** Omits the tills that have a later operation in the history, which a restart point expires anyway. */
    private List<TillRange> listRefusedTills() throws IOException {
        if (page.source().getRefusedTillsCount() == 0) {
            return List.of();
        }
        Map<String, Long> archivedSequenceByTill =
                Block.listHighestSequences(history.storage().readHeaders(history.extents())).stream()
                        .collect(Collectors.toMap(TillRange::getTill, TillRange::getMaxSequence));
        return page.source().getRefusedTillsList().stream()
                .filter(range -> range.getMaxSequence() > archivedSequenceByTill.getOrDefault(range.getTill(), -1L))
                .toList();
    }

    private MergedHistory.Builder createShardAdditions(int shardNumber, MergedHistory.Builder additions) {
        MergedBranches shard = shards.get(shardNumber - 1);
        for (MergedRange range : MergedRanges.listRanges(shard)) {
            if (range.getLastPosition() <= Math.max(page.header().getLastPosition(), range.getArchivedPosition())
                    && MergedRanges.hasLastEvent(range, page)
                    && !shard.getMergedHistory().getProvenPositionsList().contains(range.getLastPosition())) {
                additions.addProvenPositions(range.getLastPosition());
            }
        }
        if (shardNumber == Keys.getHomeShard(store, shards.size())) {
            additions
                    .addAllUnconfirmedOperations(unconfirmed.getAdditions())
                    .setHasUnlistedOperations(unconfirmed.getUnlistedCount() > 0)
                    .addAllRejectedIds(unconfirmed.listDroppedIds(page.source()));
        }
        return additions;
    }

    private StageSalvage.Builder createCommand(int shard, List<RecordedOperation> missing, MergedHistory additions) {
        long cursor = homeShard.getSession().getCursor();
        HistoryReport report = new HistoryReport(store, shard, shards.size());
        missing.forEach(report::addIfCharge);
        StageSalvage.Builder command =
                StageSalvage.newBuilder().setReport(report.buildReport(cursor, cursor, KeySums.getDefaultInstance()));
        if (additions.getSerializedSize() > 0) {
            command.setAdditions(additions);
        }
        if (page.source().hasDivergence()) {
            command.setDivergence(page.source().getDivergence());
        }
        for (RecordedOperation recorded : missing) {
            if (page.source().getIsInDoubt()
                    && recorded.hasRequestId()
                    && recorded.request().operation() instanceof Operation.AccountSignup signup
                    && Keys.getShard(signup.accountKey(), shards.size()) == shard) {
                command.addVersion3SignupKeys(signup.accountKey());
            }
        }
        return command;
    }
}
