package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.http.GiftCardPair;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.DuplicateIssue;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.RefusedTills;
import com.valmere.escrow.hub.wire.StageSalvage;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.TillRange;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Problem;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a store's history the operations of a surviving log that it lacks. They get positions after every shard's
 * cursor, in a generation that no store uses, so the next rebuild merges each once.
 *
 * <p>The shards first record what the page shows of their sums, which is idempotent. The append is atomic, and a repeated page then has
 * nothing missing. A crash at any point therefore only needs the page again. Confined to the event loop.
 */
record PageSalvager(
        NodeContext context,
        StoreSessions sessions,
        ArchiveStorage storage,
        StepParticipants participants,
        SkuCache skus) {
    /** @param joinedPositions ascending; the history has another branch's operations there, and then continues with the log */
    record Result(SalvagedPage page, List<Long> joinedPositions) {}

    /** @param recordsByShard in shard order, as is {@code commands} */
    private record Plan(
            List<List<MergeRecord>> recordsByShard,
            List<StageSalvage> commands,
            @Nullable Block block,
            Result result) {}

    private interface Planner {
        Plan createPlan(ArchivedHistory history) throws IOException;
    }

    CompletableFuture<Result> salvagePage(int store, LogPage page) {

        return readMergedBranches(store)
                .thenCompose(shards -> requireSameItems(page)
                        .thenCompose(_ ->
                                runPlan(shards, history -> createPlan(DecodedPage.decodePage(page), shards, history))));
    }

    /** Salvages one hub's operations at the conflicting positions of {@code range}, as if the history had none there. */
    CompletableFuture<Result> salvageBranch(DecodedPage page, ForkedRange range) {
        return readMergedBranches(page.header().getStore())
                .thenCompose(shards ->
                        runPlan(shards, history -> createPlan(page, shards, range.excludeConflicts(history))));
    }

    /** Appends operations that no log holds, and so no shard has merged. */
    CompletableFuture<Void> appendOperations(int store, long cursor, List<RecordedOperation> operations) {
        return requireSoleWriter(store)
                .thenApply(_ -> storage.getPosition(store))
                .thenCompose(position ->
                        context.loop().runInBackground(() -> encodeBlock(store, position, cursor, operations)))
                .thenCompose(storage::append);
    }

    /** Returns whether the same merge has closed the store's history at every shard. */
    static boolean isMerged(List<MergedBranches> shards) {
        return shards.stream()
                .allMatch(shard ->
                        shard.getUnusedRebuild().getRestartPoint().getTarget() == RestartPoint.Target.TARGET_NONE
                                && shard.getSession().getCursor()
                                        == shards.getFirst().getSession().getCursor());
    }

    private CompletableFuture<List<MergedBranches>> readMergedBranches(int store) {
        return sessions.readBranches(store).thenApply(shards -> {
            requireMerged(store, shards);
            return shards;
        });
    }

    private static void requireMerged(int store, List<MergedBranches> shards) {
        if (shards.stream().anyMatch(MergedBranches::getIsVersion1)) {
            throw new UnavailableException("a salvage needs this release on all hub nodes");
        }
        if (!isMerged(shards)) {
            throw new Problem(409, "conflict", "POST /v1/stores/" + store + "/rebuild?resync=merge must succeed first");
        }
    }

    private CompletableFuture<Void> requireSameItems(LogPage page) {
        return skus.loadSkus(new LongArrayList(page.getItemKeysList())).thenAccept(skuOfKey -> {
            for (int i = 0; i < Math.min(page.getItemKeysCount(), page.getSkusCount()); i++) {
                String ledgerSku = skuOfKey.apply(page.getItemKeys(i));
                if (!ledgerSku.equals(page.getSkus(i))) {
                    throw Problem.ofInvalidField(
                            "page",
                            "has the item " + page.getSkus(i) + " at the catalog index where the ledger has "
                                    + ledgerSku);
                }
            }
        });
    }

    /** Two hubs that append different blocks at one position would differ permanently. */
    private CompletableFuture<Void> requireSoleWriter(int store) {
        return participants.readClosedPositions(store).thenAccept(positions -> {
            if (positions.stream().anyMatch(position -> position > storage.getPosition(store))) {
                throw new UnavailableException(context.id() + " is still fetching the history of store " + store);
            }
        });
    }

    private Plan createPlan(DecodedPage page, List<MergedBranches> shards, ArchivedHistory history) throws IOException {
        List<Extent> extents = history.extents();
        PageComparison comparison = new PageComparison(page, storage, extents);
        List<RecordedOperation> missing =
                new PendingLineScanner().dropNeedlessResolutions(comparison.getMissingOperations(), storage, extents);
        List<RecordedOperation> appended = VoidMatcher.matchVoids(
                missing, page.isFromEventLog() ? List.of() : page.operations(), storage, extents);
        // A derived void with the time of an archived one is not merged, because that void undid nothing.
        Set<Long> missingTimesMs =
                missing.stream().map(RecordedOperation::recordedAtMs).collect(Collectors.toSet());
        List<RecordedOperation> attempts = appended.stream()
                .filter(recorded -> missingTimesMs.contains(recorded.recordedAtMs()))
                .toList();
        Optional<MergeRecord> superseded = createSupersededRecord(page, comparison, missing);
        Optional<MergeRecord> refusals = createRefusalRecord(page, extents);
        Optional<MergeRecord> pendingLines =
                PrunedPendingLines.createRecord(page.source().getPendingLines(), history);
        long cursor = shards.getFirst().getSession().getCursor();
        Block block = appended.isEmpty()
                ? null
                : encodeBlock(page.header().getStore(), history.getPosition(), cursor, appended);
        Optional<MergeRecord> salvagedRange = block == null
                ? Optional.empty()
                : Optional.of(OperationOrder.createRecord(page, comparison, history, block));
        List<List<MergeRecord>> recordsByShard = new ArrayList<>();
        List<DuplicateIssue> duplicateIssues = comparison.listDuplicateIssues();
        List<StageSalvage> commands = new ArrayList<>();
        List<PageEvidence> allEvidence = new ArrayList<>();
        for (MergedBranches shard : shards) {
            List<MergeRecord> records = new ArrayList<>(superseded.stream().toList());
            refusals.ifPresent(records::add);
            pendingLines.ifPresent(records::add);
            if (shard.getFormatVersion() >= FormatVersion.V3) {
                salvagedRange.ifPresent(records::add);
            }
            for (PageEvidence evidence : listEvidence(page, comparison, shard)) {
                evidence.createPrefixRecord(history).ifPresent(records::add);
                evidence.createRecord(history).ifPresent(records::add);
                allEvidence.add(evidence);
            }
            for (MergedRange range : MergedRanges.listRanges(shard)) {
                MergedRanges.assumeMergedByTime(
                                range, page.source().getIsInDoubt() ? attempts : page.listOriginalAttempts(range))
                        .ifPresent(records::add);
            }
            recordsByShard.add(records);
            HistoryReport report = new HistoryReport(shard, recordsByShard.size(), shards.size());
            missing.forEach(report::addIfCharge);
            StageSalvage.Builder command = StageSalvage.newBuilder().setReport(report.buildReport(cursor, cursor));
            missing.stream().mapToLong(RecordedOperation::recordedAtMs).min().ifPresent(command::setMinRecordTimeMs);
            if (shard.getFormatVersion() >= FormatVersion.V3 && !missing.isEmpty()) {
                command.setFirstMissingPosition(missing.getFirst().position())
                        .addAllItemKeys(listItemKeys(missing, recordsByShard.size(), shards.size()))
                        .addAllUncertainItemKeys(listItemKeys(
                                comparison.listDependentsOfPruned(appended), recordsByShard.size(), shards.size()));
            }
            if (page.source().hasDivergence()) {
                command.setDivergence(page.source().getDivergence());
            }
            page.source().getVersion3SignupKeysList().stream()
                    .filter(key -> Keys.getShard(key, shards.size()) == recordsByShard.size())
                    .forEach(command::addVersion3SignupKeys);
            if (commands.isEmpty()) {
                command.addAllDuplicateIssues(duplicateIssues);
            }
            commands.add(command.build());
        }
        return new Plan(
                recordsByShard,
                commands,
                block,
                new Result(
                        new SalvagedPage(
                                missing.size(),
                                comparison.countReusedIdentities(),
                                comparison.countOlderThanPruned(),
                                comparison.getPrunedIdentities(),
                                page.source().getIsInDoubt()
                                        ? missing.stream()
                                                .map(recorded ->
                                                        recorded.request().identity())
                                                .toList()
                                        : List.of(),
                                duplicateIssues.stream()
                                        .map(GiftCardPair::ofIssue)
                                        .toList(),
                                page.header().getLastPosition(),
                                findCompletePosition(page, allEvidence, history)),
                        allEvidence.stream()
                                .flatMap(PageEvidence::streamJoinedPositions)
                                .distinct()
                                .sorted()
                                .toList()));
    }

    private static List<Long> listItemKeys(List<RecordedOperation> operations, int shard, int shardCount) {
        return operations.stream()
                .flatMap(recorded -> recorded.getLines().stream())
                .map(Line::itemKey)
                .filter(key -> Keys.getShard(key, shardCount) == shard)
                .distinct()
                .toList();
    }

    /** Omits the tills that have a later operation in the history, which a restart point expires anyway. */
    private Optional<MergeRecord> createRefusalRecord(DecodedPage page, List<Extent> extents) throws IOException {
        if (page.source().getRefusedTillsCount() == 0) {
            return Optional.empty();
        }
        Map<String, Long> archivedSequenceByTill = Block.listHighestSequences(storage.readHeaders(extents)).stream()
                .collect(Collectors.toMap(TillRange::getTill, TillRange::getMaxSequence));
        List<TillRange> tills = page.source().getRefusedTillsList().stream()
                .filter(range -> range.getMaxSequence() > archivedSequenceByTill.getOrDefault(range.getTill(), -1L))
                .toList();
        return tills.isEmpty()
                ? Optional.empty()
                : Optional.of(MergeRecord.newBuilder()
                        .setRefusedTills(RefusedTills.newBuilder().addAllTills(tills))
                        .build());
    }

    private static List<PageEvidence> listEvidence(DecodedPage page, PageComparison comparison, MergedBranches shard) {
        return MergedRanges.listRanges(shard).stream()
                .filter(range -> page.isFromEventLog()
                        && Generations.isSameGeneration(
                                range.getLastPosition(), page.header().getLastPosition()))
                .map(range -> new PageEvidence(range, MergedRanges.findEndTimeMs(shard, range), page, comparison))
                .toList();
    }

    /** Skips the pages that the history already has, so that only one page of an intact log is transferred. */
    private static long findCompletePosition(DecodedPage page, List<PageEvidence> allEvidence, ArchivedHistory history)
            throws IOException {
        long position = page.header().getLastPosition();
        if (allEvidence.stream().noneMatch(PageEvidence::needsEveryPage)) {
            for (PageEvidence evidence : allEvidence) {
                position = Math.max(position, evidence.findSharedPosition(history));
            }
        }
        return position;
    }

    /** Lists the page's operations that will not be in the history in this form, because a shard may have merged them. */
    private static Optional<MergeRecord> createSupersededRecord(
            DecodedPage page, PageComparison comparison, List<RecordedOperation> salvaged) {
        Set<RecordedOperation> superseded = new TreeSet<>(Comparator.comparingLong(RecordedOperation::position));
        superseded.addAll(comparison.getSupersededOperations());
        superseded.addAll(comparison.getMissingOperations());
        salvaged.forEach(superseded::remove);
        if (superseded.isEmpty()) {
            return Optional.empty();
        }
        BlockEncoder encoder =
                new BlockEncoder(page.header().getStore(), page.header().getAfterPosition());
        superseded.forEach(encoder::add);
        return Optional.of(MergeRecord.newBuilder()
                .setSupersededBlock(encoder.finish(encoder.getLastPosition()).getBytes())
                .build());
    }

    private static Block encodeBlock(
            int store, long archivedPosition, long cursor, List<RecordedOperation> operations) {
        BlockEncoder encoder = new BlockEncoder(store, archivedPosition);
        long position = Math.max(Generations.getSalvageStart(cursor), archivedPosition);
        for (RecordedOperation recorded : operations) {
            encoder.add(recorded.withPosition(++position));
        }
        return encoder.finish(position);
    }

    private CompletableFuture<Result> runPlan(List<MergedBranches> shards, Planner planner) {
        int store = shards.getFirst().getSession().getStore();
        return requireSoleWriter(store)
                .thenApply(_ -> new ArchivedHistory(storage, storage.getExtents(store, 0, Long.MAX_VALUE)))
                .thenCompose(history -> context.loop().runInBackground(() -> planner.createPlan(history)))
                .thenCompose(plan -> Futures.awaitAll(IntStream.range(0, shards.size())
                                .mapToObj(index -> submitShardPart(
                                        shards.get(index),
                                        plan.recordsByShard().get(index),
                                        plan.commands().get(index))))
                        .thenCompose(_ -> plan.block() == null
                                ? CompletableFuture.<Void>completedFuture(null)
                                : storage.append(plan.block()))
                        .thenApply(_ -> plan.result()));
    }

    private CompletableFuture<Void> submitShardPart(
            MergedBranches branches, List<MergeRecord> records, StageSalvage command) {
        int shard = command.getReport().getShard();
        CompletableFuture<Void> result =
                sessions.appendRecords(shard, branches, records.isEmpty() ? List.of() : List.of(records));
        return command.hasDivergence()
                        || command.getVersion3SignupKeysCount() > 0
                        || command.hasMinRecordTimeMs()
                        || command.getDuplicateIssuesCount() > 0
                ? result.thenCompose(_ ->
                        sessions.submitCommand(shard, LedgerCommand.newBuilder().setStageSalvage(command)))
                : result;
    }
}
